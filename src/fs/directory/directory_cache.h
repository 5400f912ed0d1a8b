// The directories whose kDirectoryIndex lock this node holds, and access to their buckets.
#pragma once

#include "fs/directory/announcement.h"
#include "fs/directory/bucket_cache.h"
#include "fs/inode/reference_table.h"
#include "fs/policy/lock_hold_policy.h"
#include "fs/space/space_manager.h"

namespace rollfs {

class Directory : public Serializable {
 public:
  Directory(Volume& volume, BlockPool& blocks, InodeId id, RecordNumber index_record,
            SectorPtr sector, DirectoryIndexRecord record);

  [[nodiscard]] InodeId get_id() const { return id_; }
  [[nodiscard]] const DirectoryIndexFields& get_fields() const { return fields_; }
  [[nodiscard]] uint64_t get_index_version() const { return sector_->get_content().version; }
  // As those of Inode. The first precedes each change of `buckets`.
  DirectoryIndexFields& modify_fields();
  DirectoryIndexFields& modify_unversioned_fields();
  // Call when sharing starts, and when a bucket changes without its own lock.
  void invalidate_bucket_values();
  // Writes `times` to `sector`, that of the times record. Requires an admission by SpaceManager.
  void store_times(const SectorPtr& sector, bool is_new_record = false);

  ExtentTree buckets;
  // The times record of a shared directory, and its sector while the kDirectoryTimes lock keeps
  // both current.
  DirectoryTimesRecord times;
  SectorPtr times_sector;
  WaitQueue times_lock_progress;  // Notified when that lock is lost, and when a conversion ends.
  TermSummary term_summary;       // The newest one that this node knows.
  bool is_rate_sampled = false;   // Since the index lock came from another writer.
  TimePoint next_writer_check = TimePoint::min();  // For the end of sharing.
  bool has_persistent_candidate = false;           // The last one of ScratchPredictor.
  uint8_t name_lock_count = 0;                     // See NameExclusion.
  uint16_t contention_score = 0;
  // When this node last obtained the index lock, changed an entry or ended sharing.
  TimePoint stable_since;
  // Notified when another node requests the index lock, and when a wait that yields to it ends.
  WaitQueue lock_progress;

 private:
  friend class DirectoryCache;

  void serialize() override;
  void record_bucket_change(RecordNumber number);
  // Returns the value with which the index lock leaves EX.
  LockValue extend_bucket_history(const LockValue& value);

  Volume& volume_;
  SnapshotRetention& retention_;
  InodeId id_;
  RecordNumber index_record_;
  SectorPtr sector_;
  DirectoryIndexFields fields_;
  RecordHistory times_history_;  // Set by DirectoryCache::free_buckets().
  uint64_t bucket_miss_count_ = 0;
  // The buckets that the value of the index lock has yet to list, or nothing if they are unknown.
  std::optional<std::vector<RecordNumber>> changed_buckets_{std::in_place};
};

struct LockedDirectory {
  LockGuard guard;
  std::shared_ptr<Directory> directory;
  LockGuard times_guard;                               // Set by DirectoryTimes.
  mutable std::shared_ptr<Announcement> announcement;  // Set by a change in a term.

  Directory* operator->() const { return directory.get(); }
  Directory& operator*() const { return *directory; }
  [[nodiscard]] bool is_exclusive() const { return guard.get_mode() == LockMode::kExclusive; }
  [[nodiscard]] BucketCache::Access get_access() const {
    const DirectoryIndexFields& fields = directory->get_fields();
    return {fields.directory, is_exclusive() || !fields.is_shared, fields.bucket_epoch};
  }
};

// What the home sectors of claimed records contain.
enum class ClaimContent : uint8_t { kArbitrary, kEmptyBucket };

class DirectoryCache : private LockHooks {
 public:
  static constexpr size_t kMaxPartCount = 256;

  DirectoryCache(Volume& volume, SpaceManager& space, InodeCache& inodes,
                 ReferenceTable& references, BucketCache& buckets);

