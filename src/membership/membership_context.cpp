#include "membership/membership_context.h"

namespace rollfs {

void MembershipContext::update_late_write_tolerance() const {
  if (superblock.has_format_2) {
    disk.tolerate_late_writes();
  }
}

Task<> MembershipContext::quarantine_ranges(std::vector<DiskRange> ranges) const {
  std::vector<DiskRange> withheld_ranges;
  std::vector<DiskRange> redirected_ranges;
  for (const DiskRange& range : ranges) {
    const bool is_log =
        range.size == superblock.log_size && range.offset < superblock.get_group_offset(0);
    // The superblocks are read before the view that would redirect them.
    const bool is_superblock = range.offset == 0 || range.offset == superblock.get_backup_offset();
    if (is_log || superblock.is_valid_block_range(range.offset / kBlockSize, 1)) {
      withheld_ranges.push_back(range);
    } else if (superblock.has_format_2 && !is_superblock) {
      redirected_ranges.push_back(range);
    }
  }
  if (!withheld_ranges.empty() || !redirected_ranges.empty()) {
    co_await request_quarantine({.withheld_ranges = merge_ranges(std::move(withheld_ranges)),
                                 .redirected_ranges = merge_ranges(std::move(redirected_ranges))});
  }
}

}  // namespace rollfs
