#include "runtime/cpu_binding_policy.h"

#include <algorithm>

namespace rollfs {
namespace {

constexpr Duration kMinDelayToBind = CpuBindingPolicy::kSampleInterval / 20;
constexpr Duration kMinDelayToStayBound = CpuBindingPolicy::kSampleInterval / 50;
constexpr Duration kBoundTime = 2s;
// Such a delay means that another task, for example a real-time one, occupies the CPU.
constexpr Duration kStarvationDelay = CpuBindingPolicy::kSampleInterval * 4 / 5;
constexpr Duration kBackoffTime = 30s;
// A longer mean wait shows a task that uses up its time slices.
constexpr Duration kMaxDelayWithoutPreemption = 500us;
constexpr Duration kPreemptionTimeAfterComputation = 1s;

}  // namespace

void CpuBindingPolicy::update_preemption(const SchedulingSample& sample) {
  const bool has_waited_long =
      should_avoid_preemption() && sample.run_delay > sample.run_count * kMaxDelayWithoutPreemption;
  remaining_preemption_time_ -= std::min(remaining_preemption_time_, kSampleInterval);
  if (has_waited_long) {
    remaining_preemption_time_ = kBackoffTime;
  } else if (!sample.has_mostly_system_time) {
    remaining_preemption_time_ =
        std::max(remaining_preemption_time_, kPreemptionTimeAfterComputation);
  }
}

void CpuBindingPolicy::record_sample(const SchedulingSample& sample) {
  update_preemption(sample);
  const bool was_bound = should_bind() || may_be_starved_;
  may_be_starved_ = was_bound && sample.run_time == 0s;
  if (was_bound && sample.run_delay >= kStarvationDelay) {
    remaining_backoff_time_ = kBackoffTime;
  } else {
    remaining_backoff_time_ -= std::min(remaining_backoff_time_, kSampleInterval);
  }
  if (may_be_starved_ || remaining_backoff_time_ > 0s) {
    remaining_bound_time_ = 0s;
  } else if (!sample.has_spare_cpu &&
             sample.run_delay >= (was_bound ? kMinDelayToStayBound : kMinDelayToBind)) {
    remaining_bound_time_ = kBoundTime;
  } else {
    remaining_bound_time_ -= std::min(remaining_bound_time_, kSampleInterval);
  }
}

}  // namespace rollfs
