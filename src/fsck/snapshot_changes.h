// Derives the changed names and inodes of two snapshots from their changed records.
#pragma once

#include "fsck/snapshot_tree.h"

namespace rollfs {

using NamedEntries = std::map<SnapshotName, BucketEntry>;

struct SnapshotChanges {
  // Both include the entries of the directories that only one snapshot has.
  NamedEntries removed_entries;
  NamedEntries added_entries;
  // With their file types. A change of only the access time or the change time does not count.
  std::map<RecordNumber, uint32_t> modified_inodes;
};

// `records` includes each record of `old_tree` that differs in `new_tree`. Without it, all are
// read.
Task<Result<SnapshotChanges>> find_changes(EventLoop& loop, const Superblock& superblock,
                                           const SnapshotTree& old_tree,
                                           const SnapshotTree& new_tree,
                                           std::optional<std::vector<RecordNumber>> records);

}  // namespace rollfs
