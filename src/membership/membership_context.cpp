#include "membership/membership_context.h"

#include "membership/quarantine/transition.h"

namespace rollfs {

void MembershipContext::update_late_write_tolerance() const {
  if (superblock.has_format_2) {
    disk.tolerate_late_writes();
  }
}

Task<> MembershipContext::quarantine_ranges(std::vector<DiskRange> ranges) const {
  auto [withheld_ranges, redirected_ranges] = classify_ranges(ranges, superblock);
  if (!withheld_ranges.empty() || !redirected_ranges.empty()) {
    co_await request_quarantine({.withheld_ranges = std::move(withheld_ranges),
                                 .redirected_ranges = std::move(redirected_ranges)});
  }
}

}  // namespace rollfs
