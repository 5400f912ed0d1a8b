// The services and the lock names that all parts of the filesystem share.
#pragma once

#include "dlm/lock_manager.h"
#include "format/snapshot_set.h"
#include "fs/background_gate.h"
#include "fs/damage_report.h"
#include "fs/durability.h"
#include "fs/filesystem.h"
#include "rpc/protocol_version.h"
#include "wal/write_ahead_log.h"

namespace rollfs {

class DiskPacer;

// The values are part of the wire protocol. Locks are acquired in the order of this list, and by
// ascending number within a type. The kOpen guard of a reference is exempt: it precedes them all,
// and the reclaimer that waits for it holds nothing. Types 64 and 65 belong to src/file_locks.
enum class LockType : uint8_t {
  kSnapshots = 19,            // kSnapshotTableLock and kDeadListLock.
  kSlot = 1,                  // The header and the table of a slot.
  kRename = 2,                // 1 + N: subdirectories of N. Then 0 and the ancestry locks: moves.
  kDirectoryName = 3,         // PR: the kernel may cache the name of this directory.
  kDirectoryMaintenance = 4,  // Only tried. Elects one node to reorganize a shared directory.
  kPendingNames = 15,   // CW: the node may have pending names in this directory. PR: no other has.
  kName = 16,           // One name of a directory, while it is not in its bucket.
  kDirectoryIndex = 5,  // The index; also the buckets, in EX or if the directory is not shared.
  kBucket = 6,          // One bucket of a shared directory.
  kOpen = 7,            // PR: the node may reference this inode. EX: no other node does.
  kInode = 8,           // The inode record, its extent tree and its data.
  kDirectoryTimes = 9,  // The times record of a shared directory.
  kQuota = 18,          // See QuotaLock. An account in PR: the node may have a grant.
  kSystemFiles = 17,    // All system files. There is one.
  kSpace = 10,          // PR: the node may keep unused space in its slot table. There is one.
  kGroup = 11,          // The header and the bitmaps of an allocation group.
  kGrowth = 12,         // Changes of the superblock: new groups and features. There is one.
  kExecution = 13,      // PR: the node may start to execute this file. CW: to open it for writing.
  kPages = 24,  // PR: the kernel may have pages without the kInode lock. CW: no other kernel has.
  kRange = 14,  // Adjacent kOpen and kInode locks. Only LockRanges takes it, outside the order.
};

// The numbers of LockType::kSnapshots.
inline constexpr uint64_t kSnapshotTableLock = 0;  // PR: no snapshot is being destroyed.
inline constexpr uint64_t kDeadListLock = 1;       // The dead lists, and changes of record copies.

inline LockName make_lock_name(LockType type, uint64_t number = 0) {
  return {static_cast<uint8_t>(type), number};
}

inline Timestamp to_timestamp(WallTime time) {
  const auto seconds = std::chrono::floor<std::chrono::seconds>(time);
  return {seconds.time_since_epoch().count(), static_cast<uint32_t>((time - seconds).count())};
}

struct Volume {
  Environment environment;
  BlockDevice& disk;
  DiskPacer& pacer;
  const Superblock& superblock;
  LockManager& locks;
  KernelCache& kernel_cache;
  WriteAheadLog& log;
  SlotIndex slot = 0;
  bool allows_deferral = true;
  DurabilityMode durability = DurabilityMode::kWrite;
  // Precedes the first unwritten extent.
  std::function<Task<Result<>>()> enable_unwritten_extents;
  // Durably sets Superblock::has_quota_limits. Follows the commit of the limits.
  std::function<Task<Result<>>()> enable_quota_limits;
  uint32_t hint_inversion_percent = 0;  // See apply_hint().
  std::shared_ptr<const View> view;
  uint64_t incarnation = 0;  // Set with the first view.
  // The active version, or the target of a rollback for which this node has prepared.
  ProtocolVersion usable_version;
  bool is_changing_version = false;  // From the preparation of a change until the next view.
  std::function<void(DamageReport)> damage_handler;
  SnapshotSet snapshots;  // Can still include destroyed ones. See SpaceManager::set_snapshots().
  bool is_preparing_snapshot = false;  // No name may become pending, and no write be deferred.
  BackgroundGate background_gate;

  // Follows a failed read under the covering lock. Ignores every cause but a failed verification.
  void report_damage(DamageReport report) const {
    if (report.cause.code == kErrorCorrupt && damage_handler) {
      damage_handler(std::move(report));
    }
  }

  // The result can change at any suspension.
  [[nodiscard]] bool has_feature(ProtocolFeature feature) const {
    return rollfs::has_feature(usable_version, feature);
  }
  // Whether changes use the layouts of format 2. It can become true at any suspension.
  [[nodiscard]] bool has_format_2() const { return superblock.has_format_2; }
  // A version change discards the lock values, so every record must be at home by then.
  [[nodiscard]] bool can_retain_ownership() const { return !is_changing_version; }
  [[nodiscard]] NodeId get_node_id() const { return {slot, incarnation}; }
  [[nodiscard]] EventLoop& get_loop() const { return environment.loop; }
  [[nodiscard]] Timestamp get_timestamp() const { return to_timestamp(get_loop().get_wall_time()); }
  [[nodiscard]] MetadataDevice get_device() const { return {disk, superblock}; }

  [[nodiscard]] Task<Result<LockGuard>> lock(LockType type, uint64_t number, LockMode mode,
                                             LockQueueing queueing = LockQueueing::kFair) const {
    return locks.acquire(make_lock_name(type, number), mode, queueing);
  }

  void set_hooks(LockType type, LockHooks& hooks) const {
    locks.set_hooks(static_cast<uint8_t>(type), hooks);
  }

  [[nodiscard]] Task<Result<SectorPtr>> load_record(RecordNumber number) const {
    return log.load_sector(superblock.get_record_offset(number));
  }

  void start_record_flush(RecordNumber number) const {
    log.start_flush(superblock.get_record_offset(number));
  }

  [[nodiscard]] Task<Result<>> commit_record(RecordNumber number) const {
    return log.commit_sector(superblock.get_record_offset(number));
  }

  [[nodiscard]] bool is_record_checkpointed(RecordNumber number) const {
    return log.is_checkpointed(superblock.get_record_offset(number));
  }

  [[nodiscard]] Task<Result<>> flush_record(RecordNumber number) const {
    return log.flush_sector(superblock.get_record_offset(number));
  }
};

}  // namespace rollfs
