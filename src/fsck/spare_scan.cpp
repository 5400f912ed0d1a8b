#include "fsck/spare_scan.h"

#include <map>

#include "membership/quarantine/transition.h"
#include "wal/metadata_device.h"

namespace rollfs {
namespace {

// Log headers have no version.
bool is_newer(const Metadata& sector, const Metadata& other, const Superblock& superblock) {
  const auto get_order = [&](const Metadata& metadata) {
    const LogHeader header = decode_log_header(metadata, superblock).value_or(LogHeader{});
    return std::tuple(metadata.version, header.generation, header.tail_sequence);
  };
  return get_order(sector) > get_order(other);
}

// Returns the newest content of each sector, by the offset of its home.
Task<Result<std::map<uint64_t, Metadata>>> scan_spare_space(BlockDevice& disk,
                                                            const Superblock& superblock) {
  std::map<uint64_t, Metadata> sectors;
  for (const DiskRange& area : list_spare_areas(View{}, superblock)) {
    const Buffer content = CO_TRY(co_await read_or_zero_fill(disk, area.offset, area.size));
    for (size_t position = 0; position < area.size; position += superblock.sector_size) {
      const ByteSpan bytes = content.get_span().subspan(position, superblock.sector_size);
      const uint64_t offset = peek_home_offset(bytes);
      Result<Metadata> sector = decode_metadata(bytes, superblock.volume_id, offset);
      if (sector && offset != area.offset + position && offset < superblock.volume_size &&
          is_newer(*sector, sectors[offset], superblock)) {
        sectors[offset] = std::move(*sector);
      }
    }
  }
  co_return sectors;
}

}  // namespace

Task<Result<size_t>> restore_redirected_sectors(BlockDevice& disk, const Superblock& superblock) {
  const std::map<uint64_t, Metadata> sectors = CO_TRY(co_await scan_spare_space(disk, superblock));
  const MetadataDevice device(disk, superblock);
  size_t restored_count = 0;
  for (const auto& [offset, sector] : sectors) {
    const Result<Metadata> home = co_await device.read_sector(offset);
    if (home && is_newer(sector, *home, superblock)) {
      CO_TRY(co_await device.write_sector(offset, sector));
      ++restored_count;
    }
  }
  co_return restored_count;
}

}  // namespace rollfs
