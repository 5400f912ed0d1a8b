// The policy for directories that several nodes write: when one is shared, and how it is locked.
#pragma once

#include <map>

#include "fs/directory/directory_times.h"
#include "fs/policy/bucket_splitter.h"

namespace rollfs {

class DirectorySharing {
 public:
  DirectorySharing(Volume& volume, SpaceManager& space, DirectoryCache& directories,
                   DirectoryTimes& times);

  // Locks a directory to add or remove names of files: in PR if it is shared, otherwise in EX.
  // With `may_be_scratch_file`, sharing starts sooner and splits no bucket.
  Task<Result<LockedDirectory>> lock_for_update(InodeId id, bool may_be_scratch_file = false);
  // The same for the names of subdirectories: in PR only during a term.
  Task<Result<LockedDirectory>> lock_for_subdirectory_update(InodeId id);
  // Returns no bucket if the wait for it delays another node's request for the index lock. The
  // operation then releases its locks, and starts again with a higher `retry_count`.
  Task<Result<LockedBucket>> lock_bucket_or_yield(const LockedDirectory& directory,
                                                  uint64_t name_hash, LockMode mode,
                                                  uint32_t retry_count);
  // Splits until the bucket of `name` has room for it. Takes the index lock.
  Task<Result<>> ensure_bucket_capacity(InodeId parent, std::string_view name, uint64_t hash,
                                        SpacePriority priority = SpacePriority::kGrowth,
                                        std::vector<RecordClaim>* spare_records = nullptr);
  // Call it in the step that changes the entry `name_hash` of `bucket`. May start a split.
  void score_change(const LockedDirectory& directory, const Bucket& bucket, uint64_t name_hash);
  // The same for a change of a pending name.
  void record_change(const Directory& directory);
  // True if `directory` is shared, and some node has recently used a scratch file there.
  bool has_scratch_files(const Directory& directory) {
    return directory.get_fields().is_shared && times_.may_have_scratch_files(directory);
  }

  // Starts to end sharing if it has become pointless. Requires DirectoryTimes::lock_for_reading().
  void check_writers(Directory& directory);
  // Moves the timestamps back into the index. Requires the index lock in EX. Fails with
  // kErrorTermBusy during a term.
  Task<Result<>> end_sharing(LockedDirectory& directory);

  // Returns when the background work has finished.
  Task<> drain();

 private:
  Task<Result<LockedDirectory>> lock_unless_shared(InodeId id, bool may_be_scratch_file);
  Task<Result<LockedBucket>> acquire_or_yield(const LockedDirectory& directory, uint64_t name_hash,
                                              uint32_t retry_count,
                                              Task<Result<LockedBucket>> acquisition);
  void score_wait(const LockedDirectory& directory, const LockedBucket& bucket, uint64_t name_hash,
                  Duration wait_time);
  Task<Result<>> record_writer(const LockedDirectory& directory, bool may_be_scratch_file);
  Task<Result<>> record_subdirectory_writer(const LockedDirectory& directory);
  Task<Result<>> start_sharing(const LockedDirectory& directory);
  [[nodiscard]] bool has_single_writer(const Directory& directory) const;
  [[nodiscard]] bool is_idle(const Directory& directory) const;
  Task<Result<>> end_pointless_sharing(InodeId id);
  Task<> run_idle_checks();
  Task<Result<>> end_sharing_if_idle(InodeId id);

  void start_early_split(const Directory& directory, std::optional<uint32_t> max_width);
  Task<Result<>> split_wide_buckets(InodeId id, uint32_t max_width);
  void start_task(InodeId id, Task<Result<>> task);

  Volume& volume_;
  SpaceManager& space_;
  DirectoryCache& directories_;
  DirectoryTimes& times_;
  BucketSplitter splitter_{volume_, space_, directories_};
  std::map<InodeId, TimePoint> last_change_times_;  // Of this node, until their idle check.
  TaskScope tasks_;
  TaskScope idle_checker_{volume_.get_loop()};
};

}  // namespace rollfs
