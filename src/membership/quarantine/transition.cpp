#include "membership/quarantine/transition.h"

#include <map>
#include <numeric>

#include "format/view_codec.h"

namespace rollfs {
namespace {

using std::chrono::seconds;

constexpr size_t kMaxEntryCount = 4096;  // Of each list.
constexpr uint64_t kMaxSmallGapSize = kMiB;

// The two lists take at most half of the rest of the view record.
size_t get_max_entry_count(const View& view) {
  const size_t used_size = get_max_view_record_size(view) - get_encoded_size(view.quarantine);
  const size_t free_size = kViewCopySize - std::min(used_size, kViewCopySize);
  return std::clamp<size_t>(free_size / 4 / kMaxQuarantineEntrySize, 1, kMaxEntryCount);
}

// Members take the last quarter of the slots only when no other one is free.
SlotIndex get_first_spare_slot(const View& view, const Superblock& superblock) {
  return std::max<SlotIndex>(view.used_slot_count, superblock.slot_count / 4 * 3);
}

DiskRange get_table_range(const Superblock& superblock, SlotIndex slot) {
  return {superblock.get_slot_table_offset(slot), superblock.slot_table_size};
}

std::vector<DiskRange> list_unavailable_ranges(const Quarantine& quarantine) {
  std::vector<DiskRange> ranges(quarantine.withheld_ranges.begin(),
                                quarantine.withheld_ranges.end());
  for (const Redirection& redirection : quarantine.redirections) {
    ranges.push_back({redirection.location, redirection.size});
  }
  return merge_ranges(std::move(ranges));
}

class SpareAllocator {
 public:
  SpareAllocator(const View& view, const Superblock& superblock) {
    const std::vector<DiskRange> unavailable_ranges = list_unavailable_ranges(view.quarantine);
    for (const DiskRange& area : list_spare_areas(view, superblock)) {
      std::ranges::copy(list_gaps(unavailable_ranges, area), std::back_inserter(free_ranges_));
    }
  }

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

// Fills the smallest gaps of up to `max_gap_size`, until `max_count` ranges remain.
void fill_gaps(std::vector<WithheldRange>& ranges, size_t max_count, uint64_t max_gap_size) {
  if (ranges.size() <= max_count) {
    return;
  }
  std::vector<uint64_t> gap_sizes;
  for (size_t index = 1; index < ranges.size(); ++index) {
    gap_sizes.push_back(ranges[index].offset - ranges[index - 1].get_end());
  }
  std::ranges::sort(gap_sizes);
  max_gap_size = std::min(max_gap_size, gap_sizes[ranges.size() - max_count - 1]);
  join_neighbors(ranges, [&](const DiskRange& left, const DiskRange& right) {
    return right.offset - left.get_end() <= max_gap_size;
  });
}

using UsageByStartTime = std::map<seconds, uint64_t, std::greater<>>;

// Returns the start time up to which entries must go, to leave at most `max_usage`.
seconds find_excess_time(const UsageByStartTime& usages, uint64_t max_usage) {
  uint64_t total_usage = 0;
  for (const auto& [start_time, usage] : usages) {
    total_usage += usage;
    if (total_usage > max_usage) {
      return start_time;
    }
  }
  return seconds::min();
}

void start_moves_home(Quarantine& quarantine, seconds release_time) {
  for (Redirection& redirection : quarantine.redirections) {
    if (redirection.start_time <= release_time) {
      redirection.destination = redirection.offset;
    }
  }
}

// True if the next member needs a slot whose table is in use as spare space.
bool is_blocking_admission(const View& view, const Superblock& superblock) {
  const SlotIndex slot = get_first_spare_slot(view, superblock);
  return view.members.size() == slot && slot < superblock.slot_count &&
         !choose_slot(view, superblock, {&slot, 1});
}

}  // namespace

std::vector<DiskRange> list_spare_areas(const View& view, const Superblock& superblock) {
  std::vector<DiskRange> areas;
  const uint64_t padding_offset = superblock.get_slot_header_offset(superblock.slot_count);
  if (const uint64_t end = superblock.get_backup_offset().value_or(0); padding_offset < end) {
    areas.push_back({padding_offset, end - padding_offset});
  }
  for (SlotIndex slot = superblock.slot_count; slot > get_first_spare_slot(view, superblock);) {
    areas.push_back(get_table_range(superblock, --slot));
  }
  return areas;
}

void withhold_ranges(View& next, std::span<const DiskRange> ranges) {
  const size_t max_count = get_max_entry_count(next);
  std::vector<WithheldRange>& withheld = next.quarantine.withheld_ranges;
  for (const DiskRange& range : ranges) {
    withheld.push_back({range, next.quarantine.time});
  }
  std::ranges::sort(withheld, {}, &DiskRange::offset);
  join_neighbors(withheld, [](const WithheldRange& left, const WithheldRange& right) {
    return left.get_end() > right.offset ||
           (left.get_end() == right.offset && left.start_time == right.start_time);
  });
  // The pool of one node can have hundreds of fragments, which would soon force an early release.
  fill_gaps(withheld, divide_rounding_up(max_count, 4), kMaxSmallGapSize);
  fill_gaps(withheld, max_count, UINT64_MAX);
}

std::vector<DiskRange> start_redirections(View& next, const Superblock& superblock,
                                          std::span<const DiskRange> ranges) {
  const size_t max_count = get_max_entry_count(next);
  std::vector<Redirection>& redirections = next.quarantine.redirections;
  SpareAllocator allocator(next, superblock);
  std::vector<Redirection> added;
  std::vector<DiskRange> remainder;
  for (const DiskRange& range : ranges) {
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
  start_moves_home(next.quarantine, release_time);
}

bool release_excess_entries(View& next, const Superblock& superblock) {
  const Quarantine previous = next.quarantine;
  const std::vector<DiskRange> areas = merge_ranges(list_spare_areas(next, superblock));
  const auto is_spare = [&](const DiskRange& range) {
    return !find_overlaps(areas, range).empty();
  };
  UsageByStartTime withheld_counts;
  UsageByStartTime redirection_counts;
  UsageByStartTime spare_sizes;
  for (const WithheldRange& range : previous.withheld_ranges) {
    ++withheld_counts[range.start_time];
    spare_sizes[range.start_time] += is_spare(range) ? range.size : 0;
  }
  for (const Redirection& redirection : previous.redirections) {
    ++redirection_counts[redirection.start_time];
    spare_sizes[redirection.start_time] += redirection.size;
  }
  const uint64_t spare_size = std::transform_reduce(areas.begin(), areas.end(), uint64_t{0},
                                                    std::plus(), std::mem_fn(&DiskRange::size));
  const auto choose_release_time = [&](const UsageByStartTime& usages, uint64_t capacity) {
    // The times are rounded down.
    return std::min(find_excess_time(usages, capacity / 2),
                    previous.time - kMinQuarantineDuration - 1s);
  };
  const size_t max_count = get_max_entry_count(next);
  const seconds spare_time =
      choose_release_time(spare_sizes, is_blocking_admission(next, superblock) ? 0 : spare_size);
  const seconds withheld_time = choose_release_time(withheld_counts, max_count);
  std::erase_if(next.quarantine.withheld_ranges, [&](const WithheldRange& range) {
    return range.start_time <= withheld_time || (range.start_time <= spare_time && is_spare(range));
  });
  start_moves_home(next.quarantine,
                   std::max(spare_time, choose_release_time(redirection_counts, max_count)));
  return next.quarantine != previous;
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
      // The purpose of an early release is to free this space with the next one.
      if (redirection.start_time + kQuarantineDuration > quarantine.time) {
        abandoned.start_time = redirection.start_time;
      }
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
