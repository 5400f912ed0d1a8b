// Adds up partial failures that each end before the eviction timeout.
#pragma once

#include <map>
#include <vector>

#include "membership/eviction_policy.h"

namespace rollfs {

// Runs on the coordinator. Its decisions affect latency, never safety. A member's loss of the disk
// is given as a link from that member to itself. Failures below the noise threshold are ignored.
class FailureHistory {
 public:
  // Records the failures that are in progress at `now`.
  void record_failures(const std::vector<FailedLink>& failures, const Timeouts& timeouts,
                       TimePoint now);

  // Returns the time for which the link has failed before `failure`, less the time for which it
  // has worked in between.
  [[nodiscard]] Duration get_earlier_duration(const FailedLink& failure, TimePoint now) const;
  // True if `failure`, with those before it, has stalled other members for too long: either its
  // link fails again and again, or it prolongs an outage of the cluster. Record it first.
  [[nodiscard]] bool is_overdue(const FailedLink& failure, const Timeouts& timeouts,
                                TimePoint now) const;
  // Returns the links that have failed within the noise threshold before `now`.
  [[nodiscard]] FailureGraph get_recent_failures(const Timeouts& timeouts, TimePoint now) const;

 private:
  struct LinkRecord {
    Duration earlier_duration{};
    Duration latest_duration{};  // Of the latest failure, at `observation_time`.
    TimePoint observation_time;

    // Returns the total, reduced as if the link worked from `observation_time` to `time`.
    [[nodiscard]] Duration get_remainder(TimePoint time) const;
  };

  std::map<std::pair<NodeId, NodeId>, LinkRecord> links_;
  // The latest outage: a sequence of failures, of any members, whose gaps were too short for the
  // waiting calls to finish.
  TimePoint outage_start_ = TimePoint::min();
  TimePoint outage_end_ = TimePoint::min();
};

}  // namespace rollfs
