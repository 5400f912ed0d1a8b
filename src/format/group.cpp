#include "format/group.h"

#include <algorithm>

#include "base/checksum.h"

namespace rollfs {
namespace {

struct DiskSummary {
  Le64 free_count;
  Le32 initialized_sector_count;
  Le32 first_free_sector;
};
using DiskGroupHeader = std::array<DiskSummary, 2>;
static_assert(sizeof(DiskGroupHeader) == 32);

// Follows the DiskGroupHeader in format 2.
struct DiskGroupExtension {
  Le64 change_count;
  Le32 flags;
  std::array<std::array<Le32, std::tuple_size_v<BitmapSums>>, 2> sums;
};
static_assert(sizeof(DiskGroupExtension) == 396);

constexpr uint32_t kFlagHasCopy = 1;

// 0 for clear bits, so that the initialization of a sector changes no sum.
uint32_t hash_bitmap(ByteSpan payload, uint64_t sector_index) {
  static constexpr std::array<std::byte, kBlockSize> kZeros{};
  const uint32_t checksum =
      compute_checksum(payload) ^ compute_checksum(ByteSpan(kZeros).first(payload.size()));
  return checksum * static_cast<uint32_t>((2 * sector_index) + 1);
}

}  // namespace

GroupHeader make_empty_group_header(const Superblock& superblock) {
  GroupHeader header;
  header.get_summary(UnitKind::kRecord).free_count = superblock.records_per_group;
  header.get_summary(UnitKind::kBlock).free_count = superblock.blocks_per_group;
  return header;
}

Bytes encode_group_header(const GroupHeader& header) {
  Bytes payload;
  for (const BitmapSummary& summary : header.bitmaps) {
    append_packed(payload, DiskSummary{summary.free_count, summary.initialized_sector_count,
                                       summary.first_free_sector});
  }
  if (header.has_format_2()) {
    DiskGroupExtension extension{header.change_count, header.has_copy ? kFlagHasCopy : 0};
    for (size_t index = 0; index < header.bitmaps.size(); ++index) {
      std::ranges::copy(header.bitmaps.at(index).sums, extension.sums.at(index).begin());
    }
    append_packed(payload, extension);
  }
  return payload;
}

Result<GroupHeader> decode_group_header(const Metadata& metadata, const Superblock& superblock) {
  TRY(check_type(metadata, MetadataType::kGroupHeader));
  ByteReader reader(metadata.payload);
  const auto encoded = reader.read<DiskGroupHeader>();
  const bool has_extension = !reader.is_complete();
  const auto extension = has_extension ? reader.read<DiskGroupExtension>() : DiskGroupExtension{};
  if (!reader.is_complete() || (has_extension && extension.change_count == 0)) {
    return make_error(kErrorCorrupt, "malformed group header of {} bytes", metadata.payload.size());
  }
  GroupHeader header{.change_count = extension.change_count,
                     .has_copy = (extension.flags & kFlagHasCopy) != 0};
  for (const UnitKind kind : {UnitKind::kRecord, UnitKind::kBlock}) {
    const DiskSummary& source = encoded.at(static_cast<size_t>(kind));
    BitmapSummary summary{source.free_count, source.initialized_sector_count,
                          source.first_free_sector};
    if (summary.free_count > superblock.get_units_per_group(kind) ||
        summary.initialized_sector_count > superblock.get_bitmap_sector_count(kind) ||
        summary.first_free_sector > summary.initialized_sector_count) {
      return make_error(kErrorCorrupt, "malformed group header: {} free units, {} bitmap sectors",
                        summary.free_count, summary.initialized_sector_count);
    }
    std::ranges::copy(extension.sums.at(static_cast<size_t>(kind)), summary.sums.begin());
    header.get_summary(kind) = summary;
  }
  return header;
}

uint64_t get_header_copy_offset(const Superblock& superblock, GroupIndex group) {
  return superblock.get_record_offset(superblock.get_first_unit(group + 1, UnitKind::kRecord) - 1);
}

Result<GroupHeader> choose_group_header(const Result<Metadata>& primary,
                                        const Result<Metadata>& copy,
                                        const Superblock& superblock) {
  const auto decode = [&](const Result<Metadata>& sector) -> Result<GroupHeader> {
    return sector ? decode_group_header(*sector, superblock) : Failure(sector.error());
  };
  const Result<GroupHeader> header = decode(primary);
  const Result<GroupHeader> copied = decode(copy);
  const bool prefers_copy =
      copied && copied->has_copy && (!header || copied->change_count > header->change_count);
  return prefers_copy ? copied : header;
}

uint64_t get_bitmap_region_size(const Superblock& superblock, UnitKind kind) {
  return divide_rounding_up(superblock.get_bitmap_sector_count(kind),
                            std::tuple_size_v<BitmapSums>);
}

void update_bitmap_sum(BitmapSums& sums, uint64_t region_size, uint64_t sector_index,
                       ByteSpan old_payload, ByteSpan new_payload) {
  sums.at(sector_index / region_size) +=
      hash_bitmap(new_payload, sector_index) - hash_bitmap(old_payload, sector_index);
}

BitmapSums compute_bitmap_sums(ByteSpan bitmap, UnitKind kind, const Superblock& superblock) {
  const size_t size = superblock.get_payload_capacity();
  BitmapSums sums{};
  for (size_t index = 0; index < bitmap.size() / size; ++index) {
    update_bitmap_sum(sums, get_bitmap_region_size(superblock, kind), index, {},
                      bitmap.subspan(index * size, size));
  }
  return sums;
}

Result<> check_bitmap(const Metadata& metadata, const Superblock& superblock) {
  TRY(check_type(metadata, MetadataType::kBitmap));
  if (metadata.payload.size() != superblock.get_payload_capacity()) {
    return make_error(kErrorCorrupt, "bitmap sector has {} bytes, expected {}",
                      metadata.payload.size(), superblock.get_payload_capacity());
  }
  return {};
}

}  // namespace rollfs
