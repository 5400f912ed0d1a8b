// The space and the inodes of a volume, by owner and by top-level directory.
#pragma once

#include <map>

#include "fsck/fsck.h"

namespace rollfs {

struct UsageTotal {
  uint64_t allocated_size = 0;  // As in st_blocks.
  uint64_t inode_count = 0;

  bool operator==(const UsageTotal&) const = default;
};

struct UsageReport {
  UsageTotal total;
  std::map<uint32_t, UsageTotal> users;
  // By name, and "." for the root and its non-directories. A file with several links counts once.
  std::map<std::string, UsageTotal> directories;
  // Unlinked files, and those whose path is damaged or has changed during the scan.
  UsageTotal unnamed;
};

// Never writes, and takes no lock. On a volume that is in use, a file that changes during the scan
// counts with its old or its new state, or not at all. A damaged inode is omitted.
Task<Result<UsageReport>> scan_usage(EventLoop& loop, BlockDevice& disk,
                                     ProgressHandler handle_progress = {});

}  // namespace rollfs
