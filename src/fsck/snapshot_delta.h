// What turns a copy of a tree in one snapshot into a copy of that tree in another.
#pragma once

#include "fsck/snapshot_diff.h"

namespace rollfs {

struct DeltaQuery {
  RecordNumber root = 0;     // A directory of both snapshots.
  bool is_reversed = false;  // The base is the new snapshot, and the target is the old one.
  std::set<RecordNumber> resent_files;  // Of the target. They count as new, although unchanged.
};

// Paths are relative to the root. They are those of the target, except in `detached_paths`.
struct SnapshotDelta {
  using Ranges = std::vector<std::pair<uint64_t, uint64_t>>;  // Sorted, as begin and end in bytes.
  using MoveIndexes = std::map<std::string, std::optional<size_t>>;  // Pairs the ends of renames.

  struct FileChange {
    bool is_resized = false;
    Ranges ranges;  // Where the extents differ, holes included. They can exceed the size.
  };

  // Anything but a directory.
  struct File {
    std::string path;
    bool is_new = false;
    std::optional<FileChange> change;  // Otherwise even the attributes are unchanged, or it is new.
    std::vector<std::string> new_links;
  };

  std::string root_path;       // In the target snapshot, relative to the root of the volume.
  MoveIndexes detached_paths;  // One without an index is removed, with all that remains below it.
  MoveIndexes attached_paths;  // One without an index is a new directory.
  std::vector<File> files;
  std::set<std::string> changed_directories;  // Includes the root, unless nothing has changed.

  [[nodiscard]] bool is_empty() const { return changed_directories.empty(); }
};

// The result is valid if both snapshots still exist afterward. Fails with ENOENT if one lacks the
// root. Memory grows with the number of changes in the whole volume.
Task<Result<SnapshotDelta>> compute_snapshot_delta(EventLoop& loop, BlockDevice& disk,
                                                   DiffQuery snapshots, DeltaQuery query);

}  // namespace rollfs
