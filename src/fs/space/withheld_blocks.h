// Tells which blocks must not be written, because a late write may land in them.
#pragma once

#include "format/quarantine.h"
#include "format/superblock.h"

namespace rollfs {

// Consecutive blocks, of which all or none are withheld.
struct WithholdingRun {
  uint64_t block_count = 0;
  bool is_withheld = false;
};

// Returns a run of between 1 and `max_count` blocks from `first`.
inline WithholdingRun find_withholding_run(const Quarantine& quarantine, BlockNumber first,
                                           uint64_t max_count) {
  const std::span<const WithheldRange> ranges =
      find_overlaps(quarantine.withheld_ranges, {first * kBlockSize, max_count * kBlockSize});
  if (ranges.empty()) {
    return {max_count, false};
  }
  if (const BlockNumber begin = ranges.front().offset / kBlockSize; first < begin) {
    return {begin - first, false};
  }
  return {std::min(max_count, divide_rounding_up(ranges.front().get_end(), kBlockSize) - first),
          true};
}

inline uint64_t count_withheld_blocks(const Quarantine& quarantine, BlockNumber first,
                                      uint64_t count) {
  uint64_t withheld_count = 0;
  for (const BlockNumber end = first + count; first < end;) {
    const WithholdingRun run = find_withholding_run(quarantine, first, end - first);
    withheld_count += run.is_withheld ? run.block_count : 0;
    first += run.block_count;
  }
  return withheld_count;
}

}  // namespace rollfs
