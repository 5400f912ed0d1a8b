// The reading of one extent tree.
#pragma once

#include "format/extent_node.h"
#include "fsck/check_context.h"

namespace rollfs {

struct TreeContents {
  std::vector<Extent> extents;           // Of the intact leaves, in key order.
  std::vector<BlockNumber> node_blocks;  // Including those of damaged nodes.
  std::optional<Error> damage;           // Of the first damaged node.
  uint64_t first_lost_key = UINT64_MAX;  // The lowest key of a damaged node.
};

// Skips damaged nodes, and fails only on an I/O error.
Task<Result<TreeContents>> read_tree_contents(const CheckContext& context, ExtentNode root,
                                              TreeKind kind);

// Returns the extents of all leaves in key order, and claims the blocks of the nodes for `owner`.
// Fails with kErrorCorrupt if a node is damaged.
Task<Result<std::vector<Extent>>> read_leaf_extents(CheckContext& context, ExtentNode root,
                                                    TreeKind kind, Owner owner);

// Fails with kErrorCorrupt at the first block that does not match its checksum.
Task<Result<>> verify_file_data(const CheckContext& context, std::vector<Extent> extents);

}  // namespace rollfs
