// Repeats a failed check of inode_check.h under the covering locks, where it cannot fail because of
// a concurrent change. A damaged inode is rewritten if the cache or its lock value has a copy.
#pragma once

#include "fs/damage/inode_check.h"
#include "fs/operations/entry_operations.h"

namespace rollfs {

Task<Result<PartCheck>> confirm_inode_part(const NamespaceServices& services, InodePart part);
// These two return the damage of an inode's record, or nothing if it is intact.
Task<Result<std::optional<Error>>> confirm_listed_inode(const NamespaceServices& services,
                                                        InodeId id);
// Also returns nothing if `directory` no longer has `entry`.
Task<Result<std::optional<Error>>> confirm_dangling_entry(const NamespaceServices& services,
                                                          InodeId directory, BucketEntry entry);

}  // namespace rollfs
