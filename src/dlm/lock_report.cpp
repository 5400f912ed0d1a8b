#include "dlm/lock_report.h"

#include <map>

#include "base/probe.h"

namespace rollfs {

void send_lock_reports(LockRouter& router, NodeId represented_node,
                       const std::vector<ShardIndex>& shard_indexes,
                       const ShardLockSource& list_locks) {
  const NodeId holder = represented_node != NodeId{} ? represented_node : router.get_self();
  std::map<std::pair<NodeId, uint64_t>, std::vector<ShardIndex>> shards_by_assignment;
  for (const ShardIndex index : shard_indexes) {
    if (const uint64_t epoch = router.get_shard_epoch(index); is_report_required(holder, epoch)) {
      shards_by_assignment[{router.get_master(index), epoch}].push_back(index);
    }
  }
  for (auto& [assignment, indexes] : shards_by_assignment) {
    const auto [master, epoch] = assignment;
    LockReport report{.represented_node = represented_node};
    size_t value_size = 0;
    for (const ShardIndex index : indexes) {
      for (const ReportedLock& lock : list_locks(index)) {
        if (report.locks.size() == kMaxReportedLockCount ||
            value_size + lock.value.size() > kMaxReportedValueSize) {
          value_size = 0;
          count_probe("dlm.report_chunked");
          router.send_message(master, epoch,
                              std::exchange(report, {.represented_node = represented_node}));
        }
        value_size += lock.value.size();
        report.locks.push_back(lock);
      }
    }
    report.completed_shards = std::move(indexes);
    router.send_message(master, epoch, std::move(report));
  }
}

}  // namespace rollfs
