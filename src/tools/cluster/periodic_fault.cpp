#include "tools/cluster/periodic_fault.h"

#include <condition_variable>
#include <csignal>
#include <mutex>

#include "node/control/control_client.h"

namespace rollfs {
namespace {

// Returns false if a stop is requested.
bool sleep_unless_stopped(const std::stop_token& stop_token, Duration duration) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait_for(lock, stop_token, duration, [] { return false; });
  return !stop_token.stop_requested();
}

// The fault is in effect at the start.
Result<> repeat_fault(const std::stop_token& stop_token, const auto& set_fault, DutyCycle cycle) {
  while (true) {
    sleep_unless_stopped(stop_token, cycle.fault_duration);
    TRY(set_fault(false));
    if (!sleep_unless_stopped(stop_token, cycle.gap_duration)) {
      return {};
    }
    TRY(set_fault(true));
  }
}

}  // namespace

Result<std::unique_ptr<PeriodicFault>> PeriodicFault::start(const ClusterDirectory& cluster,
                                                            NodeIndex index, PeriodicFaultKind kind,
                                                            DutyCycle cycle) {
  if (cycle.fault_duration <= 0s || cycle.gap_duration <= 0s) {
    return make_error(EINVAL, "the fault ({} us) and its gap ({} us) must both be longer than 0",
                      cycle.fault_duration / 1us, cycle.gap_duration / 1us);
  }
  const Service node = cluster.get_node(index);
  // Reading the table again for each signal would take longer than a short gap.
  const ProcessTable processes = read_process_table();
  if (!node.is_running(processes)) {
    return make_error(ESRCH, "{} is not running", node.get_name());
  }
  FaultSetter set_fault = [=, mountpoint = cluster.get_mountpoint(index)](bool is_faulty) {
    if (kind == PeriodicFaultKind::kIsolation) {
      return request_peer_filter(mountpoint, is_faulty ? kBlockAllPeers : TrafficFilter{});
    }
    node.send_signal(processes, is_faulty ? SIGSTOP : SIGCONT);
    return Result<>();
  };
  TRY(set_fault(true));
  return std::unique_ptr<PeriodicFault>(new PeriodicFault(std::move(set_fault), cycle));
}

PeriodicFault::PeriodicFault(FaultSetter set_fault, DutyCycle cycle)
    : thread_([this, set_fault = std::move(set_fault), cycle](const std::stop_token& stop_token) {
        result_ = repeat_fault(stop_token, set_fault, cycle);
      }) {}

Result<> PeriodicFault::stop() {
  thread_ = {};
  return result_;
}

}  // namespace rollfs
