// Derives the changed names and inodes of two snapshots from their changed records.
#pragma once

#include "fsck/snapshot_diff.h"
#include "fsck/snapshot_tree.h"

namespace rollfs {

using NamedEntries = std::map<SnapshotName, BucketEntry>;

struct SnapshotChanges {
  // Both include the entries of the directories that only one snapshot has.
  NamedEntries removed_entries;
  NamedEntries added_entries;
  // With their file types. A change of only the access time or the change time does not count.
  std::map<RecordNumber, uint32_t> modified_inodes;
  std::map<RecordNumber, uint32_t> sealed_inodes;  // Their seal or their mark for seals differs.
};

using ChangeVisitor = std::function<Task<Result<>>(const CheckContext&, SnapshotTree& old_tree,
                                                   SnapshotTree& new_tree, SnapshotChanges)>;

// Passes the changes to `visitor`, and may repeat that. If the changed records of `query` lead to
// damage, compares all records, and returns that error as its value.
Task<Result<std::optional<Error>>> visit_changes(EventLoop& loop, BlockDevice& disk,
                                                 DiffQuery query, ChangeVisitor visitor);

}  // namespace rollfs
