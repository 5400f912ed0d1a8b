// The policy for directories that several nodes write: when one becomes shared, how it is locked,
// and how its timestamps travel without the index lock in EX.
#pragma once

#include "fs/policy/bucket_splitter.h"

namespace rollfs {

class DirectorySharing {
 public:
  DirectorySharing(Volume& volume, SpaceManager& space, DirectoryCache& directories);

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
  // Updates the timestamps, in the step that changes the entry `name_hash` of `bucket`.
  void record_change(const LockedDirectory& directory, Bucket& bucket, uint64_t name_hash);

  // Reads the changes that other nodes have published, unless it did so recently.
  Task<Result<>> refresh_times(const LockedDirectory& directory);
  // Returns the time of the last change under a bucket lock, or zero if the directory is not
  // shared.
  static Timestamp get_shared_time(const Directory& directory);
  // Returns how long the kernel may cache the timestamps of `directory`.
  static Duration get_cache_duration(const Directory& directory, TimePoint now);
  // Moves the timestamps back into the index. Requires the index lock in EX.
  Task<Result<>> end_sharing(const LockedDirectory& directory);

  // Publishes the scheduled times without their delay. Returns when none is left.
  Task<Result<>> publish_all_times();
  // Returns when the background work has finished.
  Task<> drain() { return tasks_.join(); }

 private:
  Task<Result<LockGuard>> elect_maintainer(InodeId id);
  Task<Result<LockedBucket>> lock_shared_bucket(const LockedDirectory& directory,
                                                uint64_t name_hash, LockMode mode,
                                                uint32_t retry_count);
  Task<Result<>> record_writer(const LockedDirectory& directory);
  Task<Result<>> start_sharing(const LockedDirectory& directory);
  Task<Result<>> read_times(const LockedDirectory& directory, SharedTimes& times);
  [[nodiscard]] bool has_single_writer(const Directory& directory) const;
  Task<Result<>> end_sharing_if_single_writer(InodeId id);

  void schedule_publication(InodeId id, std::shared_ptr<SharedTimes> times);
  Task<Result<>> run_publisher(InodeId id, std::shared_ptr<SharedTimes> times);
  Task<Result<>> publish_time(InodeId id, Timestamp time);
  Task<Result<>> try_publish_time(InodeId id, Timestamp time, Duration lock_timeout);
  void start_spread(const Directory& directory, std::optional<uint32_t> max_width);
  Task<Result<>> spread_buckets(InodeId id, uint32_t max_width);
  void start_task(InodeId id, Task<Result<>> task);

  Volume& volume_;
  SpaceManager& space_;
  DirectoryCache& directories_;
  BucketSplitter splitter_{volume_, space_, directories_};
  size_t publisher_count_ = 0;
  size_t flush_count_ = 0;  // Running calls of publish_all_times().
  WaitQueue flush_requested_;
  WaitQueue publication_finished_;
  TaskScope tasks_;
};

}  // namespace rollfs
