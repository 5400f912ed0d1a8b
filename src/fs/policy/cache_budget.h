// Divides cache_size between file data and metadata.
#pragma once

#include "fs/directory/directory_cache.h"

namespace rollfs {

class SnapshotCache;

// Each side is entitled to half of the size, and may use what the other does not. Metadata leaves
// the cache with its lock, which takes messages, so a fifth is kept free for data to grow into.
class CacheBudget {
 public:
  struct Caches {
    DataCache& data;
    InodeCache& inodes;
    const ReferenceTable& references;
    BucketCache& buckets;
    const DirectoryCache& directories;
    SnapshotCache& snapshots;
  };

  CacheBudget(Volume& volume, uint64_t cache_size, Caches caches)
      : volume_(volume), cache_size_(cache_size), caches_(caches) {}

  static uint64_t get_max_data_size(uint64_t cache_size) { return cache_size - (cache_size / 8); }

  void set_cache_size(uint64_t cache_size);
  // Call before each operation that can add to a cache. Every few calls, updates the limits of the
  // data, bucket and lock caches, and of the kernel's inodes.
  void record_operation();
  // Estimates the memory of everything but file data, with that of the layers above and below.
  [[nodiscard]] uint64_t get_metadata_size() const;

 private:
  void update_limits();

  Volume& volume_;
  uint64_t cache_size_;
  Caches caches_;
  // Falls only with the size: evicted metadata leaves gaps in the heap that are too small for data
  // buffers.
  uint64_t metadata_share_ = 0;
  uint64_t operation_count_ = 0;
};

}  // namespace rollfs
