#include "membership/own_stall_detector.h"

#include <algorithm>

namespace rollfs {

bool OwnStallDetector::is_stuck(const View& view, NodeId id, std::optional<StallReport> report,
                                TimePoint now) {
  const std::vector<NodeId> earlier_ids = std::exchange(recovering_ids_, {});
  for (const PendingRecovery& recovery : view.recoveries) {
    recovering_ids_.push_back(recovery.id);
    if (std::ranges::count(earlier_ids, recovery.id) == 0) {
      detector_.record_eviction(now);
    }
  }
  StallDetector::Reports reports;
  if (report) {
    const int64_t index = view.find_member(id) - view.members.data();
    report->local_stall -= kMaxExtraDelay * index / std::ssize(view.members);
    reports.emplace(id, *report);
  }
  return detector_.detect_stalls(reports, view.members.size(), !view.recoveries.empty(), now)
      .has_value();
}

}  // namespace rollfs
