// The ring of a log of format 2. It is mirrored, and each of its sectors checks itself. Sector
// writes are atomic, so a torn entry leaves only valid sectors, and an invalid one is damaged.
#pragma once

#include "format/log_entry.h"

namespace rollfs {

// The log consists of a header block, two copies of the ring, and a second header block.
inline constexpr size_t kLogCopyCount = 2;

inline uint64_t get_log_header_offset(const Superblock& superblock, SlotIndex slot,
                                      size_t copy_index) {
  return superblock.get_log_offset(slot) + (copy_index * (superblock.log_size - kBlockSize));
}

// Returns the size of one copy.
inline uint64_t get_mirrored_ring_size(const Superblock& superblock) {
  return ((superblock.log_size / kBlockSize / kLogCopyCount) - 1) * kBlockSize;
}

inline uint64_t get_mirrored_ring_offset(const Superblock& superblock, SlotIndex slot,
                                         size_t copy_index) {
  return get_log_ring_offset(superblock, slot) + (copy_index * get_mirrored_ring_size(superblock));
}

struct LogSector {
  uint64_t log_id = LogHeader::kClosed;
  uint64_t position = 0;
  uint64_t entry_position = 0;  // Of the first sector of its entry.
  uint64_t tail_position = 0;   // When the entry was sealed.
  ByteSpan payload;
};

// Returns the size in the ring of an entry with `entry_size` bytes.
uint64_t get_framed_size(size_t entry_size, const Superblock& superblock);
// Splits `entry` into the sectors from `position` on of the log that has `header`.
Bytes encode_log_sectors(ByteSpan entry, uint64_t position, const LogHeader& header,
                         const Superblock& superblock, SlotIndex slot);
// Returns one copy of a ring whose sectors are valid and belong to no log.
Bytes encode_empty_ring(const Superblock& superblock, SlotIndex slot);
// Returns nothing unless `sector` is intact and belongs at byte `ring_offset` of a ring of `slot`.
std::optional<LogSector> decode_log_sector(ByteSpan sector, uint64_t ring_offset,
                                           const Superblock& superblock, SlotIndex slot);

}  // namespace rollfs
