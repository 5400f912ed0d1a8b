#include "fsck/bitmap.h"

#include <algorithm>
#include <bit>

namespace rollfs {

Task<Result<Bitmap>> Bitmap::read(const VolumeReader& reader, const Superblock& superblock,
                                  GroupIndex group, UnitKind kind, uint32_t sector_count) {
  auto sectors = CO_TRY(
      co_await reader.read_sectors(superblock.get_bitmap_offset(group, kind, 0), sector_count));
  Bitmap bitmap;
  for (Result<Metadata>& result : sectors) {
    const Metadata sector = CO_TRY(std::move(result));
    CO_TRY(check_bitmap(sector, superblock));
    append_bytes(bitmap.bytes_, sector.payload);
  }
  co_return bitmap;
}

uint64_t Bitmap::count_set_bits(uint64_t begin, uint64_t end) const {
  constexpr uint64_t kWordBitCount = 64;
  end = std::min(end, get_size());
  uint64_t count = 0;
  for (uint64_t index = begin; index < end;) {
    if (index % 8 == 0 && end - index >= kWordBitCount) {
      uint64_t word = 0;
      std::memcpy(&word, &bytes_[index / 8], sizeof(word));
      count += std::popcount(word);
      index += kWordBitCount;
    } else {
      count += is_set(index++) ? 1 : 0;
    }
  }
  return count;
}

uint64_t Bitmap::find_bit(uint64_t begin, uint64_t end, bool value) const {
  while (begin < end && is_set(begin) != value) {
    ++begin;
  }
  return begin;
}

}  // namespace rollfs
