// Decides whether the thread of an event loop is bound to one CPU, and preempts the tasks there.
#pragma once

#include "base/units.h"

namespace rollfs {

// How a thread was scheduled in one CpuBindingPolicy::kSampleInterval.
struct SchedulingSample {
  Duration run_time{};
  // The time in a run queue. The kernel adds a wait only when the thread starts to run.
  Duration run_delay{};
  int64_t run_count = 0;  // How often it started to run.
  bool has_spare_cpu = false;
  bool has_mostly_system_time = false;  // On the whole machine.
};

// On a busy machine, Linux tends to wake a thread on the CPU of its waker and stops searching for
// an idle one. Event loops that wake each other then queue on a few CPUs, and each move leaves the
// CPU's caches behind. So a thread that often waits for a CPU stays on one. See
// journal/cpu-binding.md.
class CpuBindingPolicy {
 public:
  static constexpr Duration kSampleInterval = 200ms;

  [[nodiscard]] bool should_bind() const { return remaining_bound_time_ > 0s; }
  // True if the wakeups of the thread should not preempt other tasks. That saves an interrupt and a
  // context switch, and costs little while those tasks block soon instead of computing.
  [[nodiscard]] bool should_avoid_preemption() const {
    return should_bind() && remaining_preemption_time_ == 0s;
  }
  void record_sample(const SchedulingSample& sample);

 private:
  void update_preemption(const SchedulingSample& sample);

  Duration remaining_bound_time_{};
  Duration remaining_backoff_time_{};
  Duration remaining_preemption_time_{};
  bool may_be_starved_ = false;  // The thread has not run since it was last bound.
};

}  // namespace rollfs
