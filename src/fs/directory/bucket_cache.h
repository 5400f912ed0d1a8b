// The cached buckets of all directories, and their kBucket locks.
#pragma once

#include <map>
#include <set>

#include "fs/directory/bucket.h"
#include "fs/directory/bucket_history.h"
#include "fs/directory/bucket_value.h"
#include "fs/space/record_pool.h"

namespace rollfs {

struct LockedBucket {
  LockGuard guard;  // Empty if the index lock covers the bucket.
  std::shared_ptr<Bucket> bucket;

  Bucket* operator->() const { return bucket.get(); }
  Bucket& operator*() const { return *bucket; }
};

// Every method requires the index lock of the directory.
class BucketCache : private LockHooks {
 public:
  // How a directory's buckets are accessed under one guard of its index lock.
  struct Access {
    RecordNumber directory = 0;
    bool is_covered = false;  // By the index lock.
    uint64_t epoch = 0;
  };

  // `capacity` and the size are in bytes of memory.
  BucketCache(Volume& volume, BlockPool& blocks, uint64_t capacity);
  void set_capacity(uint64_t capacity);
  [[nodiscard]] uint64_t get_capacity() const { return capacity_; }
  [[nodiscard]] uint64_t get_size() const { return size_ + retained_size_; }

  Task<Result<LockedBucket>> lock(Access access, RecordNumber number, LockMode mode);
  [[nodiscard]] bool is_current(RecordNumber number) const;
  // Returns nothing unless is_current().
  [[nodiscard]] std::optional<RecordHistory> find_history(RecordNumber number) const;
  // These two require that the index lock covers the buckets. They leave any failure to lock().
  Task<Result<>> load_adjacent_buckets(RecordNumber directory, RecordNumber first, size_t count);
  void insert_if_inline(RecordNumber directory, RecordNumber number, SectorPtr sector);
  // Returns the inode of a name as this node last saw it, without a lock. Only a hint.
  [[nodiscard]] std::optional<InodeId> guess_inode(RecordNumber number, uint64_t hash,
                                                   std::string_view name) const;
  // Returns the directory of a cached bucket. Requires no lock.
  [[nodiscard]] std::optional<RecordNumber> find_directory(RecordNumber number) const;

  // Gives the lock back to its master, so that the next node needs no callback.
  void release(LockedBucket bucket);

  std::shared_ptr<Bucket> create(RecordNumber directory, RecordClaim claim);
  // Forgets an empty bucket whose record is being freed, and releases its lock.
  void destroy(RecordNumber number);

  // Writes the changed buckets of `directory` home.
  Task<Result<>> flush_directory(RecordNumber directory);
  // Precedes the loss of the index lock. With a `position`, sets the buckets aside.
  void evict_directory(InodeId directory, std::optional<BucketHistory::Position> position = {});
  // Follows the next grant of that lock. Restores the buckets that `history` shows as unchanged.
  void restore_directory(InodeId directory, const std::optional<BucketHistory>& history);
  // Evicts the buckets that only the index lock in EX kept current.
  void evict_covered_buckets(RecordNumber directory);

 private:
  // Outside `buckets_`, since their records can get another use meanwhile.
  struct RetainedBuckets {
    BucketHistory::Position position;
    std::vector<std::shared_ptr<Bucket>> buckets;
    uint64_t size = 0;
  };

  RetainedBuckets take_retained_buckets(InodeId directory);
  void handle_conflict(LockName name, LockMode requested_mode) override;
  Task<Result<>> prepare_downconversion(LockName name, LockMode granted_mode, LockMode target_mode,
                                        LockValue& value) override;

  Task<Result<LockGuard>> acquire_lock(RecordNumber number, LockMode mode);
  // Sets the bucket of `locked`, which has its guard.
  Task<Result<LockedBucket>> find_or_load(Access access, RecordNumber number, LockedBucket locked);
  LockedBucket begin_use(Access access, LockedBucket locked);
  [[nodiscard]] std::shared_ptr<Bucket> find(RecordNumber number) const;
  std::shared_ptr<Bucket> restore_from_value(Access access, RecordNumber number,
                                             const BucketValue& value);
  [[nodiscard]] static BucketValue make_value(const Bucket& bucket);
  Task<Result<std::shared_ptr<Bucket>>> load(RecordNumber directory, RecordNumber number,
                                             uint64_t min_version);
  Task<Result<std::shared_ptr<Bucket>>> load_entries(RecordNumber directory, RecordNumber number,
                                                     SectorPtr sector);
  std::shared_ptr<Bucket> insert_loaded(RecordNumber number, SectorPtr sector,
                                        const BucketRecord& record,
                                        std::vector<BucketEntry> entries);
  void insert(const std::shared_ptr<Bucket>& bucket);
  void update_size(Bucket& bucket);
  void evict(RecordNumber number);
  [[nodiscard]] std::vector<RecordNumber> list_buckets(RecordNumber directory) const;
  [[nodiscard]] bool is_checkpointed(const Bucket& bucket) const;
  void evict_excess();

  Volume& volume_;
  BlockPool& blocks_;
  uint64_t capacity_;
  uint64_t size_after_eviction_ = 0;  // If the last eviction found too few victims, else 0.
  uint64_t size_ = 0;                 // Counts each bucket as of its last use.
  boost::unordered_flat_map<RecordNumber, std::shared_ptr<Bucket>> buckets_;
  boost::unordered_flat_map<RecordNumber, std::set<RecordNumber>> buckets_by_directory_;
  std::map<InodeId, RetainedBuckets> retained_buckets_;
  uint64_t retained_size_ = 0;
};

}  // namespace rollfs
