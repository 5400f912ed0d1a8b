// The header and the bitmaps of an allocation group.
#pragma once

#include "format/sector.h"

namespace rollfs {

// For each region of a bitmap, the sum of the hashes of its sectors. A sector that has lost a write
// has a valid checksum, and only this shows that it is stale.
using BitmapSums = std::array<uint32_t, 48>;

struct BitmapSummary {
  uint64_t free_count = 0;                // The number of clear bits.
  uint32_t initialized_sector_count = 0;  // Later sectors are unwritten and count as all clear.
  uint32_t first_free_sector = 0;         // No earlier sector has a clear bit.
  BitmapSums sums{};                      // Zeros in format 1.

  bool operator==(const BitmapSummary&) const = default;
};

struct GroupHeader {
  std::array<BitmapSummary, 2> bitmaps;
  uint64_t change_count = 0;  // Orders the header and its copy. 0 in format 1.
  // The last record of the group holds a copy. Its bit stays clear, and no pool may claim it.
  bool has_copy = false;

  [[nodiscard]] bool has_format_2() const { return change_count != 0; }
  [[nodiscard]] bool is_unused() const {
    return bitmaps[0].initialized_sector_count == 0 && bitmaps[1].initialized_sector_count == 0;
  }
  BitmapSummary& get_summary(UnitKind kind) { return bitmaps.at(static_cast<size_t>(kind)); }
  bool operator==(const GroupHeader&) const = default;
};

// An empty group that offers no space yet, because some member may not know that it exists.
inline constexpr GroupHeader kUnopenedGroupHeader{};

GroupHeader make_empty_group_header(const Superblock& superblock);

Bytes encode_group_header(const GroupHeader& header);
Result<GroupHeader> decode_group_header(const Metadata& metadata, const Superblock& superblock);

uint64_t get_header_copy_offset(const Superblock& superblock, GroupIndex group);
// Returns the newer of the intact ones. `copy` is the last record of the group, of any type.
Result<GroupHeader> choose_group_header(const Result<Metadata>& primary,
                                        const Result<Metadata>& copy, const Superblock& superblock);

// Returns how many consecutive sectors each sum covers.
uint64_t get_bitmap_region_size(const Superblock& superblock, UnitKind kind);
// Accounts for a change of one sector. An empty payload stands for clear bits.
void update_bitmap_sum(BitmapSums& sums, uint64_t region_size, uint64_t sector_index,
                       ByteSpan old_payload, ByteSpan new_payload);
// `bitmap` is the payloads of all initialized sectors.
BitmapSums compute_bitmap_sums(ByteSpan bitmap, UnitKind kind, const Superblock& superblock);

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
