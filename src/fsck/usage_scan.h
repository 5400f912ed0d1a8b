// The space and the inodes of a directory tree, by owner and by subdirectory.
#pragma once

#include <map>

#include "format/file_types.h"
#include "format/superblock.h"
#include "fsck/fsck.h"

namespace rollfs {

struct UsageTotal {
  uint64_t allocated_size = 0;  // As in st_blocks.
  uint64_t inode_count = 0;

  bool operator==(const UsageTotal&) const = default;
};

struct LargeFile {
  uint64_t allocated_size = 0;
  std::string path;  // From the top directory.
  uint32_t user_id = 0;
};

struct UsageQuery {
  RecordNumber top_directory = kRootInode.number;
  size_t depth = 1;
  size_t largest_file_count = 10;
};

struct UsageReport {
  UsageTotal total;
  std::map<uint32_t, UsageTotal> users;
  // By path from the top directory, each with its whole subtree. "." is the top directory with its
  // non-directories. A file with several links counts once.
  std::map<std::string, UsageTotal> directories;
  // Unlinked files whose last name was in the tree. For the whole volume, also all other files
  // without a path: temporary ones, and those whose path is damaged or has changed during the scan.
  UsageTotal unnamed;
  std::vector<LargeFile> largest_files;  // In descending order.
};

// Never writes, and takes no lock. On a volume that is in use, a file that changes during the scan
// counts with its old or its new state, or not at all. A damaged inode is omitted.
Task<Result<UsageReport>> scan_usage(EventLoop& loop, BlockDevice& disk, UsageQuery query,
                                     ProgressHandler handle_progress = {});

}  // namespace rollfs
