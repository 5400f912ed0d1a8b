// The check of one extent tree.
#pragma once

#include "format/extent_node.h"
#include "fsck/check_context.h"

namespace rollfs {

// Returns the extents of all leaves in key order, and claims the blocks of the nodes for `owner`.
// Fails with kErrorCorrupt at the first damaged node.
Task<Result<std::vector<Extent>>> read_leaf_extents(CheckContext& context, ExtentNode root,
                                                    TreeKind kind, Owner owner);

}  // namespace rollfs
