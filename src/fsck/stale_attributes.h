// Finds where an increment that is restored over an earlier restore would get wrong attributes.
#pragma once

#include "fsck/snapshot_tree.h"

namespace rollfs {

struct RestoredInodes {
  std::set<RecordNumber> created;  // The restore creates them. `new_tree` knows their names.
  std::set<RecordNumber> updated_directories;  // Modified, but kept from the earlier restore.
};

// restic sets extended attributes, but removes none. Returns the directories, except the root, that
// a restore must therefore create again: they have lost an attribute, or a created inode would
// inherit an ACL from them that it lacks in `new_tree`.
Task<Result<std::set<RecordNumber>>> find_stale_directories(EventLoop& loop,
                                                            const SnapshotTree& old_tree,
                                                            const SnapshotTree& new_tree,
                                                            RestoredInodes inodes);

}  // namespace rollfs
