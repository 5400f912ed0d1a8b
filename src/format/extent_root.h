// The sizes of the extent nodes that are part of an inode or a directory index.
#pragma once

#include "format/directory.h"
#include "format/inode.h"

namespace rollfs {

// Returns the limit of get_encoded_size() for `root`. Only an inode without checksums and birth
// epochs keeps the capacity of format 1, so that its conversion needs no block.
inline size_t get_max_root_size(const ExtentNode& root, TreeKind kind,
                                const Superblock& superblock) {
  if (kind == TreeKind::kDirectory) {
    return get_index_root_capacity(superblock) * kEncodedExtentSize;
  }
  const bool has_checksums =
      get_encoded_size(root.extents) > root.extents.size() * kEncodedExtentSize;
  return has_checksums || root.has_birth_epochs()
             ? get_inode_root_size(superblock) - kEncodedNodeHeaderSize
             : get_inode_root_capacity(superblock) * kEncodedExtentSize;
}

// Returns how many extents of one block fit every inode.
inline size_t get_min_inode_root_capacity(const Superblock& superblock) {
  return (get_inode_root_size(superblock) - kEncodedNodeHeaderSize) /
         (kEncodedExtentSize + sizeof(Checksum));
}

}  // namespace rollfs
