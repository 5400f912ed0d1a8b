// Decides whether this member is stuck, under a protocol in which it cannot report that.
#pragma once

#include "format/view.h"
#include "membership/stall_detector.h"

namespace rollfs {

// No member sees the stalls of the others. So their timeouts differ, and each counts all recoveries
// toward the limit of StallDetector, which keeps a general overload from ending every membership.
class OwnStallDetector {
 public:
  // With StallDetector::kStuckTimeout and the lease, it stays below the stall bound of 30 s.
  static constexpr Duration kMaxExtraDelay = 6s;

  // Call it with each heartbeat. `view` contains `id`.
  bool is_stuck(const View& view, NodeId id, std::optional<StallReport> report, TimePoint now);

 private:
  StallDetector detector_;
  std::vector<NodeId> recovering_ids_;  // As of the last call.
};

}  // namespace rollfs
