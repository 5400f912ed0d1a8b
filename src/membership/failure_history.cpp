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
    merge_outage({now - longest_duration, now}, timeouts);
  }
  // A failure that is still below the threshold may have begun that long ago.
  std::erase_if(links_, [&](const auto& entry) {
    return entry.second.get_remainder(now - threshold) == Duration{};
  });
}

void FailureHistory::record_recovery(const Timeouts& timeouts, TimePoint now) {
  merge_outage({now, now, /*has_recovery=*/true}, timeouts);
}

void FailureHistory::inherit_outage(const OutageReport& report, const Timeouts& timeouts,
                                    TimePoint report_time) {
  merge_outage({report_time - report.start_age, report_time - report.end_age, report.has_recovery},
               timeouts);
}

void FailureHistory::merge_outage(const Outage& outage, const Timeouts& timeouts) {
  const Duration max_gap = get_noise_threshold(timeouts);
  if (outage.start_time - max_gap > outage_.end_time) {
    outage_ = outage;
  } else if (outage.end_time + max_gap >= outage_.start_time) {
    outage_ = {std::min(outage_.start_time, outage.start_time),
               std::max(outage_.end_time, outage.end_time),
               outage_.has_recovery || outage.has_recovery};
  }
}

std::optional<OutageReport> FailureHistory::report_outage(const Timeouts& timeouts,
                                                          TimePoint now) const {
  // The longest gap, followed by a failure that is still below the threshold.
  if (now - 2 * get_noise_threshold(timeouts) > outage_.end_time) {
    return std::nullopt;
  }
  return OutageReport{now - outage_.start_time, now - outage_.end_time, outage_.has_recovery};
}

bool FailureHistory::is_urgent(TimePoint start_time, const Timeouts& timeouts,
                               TimePoint now) const {
  return outage_.has_recovery && start_time - get_noise_threshold(timeouts) <= outage_.end_time &&
         now >= outage_.start_time + timeouts.partial_failure;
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
  // Members test all their links after the silence timeout, or at once if the failure is urgent.
  // The results, which the choice of the victims needs, pass the threshold after that.
  const Duration test_delay = is_urgent(now - failure.duration, timeouts, now)
                                  ? 3 * timeouts.heartbeat_interval
                                  : timeouts.silence;
  const bool prolongs_outage =
      failure.duration >= test_delay + threshold &&
      now >= outage_.start_time + timeouts.partial_failure + timeouts.silence;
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
