#include "dlm/lock_backup.h"

#include <algorithm>

#include "base/probe.h"
#include "dlm/lock_report.h"

namespace rollfs {

void LockBackup::Shard::set_mode(LockName name, LockMode mode) {
  if (const auto lock = std::ranges::find(locks, name, &MirroredLock::get_name);
      lock != locks.end()) {
    *lock = locks.back();
    locks.pop_back();
  }
  if (mode != LockMode::kNull) {
    locks.push_back({name.type, name.number, mode});
  }
}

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
  // Each lock is in another shard. These passes overlap the two cache misses that it takes.
  for (const ReportedLock& lock : update.locks) {
    __builtin_prefetch(&replica.shards[get_shard_index(lock.name)]);
  }
  for (const ReportedLock& lock : update.locks) {
    __builtin_prefetch(replica.shards[get_shard_index(lock.name)].locks.data());
  }
  for (const ReportedLock& lock : update.locks) {
    replica.shards[get_shard_index(lock.name)].set_mode(lock.name, lock.mode);
  }
  for (const ShardIndex index : update.removed_shards) {
    replica.shards[index] = {};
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
  for (ShardIndex index = 0; index < kShardCount; ++index) {
    Shard& shard = replica.shards[index];
    const uint64_t epoch = router_.get_shard_epoch(index);
    if (shard.is_complete && std::exchange(shard.reported_epoch, epoch) != epoch) {
      shard_indexes.push_back(index);
    }
  }
  send_lock_reports(router_, owner, shard_indexes, [&](ShardIndex index) {
    std::vector<ReportedLock> locks;
    for (const MirroredLock& lock : replica.shards[index].locks) {
      locks.push_back({lock.get_name(), lock.mode});
    }
    return locks;
  });
}

void LockBackup::save_state(StateWriter& writer) const {
  writer.write_count(replicas_.size());
  for (const auto& [owner, replica] : replicas_) {
    writer.write(owner, replica.assignment_epoch);
    writer.write_count(std::ranges::count_if(replica.shards, &Shard::is_used));
    for (ShardIndex index = 0; index < kShardCount; ++index) {
      if (replica.shards[index].is_used()) {
        writer.write(index, replica.shards[index]);
      }
    }
  }
}

void LockBackup::restore_state(StateReader& reader) {
  for (size_t replica_count = reader.read_count(); replica_count > 0; --replica_count) {
    const auto [owner, assignment_epoch] = reader.read<std::pair<NodeId, uint64_t>>();
    if (!reader.require(is_assigned(owner, assignment_epoch), "a replica is not in the view")) {
      return;
    }
    Replica& replica = replicas_[owner];
    replica.assignment_epoch = assignment_epoch;
    for (size_t shard_count = reader.read_count(); shard_count > 0; --shard_count) {
      const auto index = reader.read<ShardIndex>();
      if (!reader.require(index < kShardCount, "a replica has an unknown shard")) {
        return;
      }
      reader.read_into(replica.shards[index]);
      for (const MirroredLock& lock : replica.shards[index].locks) {
        reader.require(lock.mode <= kLastEnumerator<LockMode>, "a replica has an unknown mode");
      }
    }
  }
}

}  // namespace rollfs
