// Adds up partial failures that each end before the eviction timeout.
#pragma once

#include <map>
#include <vector>

#include "format/heartbeat.h"
#include "membership/eviction_policy.h"

namespace rollfs {

// The coordinator records all failures, and another member those of the coordinator. The decisions
// affect latency, never safety. A member's loss of the disk is given as a link from that member to
// itself. Failures below the noise threshold are ignored.
class FailureHistory {
 public:
  // Records the failures that are in progress at `now`.
  void record_failures(const std::vector<FailedLink>& failures, const Timeouts& timeouts,
                       TimePoint now);
  // Records that a recovery is pending at `now`, which stalls calls as a failure does.
  void record_recovery(const Timeouts& timeouts, TimePoint now);
  // Continues the outage that another process has reported at `report_time`.
  void inherit_outage(const OutageReport& report, const Timeouts& timeouts, TimePoint report_time);
  // Returns the latest outage, if a failure that has yet to be recorded can prolong it.
  [[nodiscard]] std::optional<OutageReport> report_outage(const Timeouts& timeouts,
                                                          TimePoint now) const;
  // True if a failure that began at `start_time` prolongs an outage in which a member was already
  // evicted for a partial failure, and so has the shortest timeout.
  [[nodiscard]] bool is_urgent(TimePoint start_time, const Timeouts& timeouts, TimePoint now) const;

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

  // A sequence of failures and recoveries, of any members, whose gaps were too short for the
  // waiting calls to finish.
  struct Outage {
    TimePoint start_time = TimePoint::min();
    TimePoint end_time = TimePoint::min();
    bool has_recovery = false;
  };

  void merge_outage(const Outage& outage, const Timeouts& timeouts);

  std::map<std::pair<NodeId, NodeId>, LinkRecord> links_;
  Outage outage_;  // The latest.
};

}  // namespace rollfs
