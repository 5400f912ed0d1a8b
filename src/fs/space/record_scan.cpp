#include "fs/space/record_scan.h"

#include <algorithm>

#include "disk/zero_filling_read.h"
#include "format/group.h"

namespace rollfs {
namespace {

// `bitmap` has one bit for each record from `first` on.
Task<Result<>> scan_batch(const Volume& volume, RecordNumber first, ByteSpan bitmap,
                          const RecordVisitor& visit_record) {
  const Superblock& superblock = volume.superblock;
  uint64_t count = bitmap.size() * 8;
  while (count > 0 && !test_bit(bitmap, count - 1)) {
    --count;
  }
  if (count == 0) {
    co_return {};
  }
  const Buffer sectors = CO_TRY(co_await read_or_zero_fill(
      volume.disk, superblock.get_record_offset(first), count * superblock.sector_size));
  for (uint64_t index = 0; index < count; ++index) {
    const Result<Metadata> record = decode_metadata(
        sectors.get_span().subspan(index * superblock.sector_size, superblock.sector_size),
        superblock.volume_id, superblock.get_record_offset(first + index));
    if (record && test_bit(bitmap, index)) {
      CO_TRY(co_await visit_record(first + index, *record));
    }
  }
  co_return {};
}

}  // namespace

Task<Result<GroupHeader>> read_group_header(const Volume& volume, GroupIndex group) {
  const Superblock& superblock = volume.superblock;
  const MetadataDevice device = volume.get_device();
  const auto primary = co_await device.read_sector(superblock.get_group_offset(group));
  const auto copy = co_await device.read_sector(get_header_copy_offset(superblock, group));
  co_return choose_group_header(primary, copy, superblock);
}

Task<Result<>> scan_group_records(const Volume& volume, GroupIndex group,
                                  RecordVisitor visit_record) {
  const Superblock& superblock = volume.superblock;
  const MetadataDevice device = volume.get_device();
  GroupHeader header = CO_TRY(co_await read_group_header(volume, group));
  const size_t batch_size = kMiB / superblock.sector_size / 8;  // In bytes of the bitmap.
  RecordNumber first = superblock.get_first_unit(group, UnitKind::kRecord);
  for (uint64_t index = 0; index < header.get_summary(UnitKind::kRecord).initialized_sector_count;
       ++index) {
    const Metadata bitmap = CO_TRY(
        co_await device.read_sector(superblock.get_bitmap_offset(group, UnitKind::kRecord, index)));
    CO_TRY(check_bitmap(bitmap, superblock));
    for (ByteSpan remaining = bitmap.payload; !remaining.empty();) {
      const ByteSpan batch = remaining.first(std::min(remaining.size(), batch_size));
      CO_TRY(co_await scan_batch(volume, first, batch, visit_record));
      first += batch.size() * 8;
      remaining = remaining.subspan(batch.size());
    }
  }
  co_return {};
}

}  // namespace rollfs
