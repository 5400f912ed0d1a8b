#include "daemon/supervisor/claimer_process.h"

#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "base/log.h"
#include "daemon/upgrade/handover_protocol.h"
#include "fuse/state/recovery_memory.h"
#include "node/frontend/reference_claimer.h"
#include "runtime/reactor.h"
#include "runtime/system_clock.h"

namespace rollfs {
namespace {

constexpr int kChildStateDescriptor = STDERR_FILENO + 1;
constexpr Duration kRetryInterval = 500ms;

// A live upgrade changes the active copy.
Result<RecoveryMemory::Pointer> map_active_copy(const SharedState& state) {
  const uint32_t handover_count = state.daemon.load().handover_count;
  RecoveryMemory::Pointer memory = TRY(RecoveryMemory::map_file(
      kChildStateDescriptor,
      RecoveryMemory::find_active_copy(kChildStateDescriptor, handover_count)));
  if (!memory->is_valid(handover_count)) {
    return make_error(EAGAIN, "the daemon has not published its state");
  }
  return memory;
}

Task<Result<>> claim_recorded_references(Environment environment, const SharedState& state,
                                         const ReferenceProtection& protection) {
  Result<RecoveryMemory::Pointer> memory = map_active_copy(state);
  for (; !memory; memory = map_active_copy(state)) {
    co_await sleep_for(environment.loop, kRetryInterval);
    if (!protection.may_need_claim(state.lease_expiry, environment.loop.get_time())) {
      co_return Failure(memory.error());
    }
  }
  StateReader reader(kFirstSectionedFormat, {.bytes = (*memory)->load_description()});
  const auto configuration = reader.read<DaemonConfiguration>();
  const auto volume_id = reader.read<VolumeId>();
  CO_TRY(reader.get_status());
  const auto list_references = [&] {
    if (Result<RecoveryMemory::Pointer> active_copy = map_active_copy(state)) {
      memory = std::move(active_copy);
    }
    return (*memory)->list_references();
  };
  co_await claim_references(
      environment,
      {.open_disk =
           make_disk_opener(environment, configuration.disk_location, configuration.node_name),
       .volume_id = volume_id,
       .protection = protection,
       .get_lease_expiry = [&state] { return state.lease_expiry.load(); },
       .list_references = list_references,
       .scratch_memory = map_scratch_memory(kChildStateDescriptor).value_or(MutableByteSpan())});
  co_return {};
}

}  // namespace

void ClaimerProcess::start_if_needed() {
  if (protection_ == nullptr) {
    protection_ = map_reference_protection(state_descriptor_).value_or(nullptr);
  }
  if (siginfo_t child{}; process_id_ > 0 &&
                         ::waitid(P_PID, process_id_, &child, WEXITED | WNOHANG | WNOWAIT) == 0 &&
                         child.si_pid == 0) {
    return;
  }
  process_id_ = -1;
  const TimePoint now = SystemClock().get_time();
  if (protection_ == nullptr || !protection_->may_need_claim(state_.lease_expiry, now) ||
      now < next_start_time_) {
    return;
  }
  next_start_time_ = now + kRetryInterval;
  const pid_t supervisor_id = ::getpid();
  process_id_ = ::fork();  // The next call repeats it after an error.
  if (process_id_ == 0) {
    if (const Result<> result = run_child(supervisor_id); !result) {
      log_warning("cannot claim the open files of the mount: {}", result.error().to_string());
    }
    ::_exit(EXIT_SUCCESS);
  }
}

Result<> ClaimerProcess::run_child(pid_t supervisor_id) {
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (::getppid() != supervisor_id) {
    return {};
  }
  ::dup2(state_descriptor_, kChildStateDescriptor);
  ::closefrom(kChildStateDescriptor + 1);  // /dev/fuse must end with the supervisor.
  start_log_thread();
  const std::unique_ptr<Reactor> reactor = TRY(Reactor::create());
  return reactor->run(claim_recorded_references(reactor->get_environment(), state_, *protection_));
}

}  // namespace rollfs
