// Keeps moves of directories between parents from forming a cycle, while unrelated ones overlap.
#pragma once

#include "fs/inode/inode_cache.h"

namespace rollfs {

// A directory that one name of a rename refers to, and the parent of the other name.
struct AncestryQuery {
  InodeId directory;
  InodeId other_parent;
  bool is_removed = false;  // Otherwise `directory` moves into `other_parent`.
};

struct LockedAncestry {
  std::vector<LockGuard> guards;
  // EINVAL, or ENOTEMPTY with `is_removed`, if a `directory` contains its `other_parent`.
  Result<> result;
};

// Invariant: the parent of a directory changes only under its ancestry lock in EX, or under the
// kRename lock 0 in EX, which is all that release 1.3.1 takes. The guards hold the former for each
// moved directory, and in PR for each `other_parent` and its ancestors. Two moves that would form a
// cycle therefore conflict.
Task<Result<LockedAncestry>> lock_ancestry(const Volume& volume, InodeCache& inodes,
                                           std::vector<AncestryQuery> queries);

}  // namespace rollfs
