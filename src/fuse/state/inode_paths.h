// Paths of inodes, from the names that the kernel has looked up.
#pragma once

#include <map>
#include <set>

#include "fuse/state/inode_table.h"

namespace rollfs {

// Returns a path from the root of the volume. It starts with "..." if `inode` or an ancestor has no
// name in `table`, and is outdated if another node has renamed the file.
std::string build_inode_path(InodeTable& table, KernelInodeId inode);
// Returns that path for each of `numbers` that has a name in `table`.
std::map<RecordNumber, std::string> find_inode_paths(InodeTable& table,
                                                     const std::set<RecordNumber>& numbers);

}  // namespace rollfs
