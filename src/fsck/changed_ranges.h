// Compares the data of a file in two snapshots by its extents alone.
#pragma once

#include "format/inode.h"
#include "fsck/check_context.h"

namespace rollfs {

struct ChangedRanges {
  std::vector<std::pair<uint64_t, uint64_t>> ranges;  // Sorted, as begin and end in bytes.
  bool has_shared_data = false;
};

// Returns the blocks within the size of `target` whose mapping differs in `base`. An unwritten
// extent counts as a hole. No block is reused or overwritten while a snapshot has it, so equal
// mappings mean equal data. Fails with kErrorCorrupt if an extent node is damaged.
Task<Result<ChangedRanges>> find_changed_ranges(const CheckContext& context, InodeRecord base,
                                                InodeRecord target);

}  // namespace rollfs
