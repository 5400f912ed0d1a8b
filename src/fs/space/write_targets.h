// Lists blocks outside the pool in the slot table while they are written or discarded, so that the
// replay after a failure withholds them.
#pragma once

#include "fs/inode/extent_tree.h"
#include "fs/space/slot_table.h"

namespace rollfs {

// Destroy it no earlier than in the step that stages the blocks.
class WriteTargets {
 public:
  WriteTargets(const Volume& volume, SlotTable& table) : volume_(volume), table_(table) {}
  WriteTargets(const WriteTargets&) = delete;
  WriteTargets& operator=(const WriteTargets&) = delete;
  ~WriteTargets();

  // Returns once `ranges` are durably listed.
  Task<Result<>> add_ranges(std::vector<BlockRange> ranges);
  // The same for the unwritten blocks that `extents` has in the file blocks [`begin`, `end`).
  Task<Result<>> add_unwritten_blocks(const ExtentTree& extents, uint64_t begin, uint64_t end);

 private:
  const Volume& volume_;
  SlotTable& table_;
  std::vector<TablePosition> positions_;
};

}  // namespace rollfs
