// What a repair keeps of one directory.
#pragma once

#include "fsck/repair_context.h"

namespace rollfs {

struct DirectoryContents {
  std::optional<DirectoryIndexFields> fields;  // Empty if the index is damaged.
  // Sorted as in a bucket. Each has a distinct name, and an inode with a summary and that type.
  std::vector<BucketEntry> entries;
  std::vector<BucketEntry> dangling_entries;  // Their inodes are lost.
  std::vector<RecordNumber> records;
  std::vector<BlockNumber> blocks;
  std::optional<Error> damage;  // The first reason why the directory must be rebuilt.
};

// Reads the indexed buckets and every other one that names the directory. Adds a new directory for
// an entry whose directory inode is damaged. Fails only on an I/O error.
Task<Result<DirectoryContents>> salvage_directory_contents(RepairContext& context,
                                                           RecordNumber number);

// Sorts by hash and name.
void sort_entries(std::vector<BucketEntry>& entries);
uint32_t count_subdirectories(const std::vector<BucketEntry>& entries);

}  // namespace rollfs
