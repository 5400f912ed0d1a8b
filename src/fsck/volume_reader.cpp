#include "fsck/volume_reader.h"

#include <algorithm>

#include "base/copy_bytes.h"
#include "disk/zero_filling_read.h"
#include "format/system_files.h"

namespace rollfs {

void VolumeReader::add_updates(std::vector<SectorUpdate> updates) {
  for (SectorUpdate& update : updates) {
    Metadata& current = updates_[update.offset];
    if (update.metadata.version > current.version) {
      current = std::move(update.metadata);
    }
  }
}

Task<Result<Metadata>> VolumeReader::read_sector(uint64_t offset) const {
  const Buffer buffer = CO_TRY(co_await read_or_zero_fill(disk_, offset, superblock_.sector_size));
  co_return decode(buffer.get_span(), offset);
}

Task<Result<Metadata>> VolumeReader::read_record(RecordNumber number) const {
  if (number != kSystemRecord && !superblock_.is_valid_record(number)) {
    return make_error(kErrorCorrupt, "record {} does not exist", number);
  }
  return read_sector(superblock_.get_record_offset(number));
}

Buffer VolumeReader::restore_blocks(BlockNumber first_block, Buffer data) const {
  const uint64_t offset = first_block * kBlockSize;
  const auto begin = block_restorations_.lower_bound(offset);
  const auto end = block_restorations_.lower_bound(offset + data.size());
  if (begin != end) {
    data = Buffer::copy_from(data.get_span());
  }
  for (auto part = begin; part != end; ++part) {
    copy_bytes(part->second.get_span(),
               data.get_mutable_span().subspan(part->first - offset).begin());
  }
  return data;
}

Task<Result<Metadata>> VolumeReader::read_block(BlockPointer pointer) const {
  const Buffer buffer = restore_blocks(
      pointer.block,
      CO_TRY(co_await read_or_zero_fill(disk_, pointer.block * kBlockSize, kBlockSize)));
  Metadata metadata = CO_TRY(decode(buffer.get_span(), pointer.block * kBlockSize));
  CO_TRY(verify_block(buffer.get_span(), pointer, superblock_));
  co_return metadata;
}

Task<Result<std::vector<Result<Metadata>>>> VolumeReader::read_sectors(uint64_t offset,
                                                                       size_t count) const {
  const size_t sector_size = superblock_.sector_size;
  std::vector<Result<Metadata>> sectors;
  sectors.reserve(count);
  while (sectors.size() < count) {
    const uint64_t start = offset + (sectors.size() * sector_size);
    const size_t size =
        std::min((count - sectors.size()) * sector_size, BlockDevice::kMaxTransferSize);
    const Buffer buffer = CO_TRY(co_await read_or_zero_fill(disk_, start, size));
    for (size_t position = 0; position < size; position += sector_size) {
      sectors.push_back(decode(buffer.get_span().subspan(position, sector_size), start + position));
    }
  }
  co_return sectors;
}

Task<Result<uint64_t>> VolumeReader::find_written_end(uint64_t offset, uint64_t count) const {
  const uint64_t sector_size = superblock_.sector_size;
  while (count > 0) {
    const uint64_t first = count - std::min(count, BlockDevice::kMaxTransferSize / sector_size);
    const Buffer buffer = CO_TRY(co_await read_or_zero_fill(disk_, offset + (first * sector_size),
                                                            (count - first) * sector_size));
    for (; count > first; --count) {
      const Result<Metadata> sector =
          decode_metadata(buffer.get_span().subspan((count - 1 - first) * sector_size, sector_size),
                          superblock_.volume_id, offset + ((count - 1) * sector_size));
      if (sector || sector.error().code != ENODATA) {
        co_return count;
      }
    }
  }
  co_return 0;
}

Result<Metadata> VolumeReader::decode(ByteSpan bytes, uint64_t offset) const {
  Result<Metadata> metadata = decode_metadata(bytes, superblock_.volume_id, offset);
  if (const auto update = updates_.find(offset);
      update != updates_.end() && (!metadata || update->second.version >= metadata->version)) {
    return update->second;
  }
  if (!metadata) {
    metadata.error().code = kErrorCorrupt;
  }
  return metadata;
}

}  // namespace rollfs
