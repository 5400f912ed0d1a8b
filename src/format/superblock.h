// The immutable description of a volume, and the disk addresses that follow from it.
#pragma once

#include <array>

#include "base/bytes.h"
#include "base/node_id.h"
#include "base/result.h"
#include "base/units.h"
#include "format/file_types.h"

namespace rollfs {

inline constexpr uint32_t kFormatVersion = 1;
inline constexpr uint64_t kBlockSize = 4 * kKiB;
// Read this many bytes at offset 0 for decode_superblock().
inline constexpr uint64_t kSuperblockSize = kBlockSize;
// The capacity of each of the two copies of the view record.
inline constexpr uint64_t kViewCopySize = 512 * kKiB;

// A disk offset divided by kBlockSize.
using BlockNumber = uint64_t;
using GroupIndex = uint32_t;
using VolumeId = uint64_t;

struct Superblock {
  VolumeId volume_id = 0;
  std::array<std::byte, 32> secret{};         // Authenticates peers.
  std::array<std::byte, 16> name_hash_key{};  // SipHash key of directory entries.
  uint64_t volume_size = 0;
  uint32_t sector_size = 0;
  SlotIndex slot_count = 0;
  uint64_t log_size = 0;         // Per slot, including the header block.
  uint64_t slot_table_size = 0;  // Per slot.
  uint32_t group_count = 0;
  uint64_t records_per_group = 0;
  uint64_t blocks_per_group = 0;  // Data blocks only.

  bool operator==(const Superblock&) const = default;

  // `copy_index` is 0 or 1.
  [[nodiscard]] uint64_t get_view_offset(size_t copy_index) const;
  // The heartbeat sectors are contiguous, and so are the slot headers.
  [[nodiscard]] uint64_t get_heartbeat_offset(SlotIndex slot) const;
  [[nodiscard]] uint64_t get_slot_header_offset(SlotIndex slot) const;
  [[nodiscard]] uint64_t get_log_offset(SlotIndex slot) const;
  [[nodiscard]] uint64_t get_slot_table_offset(SlotIndex slot) const;
  [[nodiscard]] uint64_t get_group_offset(GroupIndex group) const;
};

Bytes encode_superblock(const Superblock& superblock);
// The error distinguishes a foreign device (EMEDIUMTYPE), damage (kErrorCorrupt) and a newer
// format (EPROTONOSUPPORT).
Result<Superblock> decode_superblock(ByteSpan bytes);

}  // namespace rollfs
