#include "membership/quarantine/transition.h"

namespace rollfs {
namespace {

using std::chrono::seconds;

class SpareAllocator {
 public:
  SpareAllocator(const View& view, const Superblock& superblock)
      : free_ranges_(list_free_spare_ranges(view, superblock)) {}

  // Returns 0 if no free range has `size` bytes.
  uint64_t allocate(uint64_t size) {
    const auto range = std::ranges::find_if(
        free_ranges_, [size](const DiskRange& candidate) { return candidate.size >= size; });
    if (range == free_ranges_.end()) {
      return 0;
    }
    range->size -= size;
    return std::exchange(range->offset, range->offset + size);
  }

 private:
  std::vector<DiskRange> free_ranges_;
};

// `ranges` is sorted.
template <typename Predicate>
void join_neighbors(std::vector<WithheldRange>& ranges, Predicate should_join) {
  std::vector<WithheldRange> joined;
  for (const WithheldRange& range : ranges) {
    if (joined.empty() || !should_join(joined.back(), range)) {
      joined.push_back(range);
      continue;
    }
    WithheldRange& last = joined.back();
    last.size = std::max(last.size, range.get_end() - last.offset);
    last.start_time = std::max(last.start_time, range.start_time);
  }
  ranges = std::move(joined);
}

// Fills the smallest gaps, until `max_count` ranges remain.
void fill_gaps(std::vector<WithheldRange>& ranges, size_t max_count) {
  if (ranges.size() <= max_count) {
    return;
  }
  std::vector<uint64_t> gap_sizes;
  for (size_t index = 1; index < ranges.size(); ++index) {
    gap_sizes.push_back(ranges[index].offset - ranges[index - 1].get_end());
  }
  std::ranges::sort(gap_sizes);
  gap_sizes.resize(ranges.size() - max_count);
  const uint64_t max_gap_size = gap_sizes.back();
  auto largest_gap_count = std::ranges::count(gap_sizes, max_gap_size);
  join_neighbors(ranges, [&](const DiskRange& left, const DiskRange& right) {
    const uint64_t gap_size = right.offset - left.get_end();
    return gap_size < max_gap_size || (gap_size == max_gap_size && largest_gap_count-- > 0);
  });
}

// A valid range does not start at offset 0.
DiskRange get_withheld_superblock_range(uint64_t offset) {
  return {offset + (kSuperblockSize / 2), kSuperblockSize / 2};
}

// The records of one pool are close together, so this saves most entries of the view. Outside the
// groups, a gap could contain a superblock or spare space.
std::vector<DiskRange> join_close_ranges(std::span<const DiskRange> ranges,
                                         const Superblock& superblock) {
  const uint64_t max_gap_size = get_max_redirected_gap_size(superblock);
  std::vector<DiskRange> joined;
  for (const DiskRange& range : ranges) {
    if (!joined.empty() && joined.back().offset >= superblock.get_group_offset(0) &&
        range.offset - joined.back().get_end() <= max_gap_size) {
      joined.back().size = range.get_end() - joined.back().offset;
    } else {
      joined.push_back(range);
    }
  }
  return joined;
}

// Makes `offset` a boundary, if it is inside a redirection of over `min_size` that is not moving.
void split_redirection(std::vector<Redirection>& redirections, uint64_t offset, uint64_t min_size) {
  const auto head = std::ranges::upper_bound(redirections, offset, {}, &DiskRange::get_end);
  if (head == redirections.end() || head->offset >= offset || head->size <= min_size ||
      head->is_moving()) {
    return;
  }
  Redirection tail = *head;
  head->size = offset - head->offset;
  tail.offset = offset;
  tail.location += head->size;
  tail.size -= head->size;
  redirections.insert(std::next(head), tail);
}

}  // namespace

ClassifiedRanges classify_ranges(std::span<const DiskRange> ranges, const Superblock& superblock) {
  std::vector<DiskRange> withheld_ranges;
  std::vector<DiskRange> redirected_ranges;
  for (const DiskRange& range : ranges) {
    const bool is_log =
        range.size == superblock.log_size && range.offset < superblock.get_group_offset(0);
    // The superblocks are read before the view that would redirect them.
    const bool is_superblock = range.offset == 0 || range.offset == superblock.get_backup_offset();
    if (is_log || superblock.is_valid_block_range(range.offset / kBlockSize, 1)) {
      withheld_ranges.push_back(range);
    } else if (superblock.has_format_2 && is_superblock) {
      withheld_ranges.push_back(get_withheld_superblock_range(range.offset));
    } else if (superblock.has_format_2) {
      redirected_ranges.push_back(range);
    }
  }
  return {merge_ranges(std::move(withheld_ranges)), merge_ranges(std::move(redirected_ranges))};
}

Result<> check_superblock_change(const Quarantine& quarantine, const Superblock& superblock) {
  for (const uint64_t offset : {uint64_t{0}, superblock.get_backup_offset().value_or(0)}) {
    if (find_overlaps(quarantine.withheld_ranges, get_withheld_superblock_range(offset)).empty()) {
      return {};
    }
  }
  return make_error(EBUSY,
                    "late writes could revert both copies of the superblock; wait for up to an "
                    "hour, or see `rollfs node end-quarantine --help`");
}

void withhold_ranges(View& next, std::span<const DiskRange> ranges) {
  const size_t max_count = get_max_withheld_range_count(next);
  std::vector<WithheldRange>& withheld = next.quarantine.withheld_ranges;
  for (const DiskRange& range : ranges) {
    withheld.push_back({range, next.quarantine.time});
  }
  std::ranges::sort(withheld, {}, &DiskRange::offset);
  join_neighbors(withheld, [](const WithheldRange& left, const WithheldRange& right) {
    return left.get_end() > right.offset ||
           (left.get_end() == right.offset && left.start_time == right.start_time);
  });
  fill_gaps(withheld, max_count);
}

std::vector<DiskRange> start_redirections(View& next, const Superblock& superblock,
                                          std::span<const DiskRange> ranges) {
  const size_t max_count = get_max_redirection_count(next);
  std::vector<Redirection>& redirections = next.quarantine.redirections;
  SpareAllocator allocator(next, superblock);
  std::vector<Redirection> added;
  std::vector<DiskRange> remainder;
  const std::vector<DiskRange> joined_ranges = join_close_ranges(ranges, superblock);
  // Otherwise one sector would move a whole redirection again, far beyond the budget of its log.
  const uint64_t min_split_size = 2 * get_max_redirected_gap_size(superblock);
  for (const DiskRange& range : joined_ranges) {
    if (redirections.size() < max_count / 2) {
      split_redirection(redirections, range.offset, min_split_size);
      split_redirection(redirections, range.get_end(), min_split_size);
    }
  }
  for (const DiskRange& range : joined_ranges) {
    for (const Redirection& overlap : find_overlaps(redirections, range)) {
      Redirection& redirection = redirections[&overlap - redirections.data()];
      redirection.start_time = next.quarantine.time;
      if (!redirection.is_moving()) {
        redirection.destination = allocator.allocate(redirection.size);
      }
      if (!redirection.is_moving()) {
        remainder.push_back({redirection.offset, redirection.size});
      }
    }
    for (const DiskRange& gap : list_gaps(redirections, range)) {
      for (uint64_t offset = gap.offset; offset < gap.get_end(); offset += kMaxRedirectionSize) {
        const DiskRange part{offset, std::min(gap.get_end() - offset, kMaxRedirectionSize)};
        const uint64_t destination =
            redirections.size() + added.size() < max_count ? allocator.allocate(part.size) : 0;
        if (destination != 0) {
          added.push_back({part, next.quarantine.time, offset, destination});
        } else {
          remainder.push_back(part);
        }
      }
    }
  }
  redirections.insert(redirections.end(), added.begin(), added.end());
  std::ranges::sort(redirections, {}, &DiskRange::offset);
  return remainder;
}

void release_expired_entries(View& next) {
  const seconds release_time = next.quarantine.time - kQuarantineDuration;
  std::erase_if(next.quarantine.withheld_ranges,
                [&](const WithheldRange& range) { return range.start_time <= release_time; });
  for (Redirection& redirection : next.quarantine.redirections) {
    if (redirection.start_time <= release_time && !redirection.is_moving()) {
      redirection.destination = redirection.offset;
    }
  }
}

void finish_moves(View& next, const std::vector<DiskRange>& failed_ranges) {
  Quarantine& quarantine = next.quarantine;
  for (Redirection& redirection : quarantine.redirections) {
    if (!redirection.is_moving()) {
      continue;
    }
    WithheldRange abandoned{{std::exchange(redirection.destination, 0), redirection.size},
                            quarantine.time};
    if (!find_overlaps(failed_ranges, redirection).empty()) {
      redirection.start_time = quarantine.time;
    } else {
      std::swap(redirection.location, abandoned.offset);
    }
    if (abandoned.offset != redirection.offset) {
      quarantine.withheld_ranges.push_back(abandoned);
    }
  }
  std::erase_if(quarantine.redirections, [](const Redirection& redirection) {
    return redirection.location == redirection.offset;
  });
  withhold_ranges(next, {});
}

std::optional<SlotIndex> choose_slot(const View& view, const Superblock& superblock,
                                     std::span<const SlotIndex> free_slots) {
  const std::vector<DiskRange> unavailable_ranges = list_unavailable_ranges(view.quarantine);
  std::optional<std::pair<seconds, SlotIndex>> best;
  for (const SlotIndex slot : free_slots) {
    if (slot >= get_first_spare_slot(view, superblock)) {
      const bool is_spare =
          !find_overlaps(unavailable_ranges, get_table_range(superblock, slot)).empty();
      if (!best && !is_spare) {
        return slot;
      }
      break;
    }
    const std::span<const WithheldRange> withheld = find_overlaps(
        view.quarantine.withheld_ranges, {superblock.get_log_offset(slot), superblock.log_size});
    if (withheld.empty()) {
      return slot;
    }
    const std::pair candidate(withheld.front().start_time, slot);
    best = std::min(best.value_or(candidate), candidate);
  }
  return best ? std::optional(best->second) : std::nullopt;
}

}  // namespace rollfs
