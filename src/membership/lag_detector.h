// Decides which members lag so far behind the others that they are demoted or evicted.
#pragma once

#include <map>

#include "format/heartbeat.h"
#include "format/view.h"

namespace rollfs {

// Compares each heartbeat with those of the majority, so a slowness that most members share counts
// against none. No single failure, however long, leads to a verdict. Reads no clock, and its
// decisions affect latency, never safety.
class LagDetector {
 public:
  // Call it for each heartbeat that was read or issued, whether or not it has changed.
  void record_heartbeat(const Heartbeat& heartbeat, TimePoint now);
  // Scores the heartbeats that have changed since the previous call.
  void classify_members(const View& view, TimePoint now);

  [[nodiscard]] LagCause get_demotion_cause(NodeId id) const;
  [[nodiscard]] std::optional<EvictionCause> find_eviction_cause(NodeId id) const;
  // True if the last heartbeat of `id` counts toward its eviction, provided that the others are
  // prompt.
  [[nodiscard]] bool has_severe_lag(NodeId id) const;
  // True if an end of the link reports congestion, and neither is cut off.
  [[nodiscard]] bool is_link_congested(NodeId first, NodeId second) const;
  // Returns the figures of its last heartbeat, for the log.
  [[nodiscard]] std::string describe_lag(NodeId id) const;

 private:
  struct Record {
    uint64_t sequence = 0;
    TimePoint change_time;
    TimePoint issue_time;     // On the member's clock.
    Duration period{};        // The mean time between the heartbeats since the previous change.
    Duration issue_period{};  // The same, but not rounded to the interval of the reads.
    LagReport report;
    bool is_scored = true;
    bool has_severe_lag = false;
    Duration demotion_score{};
    Duration eviction_score{};
    LagCause demotion_cause = LagCause::kNone;
    std::optional<EvictionCause> eviction_cause;
  };

  struct Symptom {
    LagCause cause = LagCause::kNone;
    Duration lag{};
    bool is_severe = false;
    bool is_busy = false;  // The member's own load may be the cause.
  };

  // What more than half of the other members do not exceed, for a member that does.
  struct Baseline {
    Duration local_lag{};  // Of the disk path and the process.
    Duration link_lag{};   // Of those and the link to the coordinator.
    // What most members report of the coordinator's link alone.
    Duration coordinator_delay{};
  };

  [[nodiscard]] Baseline compute_baseline(const View& view, TimePoint now) const;
  static Symptom find_symptom(const Record& record, Duration link_delay, bool is_coordinator,
                              const Timeouts& timeouts);
  static void update_demotion(Record& record, LagCause cause);
  static void update_eviction(Record& record, const Symptom& symptom, bool is_outlier,
                              const Timeouts& timeouts);

  std::map<NodeId, Record> records_;
};

}  // namespace rollfs
