#include "node/log_damage_detector.h"

#include "base/log.h"
#include "wal/log_reader.h"

namespace rollfs {

bool LogDamageDetector::has_damaged_log(BlockDevice& disk,
                                        const std::shared_ptr<const View>& view) {
  if (view->quarantine.is_exhausted) {
    return true;  // The wait can take an hour.
  }
  // A scan that overlaps the end of the recovery can mistake the reuse of the slot for damage.
  if (damaged_node_ && view->find_recovery(*damaged_node_) != nullptr) {
    return true;
  }
  if (!view->recoveries.empty() && tasks_.get_task_count() == 0) {
    tasks_.spawn(scan_log(disk, view->recoveries[scan_count_++ % view->recoveries.size()].id));
  }
  return false;
}

Task<> LogDamageDetector::scan_log(BlockDevice& disk, NodeId node) {
  const auto plan = co_await plan_replay({loop_, disk, superblock_, node.slot});
  if (!plan && plan.error().code == kErrorCorrupt) {
    log_error("calls that need the locks of slot {} fail until the volume is repaired: {}",
              node.slot, plan.error().to_string());
    damaged_node_ = node;
  }
  co_await sleep_for(loop_, kScanInterval);
}

}  // namespace rollfs
