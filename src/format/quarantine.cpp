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

}  // namespace rollfs
