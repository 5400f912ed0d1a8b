// The policy for directories that several nodes write: when one is shared, and how it is locked.
#pragma once

#include "fs/directory/directory_times.h"
#include "fs/policy/bucket_splitter.h"

namespace rollfs {

class DirectorySharing {
 public:
  DirectorySharing(Volume& volume, SpaceManager& space, DirectoryCache& directories,
                   DirectoryTimes& times);

  // Locks a directory to add or remove names of files: in PR if it is shared, otherwise in EX.
  Task<Result<LockedDirectory>> lock_for_update(InodeId id);
  // Returns no bucket if the wait for it delays another node's request for the index lock. The
  // operation then releases its locks, and starts again with a higher `retry_count`.
  Task<Result<LockedBucket>> lock_bucket_or_yield(const LockedDirectory& directory,
                                                  uint64_t name_hash, LockMode mode,
                                                  uint32_t retry_count);
  // Halves the full bucket of `name_hash`. Requires the index lock in EX.
  Task<Result<>> split_full_bucket(const LockedDirectory& directory, uint64_t name_hash) {
    return splitter_.split_full_bucket(directory, get_hash_key(name_hash));
  }
  // Updates the times and starts a commit, in the step that changes the entry `name_hash` of
  // `bucket`. Requires DirectoryTimes::lock_for_lasting_change().
  void record_change(const LockedDirectory& directory, Bucket& bucket, uint64_t name_hash);
  // The same for the name of a scratch file, as in DirectoryTimes.
  std::optional<Timestamp> record_scratch_change(const LockedDirectory& directory, Bucket& bucket,
                                                 uint64_t name_hash);

  // Starts to end sharing if it has become pointless. Requires DirectoryTimes::lock_for_reading().
  void check_writers(Directory& directory);
  // Moves the timestamps back into the index. Requires the index lock in EX.
  Task<Result<>> end_sharing(LockedDirectory& directory);

  // Returns when the background work has finished.
  Task<> drain() { return tasks_.join(); }

 private:
  Task<Result<LockGuard>> elect_maintainer(InodeId id);
  Task<Result<LockedDirectory>> lock_unless_shared(InodeId id);
  Task<Result<LockedBucket>> acquire_or_yield(const LockedDirectory& directory, uint64_t name_hash,
                                              uint32_t retry_count,
                                              Task<Result<LockedBucket>> acquisition);
  void score_wait(const LockedDirectory& directory, const LockedBucket& bucket, uint64_t name_hash,
                  Duration wait_time);
  Task<Result<>> record_writer(const LockedDirectory& directory);
  Task<Result<>> start_sharing(const LockedDirectory& directory);
  [[nodiscard]] bool has_single_writer(const Directory& directory) const;
  Task<Result<>> end_sharing_if_single_writer(InodeId id);

  void score_change(const LockedDirectory& directory, const Bucket& bucket, uint64_t name_hash);
  void start_early_split(const Directory& directory, std::optional<uint32_t> max_width);
  Task<Result<>> split_wide_buckets(InodeId id, uint32_t max_width);
  void start_task(InodeId id, Task<Result<>> task);

  Volume& volume_;
  SpaceManager& space_;
  DirectoryCache& directories_;
  DirectoryTimes& times_;
  BucketSplitter splitter_{volume_, space_, directories_};
  TaskScope tasks_;
};

}  // namespace rollfs
