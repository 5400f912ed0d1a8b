// Decides which member is the root of a chain of waits that does not end.
#pragma once

#include <map>

#include "format/eviction_cause.h"
#include "format/heartbeat.h"

namespace rollfs {

// Runs on the coordinator. Reads no clock, and its decisions affect latency, never safety.
class StallDetector {
 public:
  static constexpr Duration kStuckTimeout = 14s;
  // Follows the StallReport::kMinAge after which the waits are reported.
  static constexpr Duration kDeadlockTimeout = 10s;
  // It has at most as many evictions as members may be stuck at once.
  static constexpr Duration kEvictionWindow = 60s;

  using Reports = std::map<NodeId, StallReport>;

  struct Verdict {
    NodeId victim;
    EvictionCause cause = EvictionCause::kStuck;

    bool operator==(const Verdict&) const = default;
  };

  // `is_disturbed` is true during a failure, a recovery or a version change, which explain waits.
  std::optional<Verdict> detect_stalls(const Reports& reports, size_t member_count,
                                       bool is_disturbed, TimePoint now);
  // Follows the eviction of a victim.
  void record_eviction(TimePoint now) { eviction_times_.push_back(now); }

 private:
  std::optional<NodeId> deadlock_victim_;
  TimePoint deadlock_start_time_;
  std::vector<TimePoint> eviction_times_;  // Within kEvictionWindow.
};

}  // namespace rollfs
