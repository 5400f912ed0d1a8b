// The differences between two snapshots. Takes no lock, so the volume may be in use.
#pragma once

#include <map>
#include <set>

#include "disk/block_device.h"
#include "format/file_types.h"
#include "format/snapshot_set.h"
#include "runtime/event_loop.h"

namespace rollfs {

enum class BackupTool : uint8_t { kRsync, kRestic };

struct DiffQuery {
  Epoch old_snapshot = 0;
  Epoch new_snapshot = 0;  // Not below `old_snapshot`.
  // From DeadLists::list_changed_records(). Without it, all records are compared.
  std::optional<std::vector<RecordNumber>> changed_records;
  std::optional<BackupTool> backup_tool;  // Also walks the renamed directories.
};

enum class ChangeKind : uint8_t { kRemoved, kRenamed, kAdded, kModified };

// Paths are relative to the root, which is ".".
struct PathChange {
  std::string path;  // In the new snapshot, unless it is removed.
  ChangeKind kind = ChangeKind::kModified;
  uint32_t file_type = 0;  // The S_IFMT bits.
  std::string old_path;    // Only if it is renamed.

  auto operator<=>(const PathChange&) const = default;
};

// What turns a copy of the old snapshot into one of the new snapshot.
struct BackupPlan {
  // The new snapshot lacks them, but has their parent directories.
  std::set<std::string> removed_paths;
  // With their file types. Has every link of each file, and a directory without its entries.
  std::map<std::string, uint32_t> copied_paths;
  // The copied directories whose old path must be removed first. Their whole trees are copied.
  std::set<std::string> replaced_paths;
  // The other copied paths that have had another inode, which was no regular file. rsync
  // would keep an equal symbolic link or special file with its old hard links.
  std::set<std::string> replaced_special_paths;
  // Files and empty directories. With their ancestors, they include `copied_paths`.
  std::set<std::string> leaf_paths;
};

struct SnapshotDiff {
  std::vector<PathChange> changes;  // Sorted.
  BackupPlan backup;
  // Unreadable in the old snapshot. Each is listed as removed and, if it still exists, as added.
  std::set<std::string> damaged_paths;
  std::optional<Error> inconsistency;  // Why all records were compared despite `changed_records`.
};

// The result is valid if both snapshots still exist afterward.
Task<Result<SnapshotDiff>> compare_snapshots(EventLoop& loop, BlockDevice& disk, DiffQuery query);

}  // namespace rollfs
