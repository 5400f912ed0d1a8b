// How much a quarantine can hold: the entries of the view, and the spare space on the disk.
#pragma once

#include "format/superblock.h"
#include "format/view.h"

namespace rollfs {

size_t get_max_withheld_range_count(const View& view);
size_t get_max_redirection_count(const View& view);

// Members take the slots from this one on only when no other one is free.
SlotIndex get_first_spare_slot(const View& view, const Superblock& superblock);
DiskRange get_table_range(const Superblock& superblock, SlotIndex slot);
// Returns the spare region, the padding before the backup superblock, and the tables of slots that
// were never used, in the order of allocation. No area exceeds 4 MiB.
std::vector<DiskRange> list_spare_areas(const View& view, const Superblock& superblock);
// Returns the sorted union of the withheld ranges and of both ends of each move.
std::vector<DiskRange> list_unavailable_ranges(const Quarantine& quarantine);
// Returns the available parts of list_spare_areas(), in the same order.
std::vector<DiskRange> list_free_spare_ranges(const View& view, const Superblock& superblock);

// Sectors are redirected together with the gap between them, if that has at most this size.
uint64_t get_max_redirected_gap_size(const Superblock& superblock);

// The share of one member in what remains. The sectors in one aligned region take one redirection.
struct RedirectionBudget {
  uint64_t region_size = 1;
  size_t region_count = SIZE_MAX;
};

RedirectionBudget compute_redirection_budget(const View& view, const Superblock& superblock);

// In format 2, the writes of a ring that are in flight end within this size of the completed ones.
// The next mount in the slot of a failed node redirects up to two windows. The two nodes can run
// different releases, so another size needs a new disk format.
uint64_t get_log_window_size(const Superblock& superblock);

// True if the spare space that remains covers one more mount, and then the failure of all members,
// up to 64, with the smallest budget. The reserve is at most half of the spare space.
bool has_spare_reserve(const View& view, const Superblock& superblock);

}  // namespace rollfs
