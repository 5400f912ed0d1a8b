// The header and the entries of the redo log of a slot.
#pragma once

#include <optional>
#include <vector>

#include "format/sector.h"

namespace rollfs {

// The first block of a log holds its header. The rest is a ring, addressed by byte positions that
// only grow.
inline uint64_t get_log_ring_size(const Superblock& superblock) {
  return superblock.log_size - kBlockSize;
}

inline uint64_t get_log_ring_offset(const Superblock& superblock, SlotIndex slot) {
  return superblock.get_log_offset(slot) + kBlockSize;
}

struct LogHeader {
  static constexpr uint64_t kClosed = 0;  // The identifier of a log without entries.

  uint64_t log_id = kClosed;  // Random for each opening, so that older entries are invalid.
  uint64_t tail_position = 0;
  uint64_t tail_sequence = 1;  // Of the entry at `tail_position`. Earlier ones are written home.

  bool operator==(const LogHeader&) const = default;
};

Bytes encode_log_header(const LogHeader& header);
Result<LogHeader> decode_log_header(const Metadata& metadata, const Superblock& superblock);

// The new content of one metadata sector.
struct SectorUpdate {
  uint64_t offset = 0;
  Metadata metadata;

  bool operator==(const SectorUpdate&) const = default;
};

// A pool writes a record home as free, with this version, before its first use. Every logged
// version of a file or directory thereby shows replay that its home has been written.
inline constexpr uint64_t kInitialRecordVersion = 2;

// Newly allocated blocks that were written concurrently with the entry that refers to them. Only
// releases before 1.2.1 write such entries.
struct BlockChecksum {
  BlockNumber first_block = 0;
  uint32_t block_count = 0;
  uint32_t checksum = 0;

  bool operator==(const BlockChecksum&) const = default;
};

// One atomic transaction.
struct LogEntry {
  uint64_t log_id = 0;
  uint64_t sequence = 0;
  // The entries up to this one, and their blocks, were durable when this entry was written.
  uint64_t durable_sequence = 0;
  ProtocolVersion protocol_version;
  std::vector<SectorUpdate> updates;
  std::vector<BlockChecksum> blocks;

  bool operator==(const LogEntry&) const = default;
};

// Returns whole sectors.
Bytes encode_log_entry(const LogEntry& entry, const Superblock& superblock);

struct DecodedLogEntry {
  LogEntry entry;
  size_t encoded_size = 0;  // Whole sectors.
};

// These return the field that an entry at the start of `bytes` would have, and validate nothing.
uint64_t peek_log_id(ByteSpan bytes);
uint64_t peek_log_sequence(ByteSpan bytes);
// Returns nothing unless `bytes` starts with a completely written entry of the log `log_id`.
Result<std::optional<DecodedLogEntry>> decode_log_entry(ByteSpan bytes, uint64_t log_id,
                                                        const Superblock& superblock);

}  // namespace rollfs
