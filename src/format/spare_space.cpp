#include "format/spare_space.h"

#include "format/view_codec.h"

namespace rollfs {
namespace {

constexpr uint64_t kSpareSizePerGapByte = 8192;
constexpr uint64_t kMaxRedirectedGapSize = 32 * kKiB;
// The shares of the two lists in the rest of the view record. New members need the remainder.
constexpr size_t kWithheldEighths = 1;
constexpr size_t kRedirectionEighths = 5;
// Even in a small cluster, one failure leaves most of the spare space to the next ones.
constexpr size_t kMinShareCount = 4;
// Covers the sectors of one operation.
constexpr size_t kMinRegionCount = 16;
// Covers the headers of a log.
constexpr size_t kOverheadRegionCount = 4;
constexpr size_t kMaxReservedShareCount = 64;

size_t get_max_entry_count(const View& view, size_t eighths) {
  const size_t used_size = get_max_view_record_size(view) - get_encoded_size(view.quarantine);
  const size_t free_size = kViewCopySize - std::min(used_size, kViewCopySize);
  return std::max<size_t>(free_size * eighths / 8 / kMaxQuarantineEntrySize, 1);
}

uint64_t sum_sizes(const std::vector<DiskRange>& ranges) {
  uint64_t size = 0;
  for (const DiskRange& range : ranges) {
    size += range.size;
  }
  return size;
}

}  // namespace

size_t get_max_withheld_range_count(const View& view) {
  return get_max_entry_count(view, kWithheldEighths);
}

size_t get_max_redirection_count(const View& view) {
  return get_max_entry_count(view, kRedirectionEighths);
}

SlotIndex get_first_spare_slot(const View& view, const Superblock& superblock) {
  return std::max<SlotIndex>(view.used_slot_count, superblock.slot_count / 4 * 3);
}

DiskRange get_table_range(const Superblock& superblock, SlotIndex slot) {
  return {superblock.get_slot_table_offset(slot), superblock.slot_table_size};
}

std::vector<DiskRange> list_spare_areas(const View& view, const Superblock& superblock) {
  std::vector<DiskRange> areas;
  for (uint64_t position = 0; position < superblock.spare_size; position += kMiB) {
    areas.push_back({superblock.get_spare_offset() + position, kMiB});
  }
  const uint64_t padding_offset = superblock.get_slot_header_offset(superblock.slot_count);
  if (const uint64_t end = superblock.get_backup_offset().value_or(0); padding_offset < end) {
    areas.push_back({padding_offset, end - padding_offset});
  }
  for (SlotIndex slot = superblock.slot_count; slot > get_first_spare_slot(view, superblock);) {
    areas.push_back(get_table_range(superblock, --slot));
  }
  return areas;
}

std::vector<DiskRange> list_unavailable_ranges(const Quarantine& quarantine) {
  std::vector<DiskRange> ranges(quarantine.withheld_ranges.begin(),
                                quarantine.withheld_ranges.end());
  for (const Redirection& redirection : quarantine.redirections) {
    ranges.push_back({redirection.location, redirection.size});
    if (redirection.is_moving()) {
      ranges.push_back({redirection.destination, redirection.size});
    }
  }
  return merge_ranges(std::move(ranges));
}

std::vector<DiskRange> list_free_spare_ranges(const View& view, const Superblock& superblock) {
  const std::vector<DiskRange> unavailable_ranges = list_unavailable_ranges(view.quarantine);
  std::vector<DiskRange> ranges;
  for (const DiskRange& area : list_spare_areas(view, superblock)) {
    std::ranges::copy(list_gaps(unavailable_ranges, area), std::back_inserter(ranges));
  }
  return ranges;
}

// A converted volume has no spare region, so its other spare areas count instead.
uint64_t get_max_redirected_gap_size(const Superblock& superblock) {
  const uint64_t spare_size = superblock.spare_size > 0
                                  ? superblock.spare_size
                                  : sum_sizes(list_spare_areas(View{}, superblock));
  return std::min(spare_size / kSpareSizePerGapByte, kMaxRedirectedGapSize);
}

namespace {

RedirectionBudget count_free_regions(const View& view, const Superblock& superblock) {
  const uint64_t region_size =
      std::max<uint64_t>(get_max_redirected_gap_size(superblock), superblock.sector_size);
  const size_t max_count = get_max_redirection_count(view);
  return {region_size,
          std::min(max_count - std::min(max_count, view.quarantine.redirections.size()),
                   sum_sizes(list_free_spare_ranges(view, superblock)) / region_size)};
}

}  // namespace

RedirectionBudget compute_redirection_budget(const View& view, const Superblock& superblock) {
  const auto [region_size, free_count] = count_free_regions(view, superblock);
  return {region_size,
          std::max(free_count / std::max(view.members.size(), kMinShareCount), kMinRegionCount)};
}

// Scales with the slot tables, which are most of the spare space of a converted volume.
uint64_t get_log_window_size(const Superblock& superblock) {
  return superblock.slot_table_size / 32 / kBlockSize * kBlockSize;
}

bool has_spare_reserve(const View& view, const Superblock& superblock) {
  if (!superblock.has_format_2 || view.quarantine.is_empty()) {
    return true;
  }
  const auto [region_size, free_count] = count_free_regions(view, superblock);
  const size_t node_count =
      std::min(view.members.size() + view.recoveries.size() + 1, kMaxReservedShareCount);
  const size_t reserved_count = (node_count * (kMinRegionCount + kOverheadRegionCount)) +
                                (2 * get_log_window_size(superblock) / region_size);
  View unquarantined_view = view;
  unquarantined_view.quarantine = {};
  const size_t total_count = count_free_regions(unquarantined_view, superblock).region_count;
  return free_count >= std::min(reserved_count, total_count / 2);
}

}  // namespace rollfs
