// Checks that no two uses of the spare space overlap.
#pragma once

#include "base/result.h"
#include "format/spare_space.h"

namespace rollfs {

// Neither end of a move may overlap that of another one, or the table of a slot that has been used.
inline Result<> check_quarantine(const View& view, const Superblock& superblock) {
  std::vector<DiskRange> ranges;
  ranges.reserve(view.used_slot_count);
  for (SlotIndex slot = 0; slot < view.used_slot_count; ++slot) {
    ranges.push_back(get_table_range(superblock, slot));
  }
  for (const Redirection& redirection : view.quarantine.redirections) {
    for (const uint64_t offset : {redirection.location, redirection.destination}) {
      if (offset != 0 && offset != redirection.offset) {
        ranges.push_back({offset, redirection.size});
      }
    }
  }
  std::ranges::sort(ranges, {}, &DiskRange::offset);
  const auto overlap = std::ranges::adjacent_find(
      ranges, [](DiskRange left, DiskRange right) { return left.get_end() > right.offset; });
  if (overlap != ranges.end()) {
    return make_error(kErrorCorrupt, "view {} has two uses for the spare space at offset {}",
                      view.epoch, std::next(overlap)->offset);
  }
  return {};
}

}  // namespace rollfs
