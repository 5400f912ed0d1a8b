#include "dlm/lock_backup.h"

#include <algorithm>

#include "base/probe.h"
#include "dlm/lock_report.h"

namespace rollfs {

void LockBackup::apply_view() {
  std::erase_if(replicas_, [&](const auto& entry) {
    return !is_assigned(entry.first, entry.second.assignment_epoch);
  });
  for (auto& [owner, replica] : replicas_) {
    report_if_unreachable(owner, replica);
  }
}

void LockBackup::handle_update(NodeId owner, uint64_t assignment_epoch,
                               const MirrorUpdate& update) {
  if (!is_assigned(owner, assignment_epoch)) {
    count_probe("dlm.mirror_update_from_old_assignment");
    return;
  }
  Replica& replica = replicas_[owner];
  replica.assignment_epoch = assignment_epoch;
  for (const ReportedLock& lock : update.locks) {
    LockMap<LockMode>& modes = replica.shards[get_shard_index(lock.name)].modes;
    if (lock.mode == LockMode::kNull) {
      modes.erase(lock.name);
    } else {
      modes[lock.name] = lock.mode;
    }
  }
  for (const ShardIndex index : update.removed_shards) {
    replica.shards.erase(index);
  }
  for (const ShardIndex index : update.added_shards) {
    replica.shards[index].is_complete = true;
  }
  if (!update.added_shards.empty()) {
    report_if_unreachable(owner, replica);
  }
  if (update.sequence != 0) {
    // The epoch makes the owner adopt every shard move for which this node may have reported.
    router_.send_message(owner, router_.get_view().epoch, MirrorAcknowledgement{update.sequence});
  }
}

bool LockBackup::is_assigned(NodeId owner, uint64_t assignment_epoch) const {
  const BackupAssignment expected{owner.slot, router_.get_self().slot, assignment_epoch};
  return router_.can_hold_locks(owner) &&
         std::ranges::count(router_.get_view().get_backups(owner.slot), expected) > 0;
}

void LockBackup::report_if_unreachable(NodeId owner, Replica& replica) {
  if (!router_.get_view().is_unreachable(owner)) {
    return;
  }
  std::vector<ShardIndex> shard_indexes;
  for (auto& [index, shard] : replica.shards) {
    const uint64_t epoch = router_.get_shard_epoch(index);
    if (shard.is_complete && std::exchange(shard.reported_epoch, epoch) != epoch) {
      shard_indexes.push_back(index);
    }
  }
  send_lock_reports(router_, owner, shard_indexes, [&](ShardIndex index) {
    std::vector<ReportedLock> locks;
    for (const auto& [name, mode] : replica.shards.at(index).modes) {
      locks.push_back({name, mode});
    }
    return locks;
  });
}

void LockBackup::restore_state(SnapshotReader& reader) {
  reader.read_into(replicas_);
  for (const auto& [owner, replica] : replicas_) {
    reader.require(replica.shards.empty() || replica.shards.rbegin()->first < kShardCount,
                   "a replica has an unknown shard");
  }
}

}  // namespace rollfs
