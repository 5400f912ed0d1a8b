// The changes of the quarantine from one view to the next. Performs no I/O.
#pragma once

#include "format/spare_space.h"

namespace rollfs {

// Each list is sorted and disjoint.
struct ClassifiedRanges {
  std::vector<DiskRange> withheld_ranges;
  std::vector<DiskRange> redirected_ranges;
};

// Decides how to protect each of `ranges` from a late write. Omits those that cannot be protected.
ClassifiedRanges classify_ranges(std::span<const DiskRange> ranges, const Superblock& superblock);

// Fails with EBUSY while both copies of the superblock are withheld. It may then be written only
// with unchanged content.
Result<> check_superblock_change(const Quarantine& quarantine, const Superblock& superblock);

// If the list becomes too long, it also withholds the smallest gaps between the ranges.
void withhold_ranges(View& next, std::span<const DiskRange> ranges);
// Starts to move the sorted, disjoint `ranges` to spare space. Returns the parts that do not fit.
std::vector<DiskRange> start_redirections(View& next, const Superblock& superblock,
                                          std::span<const DiskRange> ranges);

// Drops the withheld ranges that have expired, and starts to move such redirections home.
void release_expired_entries(View& next);

// Completes the moves, except those that overlap the sorted, disjoint `failed_ranges`, which it
// cancels. It withholds the spare space that either abandons, since a write to it may be pending.
void finish_moves(View& next, const std::vector<DiskRange>& failed_ranges);

// Returns the one of the ascending `free_slots` that a late write is least likely to hit. Returns
// nothing if all are in use as spare space.
std::optional<SlotIndex> choose_slot(const View& view, const Superblock& superblock,
                                     std::span<const SlotIndex> free_slots);

}  // namespace rollfs
