// The part of a view that lists where a late write may land. See docs/late-writes.md.
#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "base/units.h"

namespace rollfs {

// A late write is harmless for this long.
inline constexpr std::chrono::seconds kQuarantineDuration = 1h;
inline constexpr uint64_t kMaxRedirectionSize = 64 * kKiB;

// In bytes, and aligned to sectors.
struct DiskRange {
  uint64_t offset = 0;
  uint64_t size = 0;

  bool operator==(const DiskRange&) const = default;

  [[nodiscard]] uint64_t get_end() const { return offset + size; }
  // Excludes the superblock, and an overflow of the end.
  [[nodiscard]] bool is_valid() const {
    return offset > 0 && size > 0 && (offset | size) % 512 == 0 && (offset | size) <= INT64_MAX;
  }
};

// No block, slot or spare space is allocated in this range.
struct WithheldRange : DiskRange {
  std::chrono::seconds start_time{};

  bool operator==(const WithheldRange&) const = default;
};

// The content of this range of metadata is at `location`.
struct Redirection : DiskRange {
  std::chrono::seconds start_time{};
  uint64_t location = 0;
  uint64_t destination = 0;  // If not 0, it is being copied there, and no member may access it.

  bool operator==(const Redirection&) const = default;

  [[nodiscard]] bool is_moving() const { return destination != 0; }
};

struct Quarantine {
  std::chrono::seconds time{};  // Advances only while the disk works for a coordinator.
  // Each is sorted and disjoint.
  std::vector<WithheldRange> withheld_ranges;
  std::vector<Redirection> redirections;
  bool is_exhausted =
      false;  // A replay or a repeated write waits, because it cannot be redirected.

  bool operator==(const Quarantine&) const = default;

  [[nodiscard]] bool is_empty() const { return withheld_ranges.empty() && redirections.empty(); }
};

// Returns those of the sorted, disjoint `ranges` that overlap `range`.
template <std::derived_from<DiskRange> Range>
std::span<const Range> find_overlaps(const std::vector<Range>& ranges, DiskRange range) {
  return {std::ranges::upper_bound(ranges, range.offset, {}, &DiskRange::get_end),
          std::ranges::lower_bound(ranges, range.get_end(), {}, &DiskRange::offset)};
}

// Returns the sorted union of `ranges`.
std::vector<DiskRange> merge_ranges(std::vector<DiskRange> ranges);

// Returns where the consecutive parts of `range` are stored.
std::vector<DiskRange> list_locations(const std::vector<Redirection>& redirections,
                                      DiskRange range);

// Returns the parts of `range` that none of the sorted, disjoint `ranges` covers.
template <std::derived_from<DiskRange> Range>
std::vector<DiskRange> list_gaps(const std::vector<Range>& ranges, DiskRange range) {
  std::vector<DiskRange> gaps;
  uint64_t offset = range.offset;
  for (const DiskRange& overlap : find_overlaps(ranges, range)) {
    if (offset < overlap.offset) {
      gaps.push_back({offset, overlap.offset - offset});
    }
    offset = overlap.get_end();
  }
  if (offset < range.get_end()) {
    gaps.push_back({offset, range.get_end() - offset});
  }
  return gaps;
}

}  // namespace rollfs
