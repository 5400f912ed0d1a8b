// The changes that a scrub makes to a single inode.
#pragma once

#include "fs/operations/entry_operations.h"

namespace rollfs {

// Gives the written file blocks [begin, end) checksums of their present content, if they have none.
// Returns their count. Fails with ENOSPC on a full volume.
Task<Result<uint64_t>> add_checksums(const NamespaceServices& services, InodeId id, uint64_t begin,
                                     uint64_t end);

// Writes the cached extended attributes to a new block, or else removes them. Then only the owner
// keeps access on a volume with ACLs, since the mode alone can permit more than the lost ACL did.
Task<Result<>> repair_xattrs(const NamespaceServices& services, InodeId id);

}  // namespace rollfs
