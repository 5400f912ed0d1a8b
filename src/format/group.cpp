#include "format/group.h"

namespace rollfs {
namespace {

struct DiskSummary {
  Le64 free_count;
  Le32 initialized_sector_count;
  Le32 first_free_sector;
};
using DiskGroupHeader = std::array<DiskSummary, 2>;
static_assert(sizeof(DiskGroupHeader) == 32);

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
  return payload;
}

Result<GroupHeader> decode_group_header(const Metadata& metadata, const Superblock& superblock) {
  const DiskGroupHeader encoded =
      TRY(decode_payload<DiskGroupHeader>(metadata, MetadataType::kGroupHeader));
  GroupHeader header;
  for (const UnitKind kind : {UnitKind::kRecord, UnitKind::kBlock}) {
    const DiskSummary& source = encoded.at(static_cast<size_t>(kind));
    const BitmapSummary summary{source.free_count, source.initialized_sector_count,
                                source.first_free_sector};
    if (summary.free_count > superblock.get_units_per_group(kind) ||
        summary.initialized_sector_count > superblock.get_bitmap_sector_count(kind) ||
        summary.first_free_sector > summary.initialized_sector_count) {
      return make_error(kErrorCorrupt, "malformed group header: {} free units, {} bitmap sectors",
                        summary.free_count, summary.initialized_sector_count);
    }
    header.get_summary(kind) = summary;
  }
  return header;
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
