// What a repair keeps of one inode.
#pragma once

#include "fsck/check_context.h"

namespace rollfs {

// Consistent in itself. `fields.xattr_block` is that of the disk.
struct InodeContents {
  InodeFields fields;
  std::vector<Extent> extents;
  Xattrs xattrs;
  std::vector<UnitRange> stored_blocks;  // All that the inode on the disk refers to.
  std::vector<std::string> corrections;  // How this differs from the disk.
};

bool has_symlink_target(const InodeFields& fields, const std::vector<Extent>& extents);
// Returns the file block after the last written extent, or 0.
uint64_t find_data_end(const std::vector<Extent>& extents);

// Fails only on an I/O error.
Task<Result<InodeContents>> salvage_inode_contents(const CheckContext& context, InodeRecord inode);

}  // namespace rollfs
