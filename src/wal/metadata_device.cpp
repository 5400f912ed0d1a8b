#include "wal/metadata_device.h"

#include "disk/medium_error.h"
#include "disk/verified_write.h"
#include "runtime/combinators.h"

namespace rollfs {

Task<Result<std::vector<Metadata>>> MetadataDevice::read_sectors(uint64_t offset,
                                                                 size_t count) const {
  std::vector<Metadata> sectors;
  const size_t sector_size = superblock_.sector_size;
  while (sectors.size() < count) {
    const uint64_t start = offset + sectors.size() * sector_size;
    const size_t size =
        std::min((count - sectors.size()) * sector_size, BlockDevice::kMaxTransferSize);
    const Buffer buffer = CO_TRY(classify_medium_error(co_await disk_.read(start, size)));
    for (size_t position = 0; position < size; position += sector_size) {
      Metadata sector =
          CO_TRY(decode(buffer.get_span().subspan(position, sector_size), start + position));
      sectors.push_back(std::move(sector));
    }
  }
  co_return sectors;
}

Task<Result<Metadata>> MetadataDevice::read_sector(uint64_t offset) const {
  const Buffer buffer =
      CO_TRY(classify_medium_error(co_await disk_.read(offset, superblock_.sector_size)));
  co_return decode(buffer.get_span(), offset);
}

Task<Result<std::vector<Metadata>>> MetadataDevice::read_intact_sectors(uint64_t offset,
                                                                        size_t count) const {
  std::vector<Metadata> sectors;
  if (count == 0) {
    co_return sectors;
  }
  const size_t sector_size = superblock_.sector_size;
  const Buffer buffer = CO_TRY(co_await read_or_zero_fill(disk_, offset, count * sector_size));
  for (size_t position = 0; position < buffer.size(); position += sector_size) {
    sectors.push_back(decode(buffer.get_span().subspan(position, sector_size), offset + position)
                          .value_or(Metadata{}));
  }
  co_return sectors;
}

Task<Result<Metadata>> MetadataDevice::read_intact_sector(uint64_t offset) const {
  co_return CO_TRY(co_await read_intact_sectors(offset, 1)).front();
}

Task<Result<Metadata>> MetadataDevice::read_block(BlockNumber block) const {
  const Buffer buffer =
      CO_TRY(classify_medium_error(co_await disk_.read(block * kBlockSize, kBlockSize)));
  co_return decode(buffer.get_span(), block * kBlockSize);
}

Task<Result<>> MetadataDevice::write_sector(uint64_t offset, const Metadata& metadata) const {
  return write_adjacent_sectors(offset, {&metadata, 1});
}

Task<Result<>> MetadataDevice::write_adjacent_sectors(uint64_t offset,
                                                      std::span<const Metadata> sectors) const {
  return write_and_verify(disk_, offset, encode(offset, superblock_.sector_size, sectors));
}

Task<Result<>> MetadataDevice::write_sectors(EventLoop& loop,
                                             const std::vector<SectorUpdate>& sectors) const {
  std::vector<Task<Result<>>> writes;
  writes.reserve(sectors.size());
  for (const SectorUpdate& sector : sectors) {
    writes.push_back(write_sector(sector.offset, sector.metadata));
  }
  return run_all(loop, std::move(writes));
}

Buffer MetadataDevice::encode_block(BlockNumber block, const Metadata& metadata) const {
  return encode(block * kBlockSize, kBlockSize, {&metadata, 1});
}

Result<Metadata> MetadataDevice::decode(ByteSpan bytes, uint64_t offset) const {
  Result<Metadata> metadata = decode_metadata(bytes, superblock_.volume_id, offset);
  if (!metadata && metadata.error().code == ENODATA) {
    return Metadata{};
  }
  return metadata;
}

Buffer MetadataDevice::encode(uint64_t offset, size_t unit_size,
                              std::span<const Metadata> units) const {
  Buffer buffer = Buffer::allocate(units.size() * unit_size);
  for (size_t index = 0; index < units.size(); ++index) {
    encode_metadata(units[index], superblock_.volume_id, offset + (index * unit_size),
                    buffer.get_mutable_span().subspan(index * unit_size, unit_size));
  }
  return buffer;
}

}  // namespace rollfs
