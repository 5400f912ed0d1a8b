// What a repair keeps of one directory.
#pragma once

#include "fsck/repair_context.h"

namespace rollfs {

// An allocated bucket that names a directory whose intact index lacks it. One of the two is stale.
struct UnindexedBucket {
  RecordNumber record = 0;
  BlockNumber block = 0;
  std::vector<BucketEntry> entries;  // Those with a name that the directory lacks otherwise.
};

struct DirectoryContents {
  // Empty if the index is damaged. The modification time includes that of the times record.
  std::optional<DirectoryIndexFields> fields;
  // Sorted as in a bucket. Each has a distinct name, and an inode with a summary and that type.
  std::vector<BucketEntry> entries;
  std::vector<BucketEntry> pending_entries;   // The part of `entries` that no bucket has.
  std::vector<BucketEntry> dangling_entries;  // Their inodes are lost.
  std::vector<RecordNumber> records;
  std::vector<BlockNumber> blocks;
  std::vector<UnindexedBucket> unindexed_buckets;  // Not included in the other fields.
  std::optional<Error> damage;  // The first reason why the directory must be rebuilt.
};

// Reads the indexed buckets, or with a damaged index every one that names the directory. Adds a new
// directory for an entry whose directory inode is damaged. Fails only on an I/O error.
Task<Result<DirectoryContents>> salvage_directory_contents(RepairContext& context,
                                                           RecordNumber number);

// Sorts by hash and name.
void sort_entries(std::vector<BucketEntry>& entries);
uint32_t count_subdirectories(const std::vector<BucketEntry>& entries);

}  // namespace rollfs
