// Checks that no two uses of the spare space overlap, and that no late write can hit a live one.
#pragma once

#include "base/result.h"
#include "format/spare_space.h"
#include "tools/disk_server/image.h"

namespace rollfs {

// Neither end of a move may overlap that of another one, the table of a slot that has been used,
// or a withheld range.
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
  for (const DiskRange& range : ranges) {
    if (!find_overlaps(view.quarantine.withheld_ranges, range).empty()) {
      return make_error(kErrorCorrupt, "view {} uses withheld space at offset {}", view.epoch,
                        range.offset);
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

// Each write that the disk still holds must be to withheld space or to the home of a redirection.
// A withheld log includes its redirected parts, which the next member of the slot moves again.
// The superblocks, the views and the heartbeats have their own protection.
inline Result<> check_held_writes(const std::vector<ImageRange>& writes, const View& view,
                                  const Superblock& superblock) {
  std::vector<DiskRange> unused_ranges{{0, superblock.get_slot_header_offset(0)},
                                       {superblock.get_backup_offset().value_or(0), kBlockSize}};
  std::ranges::copy(view.quarantine.withheld_ranges, std::back_inserter(unused_ranges));
  std::ranges::copy_if(view.quarantine.redirections, std::back_inserter(unused_ranges),
                       [](const Redirection& range) { return range.location != range.offset; });
  for (SlotIndex slot = 0; slot < view.used_slot_count; ++slot) {
    const DiskRange log_range{superblock.get_log_offset(slot), superblock.log_size};
    if (view.find_member_in_slot(slot) == nullptr &&
        !find_overlaps(view.quarantine.withheld_ranges, log_range).empty()) {
      std::ranges::copy(list_locations(view.quarantine.redirections, log_range),
                        std::back_inserter(unused_ranges));
    }
  }
  unused_ranges = merge_ranges(std::move(unused_ranges));
  for (const ImageRange& write : writes) {
    if (!list_gaps(unused_ranges, {write.offset, write.size}).empty()) {
      return make_error(kErrorCorrupt, "view {} exposes a late write of {} bytes at offset {}",
                        view.epoch, write.size, write.offset);
    }
  }
  return {};
}

}  // namespace rollfs
