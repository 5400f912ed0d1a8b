// Loads and caches the inodes and buckets of snapshots. It takes no lock of the live tree.
#pragma once

#include "format/directory.h"
#include "format/snapshot_table.h"
#include "fs/inode/inode_cache.h"
#include "fs/snapshot/loading_cache.h"
#include "fs/snapshot/snapshot_id.h"

namespace rollfs {

class SnapshotStore;

// It has no sector, and never changes.
struct SnapshotInode : Inode {
  using Inode::Inode;

  [[nodiscard]] uint64_t estimate_memory_size() const;
  [[nodiscard]] Epoch get_epoch() const { return get_snapshot_epoch(get_id().number); }
  [[nodiscard]] InodeId get_parent() const;  // Of a directory.

  Attributes attributes;
  std::unique_ptr<ExtentTree> buckets;  // Null unless it is a directory.
};

struct LockedSnapshotInode {
  LockGuard guard;  // Of kSnapshotTableLock in PR, which keeps the snapshot from being destroyed.
  std::shared_ptr<SnapshotInode> inode;

  SnapshotInode* operator->() const { return inode.get(); }
};

// Each inode number of this interface includes its snapshot, also in a BucketEntry.
class SnapshotCache : private LockHooks {
 public:
  using EntryVisitor = std::function<bool(const std::vector<BucketEntry>&)>;

  SnapshotCache(Volume& volume, BlockPool& blocks, DataCache& data, ExtentNodeCache& nodes,
                QuotaLedger& ledger, SnapshotStore& store);

  [[nodiscard]] Task<Result<LockGuard>> lock_table() const;
  // Returns the complete snapshots, oldest first. Requires lock_table().
  Task<Result<std::vector<SnapshotEntry>>> read_snapshots();

  // These fail with ESTALE if the snapshot does not exist, or does not have that file.
  Task<Result<LockGuard>> lock_snapshot(Epoch snapshot);
  Task<Result<std::shared_ptr<SnapshotInode>>> get_inode(RecordNumber number);  // Under that guard.
  Task<Result<LockedSnapshotInode>> lock_record(RecordNumber number);
  Task<Result<LockedSnapshotInode>> lock_inode(InodeId id);
  // Returns nothing unless the inode is cached, and its snapshot is known to exist.
  std::optional<Attributes> try_reference_inode(RecordNumber number);

  // Fails with ENOENT if there is no such name.
  Task<Result<BucketEntry>> find_entry(const LockedSnapshotInode& directory, uint64_t hash,
                                       std::string_view name);
  // Visits the buckets from that of the hash key `key` on, until `visit_entries` returns false.
  Task<Result<>> visit_buckets(const LockedSnapshotInode& directory, uint64_t key,
                               const EntryVisitor& visit_entries);

  // Call it with a guard of kSnapshotTableLock in EX. The loss of that lock does so too.
  Task<> prepare_destruction();

  // Only for the memory that the caller's references take. A handover resets the count.
  void add_reference() { ++reference_count_; }
  void drop_references(uint64_t count) { reference_count_ -= std::min(count, reference_count_); }
  [[nodiscard]] uint64_t get_reference_count() const { return reference_count_; }
  [[nodiscard]] uint64_t get_size() const {
    return inodes_.get_size() + buckets_.get_size() + homes_.get_size();
  }
  void set_capacity(uint64_t capacity);
  void stop();

 private:
  struct BucketEntries {
    std::vector<BucketEntry> entries;

    [[nodiscard]] uint64_t estimate_memory_size() const;
  };

  // The homes of adjacent records, at some time after the creation of a snapshot.
  struct HomeRange {
    Buffer sectors;

    [[nodiscard]] uint64_t estimate_memory_size() const { return sectors.size(); }
  };

  Task<Result<>> prepare_downconversion(LockName name, LockMode granted_mode, LockMode target_mode,
                                        LockValue& value) override;
  Task<> invalidate_destroyed_inodes();

  Task<Result<Metadata>> read_cached_home(Epoch snapshot, RecordNumber record);
  Task<Result<Metadata>> read_record(Epoch snapshot, RecordNumber record);
  // The same for a record to which the snapshot refers, so that its absence is damage.
  Task<Result<Metadata>> read_referenced_record(Epoch snapshot, RecordNumber record);
  Task<Result<std::shared_ptr<SnapshotInode>>> load_inode(RecordNumber number);
  Task<Result<>> load_index(SnapshotInode& directory);
  Task<Result<std::shared_ptr<BucketEntries>>> get_bucket(RecordNumber directory,
                                                          RecordNumber record);
  Task<Result<std::shared_ptr<BucketEntries>>> load_bucket(RecordNumber directory,
                                                           RecordNumber record);
  Task<> prefetch_buckets(const LockedSnapshotInode& directory, uint64_t key);

  Volume& volume_;
  BlockPool& blocks_;
  DataCache& data_;
  ExtentNodeCache& nodes_;
  QuotaLedger& ledger_;
  SnapshotStore& store_;
  // They have existed at some time since this node obtained kSnapshotTableLock, and so still do.
  std::set<Epoch> existing_epochs_;
  LoadingCache<SnapshotInode> inodes_;
  LoadingCache<BucketEntries> buckets_;
  LoadingCache<HomeRange> homes_;
  uint64_t reference_count_ = 0;
  bool is_stopped_ = false;
  TaskScope tasks_{volume_.get_loop()};
};

}  // namespace rollfs