  // Fails with ENOTDIR or ESTALE, and with ETIMEDOUT if the index lock is not granted within
  // `timeout`. Briefly takes the kInode lock of the directory.
  Task<Result<LockedDirectory>> lock(InodeId id, LockMode mode,
                                     std::optional<Duration> timeout = {});
  // Loads a directory that is about to be referenced, requesting all its locks at once. Leaves any
  // error to the operation that follows.
  Task<> preload(InodeId id);
  // Returns null if the directory is not cached.
  [[nodiscard]] std::shared_ptr<Directory> find(RecordNumber number) const;
  SpaceManager& get_space() { return space_; }
  [[nodiscard]] size_t get_count() const { return directories_.size(); }
  // As in Filesystem.
  [[nodiscard]] std::optional<TimePoint> get_entries_stable_time(InodeId id) const;
  [[nodiscard]] Duration estimate_entries_age(InodeId id) const;

  // Returns the range of hash keys that contains `key`, with the record of its bucket.
  static Task<Result<Extent>> find_bucket(const LockedDirectory& directory, uint64_t key);
  Task<Result<LockedBucket>> lock_bucket(const LockedDirectory& directory, uint64_t name_hash,
                                         LockMode mode);
  // Calls `visit` for each bucket from the one that contains `key`, in hash order, until it returns
  // false. Loads the buckets in parallel batches.
  Task<Result<>> visit_buckets(const LockedDirectory& directory, uint64_t key,
                               const std::function<bool(const Bucket&)>& visit);

  // The following methods require the index lock in EX.

  // Divides the bucket that contains `key` into equal parts, at most kMaxPartCount. The first part
  // keeps its record, and the others consume `claims`.
  Task<Result<>> split_bucket(const LockedDirectory& directory, uint64_t key,
                              std::span<RecordClaim> claims, ClaimContent content,
                              SpacePriority priority = SpacePriority::kGrowth);
  void create(InodeId id, RecordClaim index_claim, RecordClaim bucket_claim, Timestamp time);
  // Replaces any cached index. The caller makes the inode point to the claimed record.
  std::shared_ptr<Directory> create_index(InodeId id, RecordClaim index_claim, Timestamp time,
                                          ExtentNode root);
  // Frees the buckets of a removed directory, in transactions of bounded size.
  Task<Result<>> free_buckets(Directory& directory);
  // Frees the remaining records after that, in the step that frees the inode.
  void destroy(Directory& directory);

 private:
  struct IndexSector {
    RecordNumber number = 0;
    SectorPtr sector;
  };

  void handle_conflict(LockName name, LockMode requested_mode) override;
  Task<Result<>> prepare_downconversion(LockName name, LockMode granted_mode, LockMode target_mode,
                                        LockValue& value) override;
  void invalidate_kernel_attributes(RecordNumber number);

  Task<Result<LockedDirectory>> wait_for_directory(InodeId id, Task<Result<LockGuard>> acquisition,
                                                   std::optional<Duration> timeout);
  Task<Result<IndexSector>> load_index_sector(InodeId id);
  Task<Result<std::shared_ptr<Directory>>> load(InodeId id);
  Result<std::shared_ptr<Directory>> insert_index(InodeId id, IndexSector index);
  // Caches the index and the inline buckets of `number`, if that is a directory with implied locks.
  void insert_from_range(RecordNumber number, const RangeReader::SectorFinder& find_sector);
  bool record_bucket_miss(Directory& directory) const;
  Task<Result<LockedBucket>> read_ahead_and_lock(const LockedDirectory& directory, Extent range,
                                                 LockMode mode);
  Task<Result<>> prefetch_buckets(const LockedDirectory& directory, uint64_t begin, uint64_t end);
  Task<Result<>> load_history(RecordNumber number, RecordHistory& history);
  Task<Result<>> load_bucket(BucketCache::Access access, RecordNumber number);

  Volume& volume_;
  SpaceManager& space_;
  InodeCache& inodes_;
  ReferenceTable& references_;
  BucketCache& buckets_;
  LockHoldPolicy index_locks_{volume_, LockType::kDirectoryIndex};
  boost::unordered_flat_map<RecordNumber, std::shared_ptr<Directory>> directories_;
};

}  // namespace rollfs
