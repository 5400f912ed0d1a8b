// The directories whose kDirectoryIndex lock this node holds, and access to their buckets.
#pragma once

#include "fs/bucket_cache.h"
#include "fs/reference_table.h"
#include "fs/space_manager.h"

namespace rollfs {

// What this node knows of the changes that were made to a shared directory under bucket locks.
struct SharedTimes {
  Timestamp local_time;  // Of the last change by this node.
  DirectoryTimesRecord published;
  std::optional<TimePoint> read_time;  // When `published` was last read.
  bool is_publication_scheduled = false;
  bool has_publisher = false;
};

class Directory : public Serializable {
 public:
  Directory(Volume& volume, BlockPool& blocks, InodeId id, RecordNumber index_record,
            SectorPtr sector, DirectoryIndexRecord record);

  [[nodiscard]] InodeId get_id() const { return id_; }
  [[nodiscard]] const DirectoryIndexFields& get_fields() const { return fields_; }
  // Marks the index dirty, which also covers a change of `buckets`.
  DirectoryIndexFields& modify_fields();
  // Call when sharing starts, and when a bucket changes without its own lock.
  void invalidate_bucket_values();

  ExtentTree buckets;
  // Shared with a scheduled publication, which may outlive this object.
  std::shared_ptr<SharedTimes> times = std::make_shared<SharedTimes>();
  // While positive, a lookup expects a create to follow it.
  uint8_t creation_credit = 2;
  uint16_t contention_score = 0;
  // When this node last obtained the index lock, changed an entry or ended sharing.
  TimePoint stable_since;

 private:
  friend class DirectoryCache;

  void serialize() override;

  Volume& volume_;
  InodeId id_;
  RecordNumber index_record_;
  SectorPtr sector_;
  DirectoryIndexFields fields_;
};

struct LockedDirectory {
  LockGuard guard;
  std::shared_ptr<Directory> directory;

  Directory* operator->() const { return directory.get(); }
  Directory& operator*() const { return *directory; }
  [[nodiscard]] bool is_exclusive() const { return guard.get_mode() == LockMode::kExclusive; }
  [[nodiscard]] BucketCache::Access get_access() const {
    const DirectoryIndexFields& fields = directory->get_fields();
    return {fields.directory, is_exclusive() || !fields.is_shared, fields.bucket_epoch};
  }
};

class DirectoryCache : private LockHooks {
 public:
  DirectoryCache(Volume& volume, SpaceManager& space, InodeCache& inodes,
                 ReferenceTable& references, BucketCache& buckets);

  // Fails with ENOTDIR or ESTALE. Briefly takes the kInode lock of the directory.
  Task<Result<LockedDirectory>> lock(InodeId id, LockMode mode);
  // Loads a directory that is about to be referenced, requesting all its locks at once. Leaves any
  // error to the operation that follows.
  Task<> preload(InodeId id);
  // Returns null if the directory is not cached.
  [[nodiscard]] std::shared_ptr<Directory> find(RecordNumber number) const;
  // As in Filesystem.
  [[nodiscard]] std::optional<TimePoint> get_entries_stable_time(InodeId id) const;

  // Returns the range of hash keys that contains `key`, with the record of its bucket.
  static Task<Result<Extent>> find_bucket(const LockedDirectory& directory, uint64_t key);
  Task<Result<LockedBucket>> lock_bucket(const LockedDirectory& directory, uint64_t name_hash,
                                         LockMode mode);
  // Calls `visit` for each bucket from the one that contains `key`, in hash order, until it returns
  // false. Loads the buckets in parallel batches.
  Task<Result<>> visit_buckets(const LockedDirectory& directory, uint64_t key,
                               const std::function<bool(const Bucket&)>& visit);

  // The following methods require the index lock in EX.

  // Halves the bucket that contains `key`.
  Task<Result<>> split_bucket(const LockedDirectory& directory, uint64_t key);
  void create(InodeId id, RecordClaim index_claim, RecordClaim bucket_claim, Timestamp time);
  // Frees the buckets of a removed directory, in transactions of bounded size.
  Task<Result<>> free_buckets(Directory& directory);
  // Frees the remaining records, in the step that frees the inode.
  void destroy(Directory& directory);

 private:
  struct IndexSector {
    RecordNumber number = 0;
    SectorPtr sector;
  };

  Task<Result<>> prepare_downconversion(LockName name, LockMode granted_mode, LockMode target_mode,
                                        LockValue& value) override;
  void invalidate_kernel_attributes(RecordNumber number);

  Task<Result<IndexSector>> load_index_sector(InodeId id);
  Task<Result<std::shared_ptr<Directory>>> load(InodeId id);
  Task<Result<>> prefetch_buckets(const LockedDirectory& directory, Extent first);
  Task<Result<>> load_bucket(BucketCache::Access access, RecordNumber number);

  Volume& volume_;
  SpaceManager& space_;
  InodeCache& inodes_;
  ReferenceTable& references_;
  BucketCache& buckets_;
  boost::unordered_flat_map<RecordNumber, std::shared_ptr<Directory>> directories_;
};

}  // namespace rollfs
