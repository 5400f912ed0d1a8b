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

}  // namespace

void CpuBindingPolicy::record_sample(const SchedulingSample& sample) {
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
