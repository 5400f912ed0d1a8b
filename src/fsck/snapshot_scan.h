// Derives from the records alone what the snapshots have besides the live tree.
#pragma once

#include "fsck/check_context.h"

namespace rollfs {

// Each EpochRange but that of a Copy spans exactly the snapshots that reach its object.
struct SnapshotContents {
  struct Copy {
    RecordNumber origin = 0;
    RecordNumber number = 0;
    EpochRange epochs;
  };
  struct Blocks {
    RecordNumber origin = 0;
    UnitRange range;
    EpochRange epochs;
  };
  struct Loss {
    EpochRange epochs;
    std::string description;
  };

  std::vector<Copy> copies;  // Also those that no snapshot needs any more.
  // Outside the live tree. The range is empty for a record that only leads to its copies.
  std::map<RecordNumber, EpochRange> records;
  std::vector<Blocks> blocks;  // Outside the live tree. They can overlap.
  std::vector<Loss> losses;
};

// Returns the smallest range with both. An empty one adds nothing.
EpochRange join_epochs(EpochRange left, EpochRange right);
// Narrows `epochs` to its first and last snapshot. The result is empty if it has none.
EpochRange narrow_to_snapshots(EpochRange epochs, const SnapshotSet& snapshots);

// Requires the claims of the live tree, and none of snapshots. Sorts them. Reads each structure
// that several snapshots share once, and nothing that is unchanged since the oldest one.
Task<Result<SnapshotContents>> scan_snapshots(CheckContext& context);

}  // namespace rollfs
