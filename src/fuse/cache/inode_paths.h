// Paths of inodes, from the names that the kernel has looked up.
#pragma once

#include <map>
#include <set>

#include "fuse/cache/inode_table.h"

namespace rollfs {

// Returns a path from the root of the volume for each of `numbers` that has a name in `table`. It
// starts with "..." if an ancestor has none, and is outdated if another node has renamed the file.
std::map<RecordNumber, std::string> find_inode_paths(InodeTable& table,
                                                     const std::set<RecordNumber>& numbers);

}  // namespace rollfs
