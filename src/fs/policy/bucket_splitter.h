// Decides which buckets split. Those of a shared directory split before they are full, so that its
// writers wait neither for each other nor for many splits. See journal/directory-cold-start.md.
#pragma once

#include "fs/directory/directory_cache.h"

namespace rollfs {

// The width of a bucket is the number of hash keys that it covers.
class BucketSplitter {
 public:
  BucketSplitter(Volume& volume, SpaceManager& space, DirectoryCache& directories)
      : volume_(volume), space_(space), directories_(directories) {}

  // Both return the `max_width` for split_wide_buckets() if the directory needs more buckets.
  std::optional<uint32_t> score_change(Directory& directory, const Bucket& bucket,
                                       uint64_t name_hash) const;
  // For a grant of a bucket for which another writer already waits.
  [[nodiscard]] std::optional<uint32_t> score_wait(const Directory& directory, uint64_t name_hash,
                                                   Duration wait_duration) const;

  // Splits every bucket that is wider than `max_width`. Takes the index lock.
  Task<Result<>> split_wide_buckets(InodeId id, uint32_t max_width);
  // The first split of a directory for which writers are queued. Requires the index lock in EX.
  Task<Result<>> split_for_queued_writers(const LockedDirectory& directory);
  // Halves the bucket that contains `key`. Requires the index lock in EX. Takes one of
  // `spare_records` if that is neither null nor empty.
  Task<Result<>> split_full_bucket(const LockedDirectory& directory, uint64_t key,
                                   SpacePriority priority, std::vector<RecordClaim>* spare_records);
  // Takes the index lock in EX, or fails with EAGAIN once a node is unreachable. That node keeps
  // its mode until its recovery, and all users of the directory would queue behind the request.
  // It also fails once a freeze has begun, which waits for the caller.
  Task<Result<LockedDirectory>> lock_for_maintenance(InodeId id);

 private:
  // The buckets of the hash keys [begin, end) are to be at most `max_width` wide.
  struct Target {
    uint32_t max_width = 0;
    uint64_t begin = 0;
    uint64_t end = kHashKeyCount;
  };

  Task<Result<>> split_neighbors(const LockedDirectory& directory, Extent range);
  static Task<Result<size_t>> count_missing_buckets(const LockedDirectory& directory,
                                                    Target target);
  Task<Result<std::vector<RecordClaim>>> write_empty_buckets(InodeId id, size_t count);
  Task<Result<>> split_buckets(const LockedDirectory& directory, Target target,
                               std::span<RecordClaim> claims, ClaimContent content);

  Volume& volume_;
  SpaceManager& space_;
  DirectoryCache& directories_;
  Mutex split_mutex_;  // Bounds the claimed records in the slot table.
};

}  // namespace rollfs
