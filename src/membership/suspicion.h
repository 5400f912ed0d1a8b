// Decides which members are suspects: still members, but neither lock masters nor backups.
#pragma once

#include <map>

#include "format/view.h"
#include "rpc/messenger.h"

namespace rollfs {

// Runs on the coordinator. Its decisions affect latency, never safety.
class SuspicionTracker {
 public:
  // A suspect is cleared once its link has worked for its probation and no recovery is pending.
  // The probation starts at the minimum, and doubles with each further failure in the history.
  static constexpr Duration kMinProbation = 2s;
  static constexpr Duration kMaxProbation = 32s;
  static constexpr Duration kHistoryDuration = 5min;

  // Returns true if mark_suspects() would change `view`, whose coordinator is the observer.
  bool observe_links(const View& view, const Messenger& messenger, TimePoint now);
  // Sets Member::is_suspect. A node with a failure in the history is admitted as a suspect.
  void mark_suspects(View& next, TimePoint now);

 private:
  struct History {
    TimePoint failure_time;  // The latest observation of a failure.
    Duration probation{};
  };

  struct Suspicion {
    bool is_failing = false;
    TimePoint probation_end;
  };

  void record_failure(const Member& member, TimePoint now);
  [[nodiscard]] bool is_suspect(const View& view, const Member& member, TimePoint now) const;

  std::map<std::string, History> histories_;  // By node name.
  // By incarnation, since a restarted node can join before its previous incarnation is evicted.
  std::map<NodeId, Suspicion> suspicions_;
};

}  // namespace rollfs
