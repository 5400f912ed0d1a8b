// Tells a recovery that is slow from one that cannot end because its log is damaged.
#pragma once

#include <memory>

#include "disk/block_device.h"
#include "format/superblock.h"
#include "format/view.h"
#include "runtime/task_scope.h"

namespace rollfs {

// Only the replayer sees a replay fail, so each node whose calls are overdue reads the log itself.
class LogDamageDetector {
 public:
  LogDamageDetector(EventLoop& loop, const Superblock& superblock)
      : loop_(loop), superblock_(superblock), tasks_(loop) {}

  // True if a recovery of `view` is known to have a damaged log, or lacks spare space. Otherwise
  // starts to read the log of the next recovery in the background, at most once per kScanInterval.
  bool has_damaged_log(BlockDevice& disk, const std::shared_ptr<const View>& view);

 private:
  static constexpr Duration kScanInterval = 10s;

  Task<> scan_log(BlockDevice& disk, NodeId node);

  EventLoop& loop_;
  const Superblock& superblock_;
  std::optional<NodeId> damaged_node_;
  size_t scan_count_ = 0;
  TaskScope tasks_;
};

}  // namespace rollfs
