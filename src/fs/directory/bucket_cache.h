// The cached buckets of all directories, and their kBucket locks.
#pragma once

#include <set>

#include "fs/directory/bucket.h"
#include "fs/directory/bucket_value.h"
#include "fs/policy/lock_predictor.h"
#include "fs/space/record_pool.h"

namespace rollfs {

// As the mode of a bucket: EX, but PR suffices if that lets another node stay its owner.
inline constexpr LockMode kProbablyExclusive = LockMode::kProtectedWrite;

struct LockedBucket {
  LockGuard guard;  // Empty if the index lock covers the bucket.
  std::shared_ptr<Bucket> bucket;
  std::optional<TimePoint> pin_expiry;   // Set if the guard was pinned: the latest end of the pin.
  bool has_remote_scratch_name = false;  // A hint from the lock value.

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
  BucketCache(Volume& volume, BlockPool& blocks, LockPredictor& predictor, uint64_t capacity);
  void set_capacity(uint64_t capacity);
  [[nodiscard]] uint64_t get_capacity() const { return capacity_; }
  [[nodiscard]] uint64_t get_size() const { return size_; }

  Task<Result<LockedBucket>> lock(Access access, RecordNumber number, LockMode mode);
  [[nodiscard]] bool is_current(RecordNumber number) const;
  // Returns the inode of a name as this node last saw it, without a lock. Only a hint.
  [[nodiscard]] std::optional<InodeId> guess_inode(RecordNumber number, uint64_t hash,
                                                   std::string_view name) const;
  // Returns the directory of a cached bucket. Requires no lock.
  [[nodiscard]] std::optional<RecordNumber> find_directory(RecordNumber number) const;

  // Keeps the EX guard for the next operation on the bucket, so that LOOKUP, CREATE and UNLINK of a
  // scratch file share one grant. The kernel queues that operation behind the others in the
  // directory, so a pin lasts while they make progress, but at most kMaxPinDuration.
  void pin(LockedBucket bucket);
  // Gives the lock back to its master, so that the next node needs no callback.
  void release(LockedBucket bucket);
  void release_pins();

  std::shared_ptr<Bucket> create(RecordNumber directory, RecordClaim claim);
  // Forgets an empty bucket whose record is being freed, and releases its lock.
  void destroy(RecordNumber number);

  // Writes the changed buckets of `directory` home.
  Task<Result<>> flush_directory(RecordNumber directory);
  void evict_directory(RecordNumber directory);
  // Evicts the buckets that only the index lock in EX kept current.
  void evict_covered_buckets(RecordNumber directory);

 private:
  static constexpr Duration kPinIdleTimeout = 1ms;
  // An unlink that queues behind no other call follows its create this soon. If none does, the node
  // that asks for the bucket probably opens the file, and the creator waits for that.
  static constexpr Duration kMaxUnlinkDelay = 400us;
  static constexpr Duration kMaxPinDuration = 5ms;

  struct Pin {
    LockGuard guard;
    RecordNumber directory = 0;
    TimePoint latest_expiry;
    TimePoint expiry;
    bool has_later_call = false;  // A call in `directory` has started since the pin.
  };

  void handle_conflict(LockName name, LockMode requested_mode) override;
  Task<Result<>> prepare_downconversion(LockName name, LockMode granted_mode, LockMode target_mode,
                                        LockValue& value) override;

  Task<Result<LockGuard>> acquire_lock(RecordNumber number, LockMode mode);
  Task<> release_after_commit(RecordNumber number, WriteAheadLog::CommitMark mark);
  // Sets the bucket of `locked`, which has its guard.
  Task<Result<LockedBucket>> find_or_load(Access access, RecordNumber number, LockedBucket locked);
  LockedBucket begin_use(Access access, LockedBucket locked);
  [[nodiscard]] std::shared_ptr<Bucket> find(RecordNumber number) const;
  std::shared_ptr<Bucket> restore_from_value(Access access, RecordNumber number,
                                             const BucketValue& value);
  [[nodiscard]] static BucketValue make_value(const Bucket& bucket);
  Task<Result<std::shared_ptr<Bucket>>> load(RecordNumber directory, RecordNumber number);
  void insert(const std::shared_ptr<Bucket>& bucket);
  void update_size(Bucket& bucket);
  void evict(RecordNumber number);
  [[nodiscard]] std::vector<RecordNumber> list_buckets(RecordNumber directory) const;
  [[nodiscard]] bool is_checkpointed(const Bucket& bucket) const;
  void evict_excess();
  void extend_pins(RecordNumber directory, TimePoint now);
  Task<> run_pin_expiry();

  Volume& volume_;
  BlockPool& blocks_;
  LockPredictor& predictor_;
  uint64_t capacity_;
  uint64_t size_after_eviction_ = 0;  // If the last eviction found too few victims, else 0.
  uint64_t size_ = 0;                 // Counts each bucket as of its last use.
  boost::unordered_flat_map<RecordNumber, std::shared_ptr<Bucket>> buckets_;
  boost::unordered_flat_map<RecordNumber, std::set<RecordNumber>> buckets_by_directory_;
  boost::unordered_flat_map<RecordNumber, Pin> pins_;
  WaitQueue pins_changed_;
  TaskScope tasks_;
};

}  // namespace rollfs
