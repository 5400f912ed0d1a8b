#include "format/quarantine.h"

namespace rollfs {

std::vector<DiskRange> merge_ranges(std::vector<DiskRange> ranges) {
  std::ranges::sort(ranges, {}, &DiskRange::offset);
  std::vector<DiskRange> merged;
  for (const DiskRange& range : ranges) {
    if (merged.empty() || merged.back().get_end() < range.offset) {
      merged.push_back(range);
    } else {
      merged.back().size = std::max(merged.back().size, range.get_end() - merged.back().offset);
    }
  }
  return merged;
}

std::vector<DiskRange> list_locations(const std::vector<Redirection>& redirections,
                                      DiskRange range) {
  std::vector<DiskRange> locations;
  uint64_t offset = range.offset;
  const auto add_part = [&](uint64_t location, uint64_t end) {
    if (offset < end) {
      locations.push_back({location, end - offset});
      offset = end;
    }
  };
  for (const Redirection& redirection : find_overlaps(redirections, range)) {
    add_part(offset, redirection.offset);
    add_part(redirection.location + (offset - redirection.offset),
             std::min(redirection.get_end(), range.get_end()));
  }
  add_part(offset, range.get_end());
  return locations;
}

}  // namespace rollfs
