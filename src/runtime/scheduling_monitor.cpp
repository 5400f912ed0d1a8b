#include "runtime/scheduling_monitor.h"

#include <fmt/format.h>
#include <unistd.h>

#include <condition_variable>
#include <fstream>
#include <mutex>

#include "runtime/cpu_binding_policy.h"
#include "runtime/machine_load.h"

namespace rollfs {
namespace {

// Returns the times since the start of the thread, or zeros if the kernel does not report them.
SchedulingSample read_scheduling_totals(pid_t thread_id) {
  int64_t run_time_ns = 0;
  int64_t run_delay_ns = 0;
  std::ifstream(fmt::format("/proc/self/task/{}/schedstat", thread_id)) >> run_time_ns >>
      run_delay_ns;
  return {.run_time = run_time_ns * 1ns, .run_delay = run_delay_ns * 1ns};
}

void monitor_thread(const std::stop_token& stop_token, Reactor& reactor, pid_t thread_id,
                    CpuIndexChooser choose_index) {
  CpuBinding binding(thread_id, std::move(choose_index));
  CpuBindingPolicy policy;
  OverloadDetector overload;
  std::mutex mutex;
  std::condition_variable_any stopped;
  std::unique_lock lock(mutex);
  SchedulingSample previous = read_scheduling_totals(thread_id);
  while (!stopped.wait_for(lock, stop_token, CpuBindingPolicy::kSampleInterval,
                           [&] { return stop_token.stop_requested(); })) {
    const SchedulingSample totals = read_scheduling_totals(thread_id);
    policy.record_sample({.run_time = totals.run_time - previous.run_time,
                          .run_delay = totals.run_delay - previous.run_delay,
                          .has_spare_cpu = has_spare_cpu()});
    binding.set_bound(policy.should_bind());
    reactor.set_wakeup_coalescing(
        overload.record_sample(policy.should_bind() ? read_threads_per_cpu().value_or(0) : 0));
    previous = totals;
  }
  reactor.set_wakeup_coalescing(false);
}

}  // namespace

std::jthread start_scheduling_monitor(Reactor& reactor, CpuIndexChooser choose_index) {
  return std::jthread(monitor_thread, std::ref(reactor), ::gettid(), std::move(choose_index));
}

}  // namespace rollfs
