// The header and the entries of the redo log of a slot.
#pragma once

#include <optional>
#include <vector>

#include "format/sector.h"

namespace rollfs {

// The first block of a log holds its header. In format 1 the rest is a ring, addressed by byte
// positions that only grow. See log_sector.h for format 2.
inline uint64_t get_log_ring_size(const Superblock& superblock) {
  return superblock.log_size - kBlockSize;
}

inline uint64_t get_log_ring_offset(const Superblock& superblock, SlotIndex slot) {
  return superblock.get_log_offset(slot) + kBlockSize;
}

// The outcome of a replay: the entries after `last_sequence` never take effect.
struct ReplayedLog {
  uint64_t log_id = 0;
  uint64_t last_sequence = 0;

  bool operator==(const ReplayedLog&) const = default;
};

struct LogHeader {
  static constexpr uint64_t kClosed = 0;  // The identifier of a log without entries.
  static constexpr size_t kMaxReplayCount = 16;

  uint64_t log_id = kClosed;  // New for each opening, so that older entries are invalid.
  uint64_t tail_position = 0;
  uint64_t tail_sequence = 1;  // Of the entry at `tail_position`. Earlier ones are written home.
  // The last replays of the slot, oldest first. Format 1 stores only the last one, in a closed
  // header, if its `log_id` is a multiple of kBlockSize.
  std::vector<ReplayedLog> replays;

  // Grows with each opening and closing. It is 0 in format 1, which lacks the fields from here on.
  uint64_t generation = 0;
  bool is_ring_initialized = false;  // Every sector of the ring has been written as a LogSector.
  Bytes slot_header;                 // A copy of its payload as of this generation, or empty.

  bool operator==(const LogHeader&) const = default;

  [[nodiscard]] bool has_format_2() const { return generation != 0; }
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

// The same in format 2, with the compute_block_hash() of each block.
struct HashedBlocks {
  BlockNumber first_block = 0;
  std::vector<uint64_t> hashes;

  bool operator==(const HashedBlocks&) const = default;
};

inline constexpr size_t kMaxHashedBlockCount = 1024;  // Of one entry.

// A copy of new blocks that are written concurrently with the entry.
struct EmbeddedBlocks {
  BlockNumber first_block = 0;
  Bytes data;  // Whole blocks.

  bool operator==(const EmbeddedBlocks&) const = default;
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

  // Only in format 2.
  std::vector<SectorUpdate> retained_sectors;  // Copies of sectors that this entry does not update.
  std::vector<HashedBlocks> hashed_blocks;
  Bytes parity;  // The XOR of all sectors of `hashed_blocks`, or empty without those.
  // Only in a compressed entry, since release 1.3.1 would reject the ring. See log_compression.h.
  std::vector<EmbeddedBlocks> embedded_blocks;

  bool operator==(const LogEntry&) const = default;
};

// XORs each sector of `data` into `parity`, whose size is that of a sector.
void add_to_parity(MutableByteSpan parity, ByteSpan data);

// Returns what an update or a retained sector adds to an entry.
size_t get_encoded_update_size(const Metadata& metadata);
// Returns an upper bound of the size of encode_unpadded_log_entry(`entry`).
size_t get_max_entry_size(const LogEntry& entry);
Bytes encode_unpadded_log_entry(const LogEntry& entry, const Superblock& superblock);
// Returns whole sectors, for a ring of format 1.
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
