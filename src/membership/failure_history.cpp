#include "membership/failure_history.h"

#include <algorithm>

namespace rollfs {

Duration FailureHistory::LinkRecord::get_remainder(TimePoint time) const {
  const Duration working_duration = std::max(time - observation_time, Duration{});
  return std::max(earlier_duration + latest_duration - working_duration, Duration{});
}

void FailureHistory::record_failures(const std::vector<FailedLink>& failures,
                                     const Timeouts& timeouts, TimePoint now) {
  const Duration threshold = get_noise_threshold(timeouts);
  Duration longest_duration{};
  for (const FailedLink& failure : failures) {
    if (failure.duration >= threshold) {
      links_[{failure.first, failure.second}] = {
          .earlier_duration = get_earlier_duration(failure, now),
          .latest_duration = failure.duration,
          .observation_time = now};
      longest_duration = std::max(longest_duration, failure.duration);
    }
  }
  if (longest_duration > Duration{}) {
    if (now - longest_duration - threshold > outage_end_) {
      outage_start_ = now - longest_duration;
    }
    outage_end_ = now;
  }
  // A failure that is still below the threshold may have begun that long ago.
  std::erase_if(links_, [&](const auto& entry) {
    return entry.second.get_remainder(now - threshold) == Duration{};
  });
}

Duration FailureHistory::get_earlier_duration(const FailedLink& failure, TimePoint now) const {
  const auto entry = links_.find({failure.first, failure.second});
  if (entry == links_.end()) {
    return {};
  }
  const LinkRecord& record = entry->second;
  const TimePoint start_time = now - failure.duration;
  const bool is_recorded =
      failure.duration >= record.latest_duration && start_time <= record.observation_time;
  return is_recorded ? record.earlier_duration : record.get_remainder(start_time);
}

bool FailureHistory::is_overdue(const FailedLink& failure, const Timeouts& timeouts,
                                TimePoint now) const {
  const Duration threshold = get_noise_threshold(timeouts);
  // Twice the timeout, so that two failures are never enough.
  const bool is_flapping =
      failure.duration >= threshold &&
      failure.duration + get_earlier_duration(failure, now) >= 2 * timeouts.partial_failure;
  // Members test all their links after the silence timeout. The results, which the choice of the
  // victims needs, pass the threshold after that.
  const bool prolongs_outage = failure.duration >= timeouts.silence + threshold &&
                               now >= outage_start_ + timeouts.partial_failure + timeouts.silence;
  return is_flapping || prolongs_outage;
}

FailureGraph FailureHistory::get_recent_failures(const Timeouts& timeouts, TimePoint now) const {
  FailureGraph graph;
  for (const auto& [ends, record] : links_) {
    if (now - record.observation_time <= get_noise_threshold(timeouts)) {
      add_failed_link(graph, ends.first, ends.second);
    }
  }
  return graph;
}

}  // namespace rollfs
