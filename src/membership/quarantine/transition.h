// The changes of the quarantine from one view to the next. Performs no I/O.
#pragma once

#include "format/superblock.h"
#include "format/view.h"

namespace rollfs {

// If the list becomes too long, it also withholds the smallest gaps between the ranges.
void withhold_ranges(View& next, std::span<const DiskRange> ranges);
// Starts to move the sorted, disjoint `ranges` to spare space. Returns the parts that do not fit.
std::vector<DiskRange> start_redirections(View& next, const Superblock& superblock,
                                          std::span<const DiskRange> ranges);

// Returns the start time up to which entries are to be released: those that have expired and, if
// `may_shorten`, the oldest ones while over half of a capacity is in use.
std::chrono::seconds choose_release_time(const View& view, const Superblock& superblock,
                                         bool may_shorten);
// Drops the withheld ranges up to `release_time`, and starts to move such redirections home.
void start_release(View& next, std::chrono::seconds release_time);

// Completes the moves, except those that overlap the sorted, disjoint `failed_ranges`, which it
// cancels. It withholds the spare space that either abandons, since a write to it may be pending.
void finish_moves(View& next, const std::vector<DiskRange>& failed_ranges);

// Returns the one of the ascending `free_slots` that a late write is least likely to hit. Returns
// nothing if all are in use as spare space.
std::optional<SlotIndex> choose_slot(const View& view, const Superblock& superblock,
                                     std::span<const SlotIndex> free_slots);

}  // namespace rollfs
