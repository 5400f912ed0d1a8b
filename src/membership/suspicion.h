// Decides which members are suspects: still members, but neither lock masters nor backups.
#pragma once

#include <map>

#include "format/view.h"
#include "membership/lag_detector.h"
#include "rpc/messenger.h"

namespace rollfs {

// Runs on the coordinator. Its decisions affect latency, never safety.
class SuspicionTracker {
 public:
  // A suspect is cleared once it has worked promptly for its demotion backoff and no recovery is
  // pending. The demotion backoff starts at the minimum, and doubles with each further failure in
  // the history.
  static constexpr Duration kMinDemotionBackoff = 2s;
  static constexpr Duration kMaxDemotionBackoff = 32s;
  static constexpr Duration kHistoryDuration = 5min;

  explicit SuspicionTracker(const LagDetector& lag_detector) : lag_detector_(lag_detector) {}

  // Returns true if mark_suspects() would change `view`, whose coordinator is the observer.
  bool observe_links(const View& view, const Messenger& messenger, TimePoint now);
  // Sets Member::is_suspect. A node with a failure in the history is admitted as a suspect.
  void mark_suspects(View& next, TimePoint now);

 private:
  struct History {
    TimePoint failure_time;  // The latest observation of a failure.
    Duration demotion_backoff{};
  };

  struct Suspicion {
    bool is_failing = false;
    TimePoint backoff_end;
    TimePoint link_backoff_end = backoff_end;
    LagCause lag_cause = LagCause::kNone;  // The latest.
  };

  void record_failure(const Member& member, bool is_unreachable, TimePoint now);
  [[nodiscard]] LagCause get_lag_cause(const Member& member, TimePoint now) const;
  [[nodiscard]] bool is_suspect(const View& view, const Member& member, TimePoint now) const;

  const LagDetector& lag_detector_;
  std::map<std::string, History> histories_;  // By node name.
  // By incarnation, since a restarted node can join before its previous incarnation is evicted.
  std::map<NodeId, Suspicion> suspicions_;
};

}  // namespace rollfs
