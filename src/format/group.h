// The header and the bitmaps of an allocation group.
#pragma once

#include "format/sector.h"

namespace rollfs {

struct BitmapSummary {
  uint64_t free_count = 0;                // The number of clear bits.
  uint32_t initialized_sector_count = 0;  // Later sectors are unwritten and count as all clear.
  uint32_t first_free_sector = 0;         // No earlier sector has a clear bit.

  bool operator==(const BitmapSummary&) const = default;
};

struct GroupHeader {
  std::array<BitmapSummary, 2> bitmaps;

  BitmapSummary& get_summary(UnitKind kind) { return bitmaps.at(static_cast<size_t>(kind)); }
  bool operator==(const GroupHeader&) const = default;
};

// An empty group that offers no space yet, because some member may not know that it exists.
inline constexpr GroupHeader kUnopenedGroupHeader{};

GroupHeader make_empty_group_header(const Superblock& superblock);

Bytes encode_group_header(const GroupHeader& header);
Result<GroupHeader> decode_group_header(const Metadata& metadata, const Superblock& superblock);

// The payload of a kBitmap sector has the full payload capacity. A set bit is a unit that belongs
// to a file, a directory or a slot table, or is record 0. Bits past the last unit are clear.
Result<> check_bitmap(const Metadata& metadata, const Superblock& superblock);

inline bool test_bit(ByteSpan bitmap, size_t index) {
  return ((bitmap[index / 8] >> (index % 8)) & std::byte{1}) != std::byte{0};
}

inline void flip_bit(MutableByteSpan bitmap, size_t index) {
  bitmap[index / 8] ^= std::byte{1} << (index % 8);
}

}  // namespace rollfs
