#include "format/log_entry.h"

#include <algorithm>

#include "base/checksum.h"
#include "base/copy_bytes.h"

namespace rollfs {
namespace {

struct DiskLogHeader {
  Le64 log_id;
  Le64 tail_position;
  Le64 tail_sequence;
};
static_assert(sizeof(DiskLogHeader) == 24);

// Follows in format 2. The replays follow it, then the slot header.
struct DiskLogHeaderExtension {
  Le64 generation;
  uint8_t is_ring_initialized;
  uint8_t replay_count;
};
static_assert(sizeof(DiskLogHeaderExtension) == 10);

struct DiskReplayedLog {
  Le64 log_id;
  Le64 last_sequence;
};

constexpr size_t kMaxSlotHeaderSize = 128;

// The updates follow, then the block checksums, and optionally a DiskEntryExtension.
struct DiskEntryHeader {
  Le32 checksum;  // Of the rest of the entry, without the padding.
  Le32 size;      // Without the padding.
  Le64 volume_id;
  Le64 log_id;
  Le64 sequence;
  Le64 durable_sequence;
  Le16 protocol_major;
  Le16 protocol_minor;
  Le32 update_count;
  Le32 block_checksum_count;
};
static_assert(sizeof(DiskEntryHeader) == 52);

// The payload follows.
struct DiskUpdate {
  Le64 offset;
  Le64 version;
  Le16 type;
  Le16 payload_size;
};
static_assert(sizeof(DiskUpdate) == 20);

struct DiskBlockChecksum {
  Le64 first_block;
  Le32 block_count;
  Le32 checksum;
};
static_assert(sizeof(DiskBlockChecksum) == 16);

// The retained sectors follow, then the hashed ranges, their parity if there are any, and embedded
// blocks up to the end of the entry.
struct DiskEntryExtension {
  Le16 retained_sector_count;
  Le16 hashed_range_count;
};

// The hashes follow.
struct DiskHashedBlocks {
  Le64 first_block;
  Le16 block_count;
};
static_assert(sizeof(DiskHashedBlocks) == 10);

// The data follows.
struct DiskEmbeddedBlocks {
  Le64 first_block;
  Le16 block_count;
};
static_assert(sizeof(DiskEmbeddedBlocks) == 10);

bool is_valid_update(const DiskUpdate& update, const Superblock& superblock) {
  return update.offset % superblock.sector_size == 0 &&
         update.offset >= superblock.get_slot_header_offset(0) &&
         update.offset < superblock.get_group_offset(superblock.group_count) &&
         update.payload_size <= superblock.get_payload_capacity();
}

void append_updates(Bytes& output, const std::vector<SectorUpdate>& updates) {
  for (const auto& [offset, metadata] : updates) {
    append_packed(output, DiskUpdate{offset, metadata.version, static_cast<uint16_t>(metadata.type),
                                     static_cast<uint16_t>(metadata.payload.size())});
    append_bytes(output, metadata.payload);
  }
}

bool read_updates(ByteReader& reader, size_t count, const Superblock& superblock,
                  std::vector<SectorUpdate>& updates) {
  while (updates.size() < count) {
    const auto update = reader.read<DiskUpdate>();
    const ByteSpan payload = reader.read_bytes(update.payload_size);
    if (!is_valid_update(update, superblock)) {
      return false;
    }
    updates.push_back({update.offset,
                       {static_cast<MetadataType>(update.type.value()), update.version,
                        Bytes(payload.begin(), payload.end())}});
  }
  return true;
}

void append_entry_extension(Bytes& output, const LogEntry& entry) {
  append_packed(output, DiskEntryExtension{static_cast<uint16_t>(entry.retained_sectors.size()),
                                           static_cast<uint16_t>(entry.hashed_blocks.size())});
  append_updates(output, entry.retained_sectors);
  for (const auto& [first_block, hashes] : entry.hashed_blocks) {
    append_packed(output, DiskHashedBlocks{first_block, static_cast<uint16_t>(hashes.size())});
    for (const uint64_t hash : hashes) {
      append_packed(output, Le64(hash));
    }
  }
  append_bytes(output, entry.parity);
  for (const auto& [first_block, data] : entry.embedded_blocks) {
    append_packed(output,
                  DiskEmbeddedBlocks{first_block, static_cast<uint16_t>(data.size() / kBlockSize)});
    append_bytes(output, data);
  }
}

bool read_entry_extension(ByteReader& reader, const Superblock& superblock, LogEntry& entry) {
  const auto extension = reader.read<DiskEntryExtension>();
  if (!read_updates(reader, extension.retained_sector_count, superblock, entry.retained_sectors)) {
    return false;
  }
  for (size_t block_count = 0; entry.hashed_blocks.size() < extension.hashed_range_count;) {
    const auto range = reader.read<DiskHashedBlocks>();
    block_count += range.block_count;
    if (block_count > kMaxHashedBlockCount ||
        !superblock.is_valid_block_range(range.first_block, range.block_count)) {
      return false;
    }
    entry.hashed_blocks.push_back({range.first_block, std::vector<uint64_t>(range.block_count)});
    for (uint64_t& hash : entry.hashed_blocks.back().hashes) {
      hash = reader.read<Le64>();
    }
  }
  if (!entry.hashed_blocks.empty()) {
    append_bytes(entry.parity, reader.read_bytes(superblock.sector_size));
  }
  while (!reader.is_complete()) {
    const auto range = reader.read<DiskEmbeddedBlocks>();
    const ByteSpan data = reader.read_bytes(range.block_count * kBlockSize);
    if (data.empty() || !superblock.is_valid_block_range(range.first_block, range.block_count)) {
      return false;
    }
    entry.embedded_blocks.push_back({range.first_block, Bytes(data.begin(), data.end())});
  }
  return true;
}

bool read_header_extension(ByteReader& reader, LogHeader& header) {
  const auto extension = reader.read<DiskLogHeaderExtension>();
  header.generation = extension.generation;
  header.is_ring_initialized = extension.is_ring_initialized != 0;
  while (header.replays.size() < extension.replay_count) {
    const auto replay = reader.read<DiskReplayedLog>();
    header.replays.push_back({replay.log_id, replay.last_sequence});
  }
  append_bytes(header.slot_header, reader.get_remaining());
  return header.generation > 0 && header.generation <= INT64_MAX &&
         extension.is_ring_initialized <= 1 &&
         header.replays.size() <= LogHeader::kMaxReplayCount &&
         header.slot_header.size() <= kMaxSlotHeaderSize;
}

Result<LogEntry> decode_entry_body(const DiskEntryHeader& header, ByteSpan body,
                                   const Superblock& superblock) {
  LogEntry entry{.log_id = header.log_id,
                 .sequence = header.sequence,
                 .durable_sequence = header.durable_sequence,
                 .protocol_version = {header.protocol_major, header.protocol_minor}};
  ByteReader reader(body);
  bool is_valid = entry.durable_sequence < entry.sequence &&
                  read_updates(reader, header.update_count, superblock, entry.updates);
  while (is_valid && entry.blocks.size() < header.block_checksum_count) {
    const auto blocks = reader.read<DiskBlockChecksum>();
    is_valid = superblock.is_valid_block_range(blocks.first_block, blocks.block_count);
    entry.blocks.push_back({blocks.first_block, blocks.block_count, blocks.checksum});
  }
  if (is_valid && !reader.is_complete()) {
    is_valid = read_entry_extension(reader, superblock, entry);
  }
  if (!is_valid || !reader.is_complete()) {
    return make_error(kErrorCorrupt, "log entry {} is malformed", entry.sequence);
  }
  return entry;
}

}  // namespace

Bytes encode_log_header(const LogHeader& header) {
  DiskLogHeader encoded{header.log_id, header.tail_position, header.tail_sequence};
  // Every release ignores the tail of a closed log, if its position is aligned.
  if (!header.has_format_2() && header.log_id == LogHeader::kClosed && !header.replays.empty() &&
      header.replays.back().log_id % kBlockSize == 0) {
    encoded.tail_position = header.replays.back().log_id;
    encoded.tail_sequence = header.replays.back().last_sequence + 1;
  }
  Bytes payload;
  append_packed(payload, encoded);
  if (header.has_format_2()) {
    append_packed(payload, DiskLogHeaderExtension{header.generation,
                                                  static_cast<uint8_t>(header.is_ring_initialized),
                                                  static_cast<uint8_t>(header.replays.size())});
    for (const ReplayedLog& replay : header.replays) {
      append_packed(payload, DiskReplayedLog{replay.log_id, replay.last_sequence});
    }
    append_bytes(payload, header.slot_header);
  }
  return payload;
}

Result<LogHeader> decode_log_header(const Metadata& metadata, const Superblock& superblock) {
  TRY(check_type(metadata, MetadataType::kLogHeader));
  ByteReader reader(metadata.payload);
  const auto encoded = reader.read<DiskLogHeader>();
  LogHeader header{encoded.log_id, encoded.tail_position, encoded.tail_sequence};
  const bool is_valid = reader.is_complete() || read_header_extension(reader, header);
  if (!is_valid || reader.has_failed() || header.tail_position % superblock.sector_size != 0 ||
      header.tail_sequence == 0 || (header.has_format_2() && header.tail_position > INT64_MAX)) {
    return make_error(kErrorCorrupt,
                      "malformed log header: {} bytes, tail position {}, tail sequence {}",
                      metadata.payload.size(), header.tail_position, header.tail_sequence);
  }
  if (!header.has_format_2() && header.log_id == LogHeader::kClosed && header.tail_position != 0 &&
      header.tail_position % kBlockSize == 0) {
    return LogHeader{.replays = {{header.tail_position, header.tail_sequence - 1}}};
  }
  return header;
}

void add_to_parity(MutableByteSpan parity, ByteSpan data) {
  // One column stays in vector registers for all sectors of a block.
  using Column = uint64_t __attribute__((vector_size(128)));
  for (; !data.empty(); data = data.subspan(std::min(data.size(), kBlockSize))) {
    const size_t end = std::min(data.size(), kBlockSize);
    for (size_t column = 0; column < parity.size(); column += sizeof(Column)) {
      Column sum;
      std::memcpy(&sum, &parity[column], sizeof(sum));
      for (size_t offset = column; offset < end; offset += parity.size()) {
        Column value;
        std::memcpy(&value, &data[offset], sizeof(value));
        sum ^= value;
      }
      std::memcpy(&parity[column], &sum, sizeof(sum));
    }
  }
}

size_t get_encoded_update_size(const Metadata& metadata) {
  return sizeof(DiskUpdate) + metadata.payload.size();
}

size_t get_max_entry_size(const LogEntry& entry) {
  size_t size = sizeof(DiskEntryHeader) + (entry.blocks.size() * sizeof(DiskBlockChecksum)) +
                sizeof(DiskEntryExtension) + entry.parity.size();
  for (const auto* updates : {&entry.updates, &entry.retained_sectors}) {
    for (const SectorUpdate& update : *updates) {
      size += get_encoded_update_size(update.metadata);
    }
  }
  for (const HashedBlocks& blocks : entry.hashed_blocks) {
    size += sizeof(DiskHashedBlocks) + (blocks.hashes.size() * sizeof(Le64));
  }
  for (const EmbeddedBlocks& blocks : entry.embedded_blocks) {
    size += sizeof(DiskEmbeddedBlocks) + blocks.data.size();
  }
  return size;
}

Bytes encode_unpadded_log_entry(const LogEntry& entry, const Superblock& superblock) {
  Bytes bytes;
  bytes.reserve(round_up(get_max_entry_size(entry), superblock.sector_size));
  bytes.resize(sizeof(DiskEntryHeader));
  append_updates(bytes, entry.updates);
  for (const BlockChecksum& blocks : entry.blocks) {
    append_packed(bytes,
                  DiskBlockChecksum{blocks.first_block, blocks.block_count, blocks.checksum});
  }
  if (!entry.retained_sectors.empty() || !entry.hashed_blocks.empty() ||
      !entry.embedded_blocks.empty()) {
    append_entry_extension(bytes, entry);
  }
  DiskEntryHeader header{.size = static_cast<uint32_t>(bytes.size()),
                         .volume_id = superblock.volume_id,
                         .log_id = entry.log_id,
                         .sequence = entry.sequence,
                         .durable_sequence = entry.durable_sequence,
                         .protocol_major = entry.protocol_version.major,
                         .protocol_minor = entry.protocol_version.minor,
                         .update_count = static_cast<uint32_t>(entry.updates.size()),
                         .block_checksum_count = static_cast<uint32_t>(entry.blocks.size())};
  header.checksum = compute_checksum(ByteSpan(bytes).subspan(sizeof(header)),
                                     compute_checksum(as_bytes(header).subspan(sizeof(Le32))));
  copy_bytes(as_bytes(header), bytes.begin());
  return bytes;
}

Bytes encode_log_entry(const LogEntry& entry, const Superblock& superblock) {
  Bytes bytes = encode_unpadded_log_entry(entry, superblock);
  bytes.resize(round_up(bytes.size(), superblock.sector_size));
  return bytes;
}

uint64_t peek_log_id(ByteSpan bytes) { return ByteReader(bytes).read<DiskEntryHeader>().log_id; }

uint64_t peek_log_sequence(ByteSpan bytes) {
  return ByteReader(bytes).read<DiskEntryHeader>().sequence;
}

Result<std::optional<DecodedLogEntry>> decode_log_entry(ByteSpan bytes, uint64_t log_id,
                                                        const Superblock& superblock) {
  const auto header = ByteReader(bytes).read<DiskEntryHeader>();
  if (header.volume_id != superblock.volume_id || header.log_id != log_id ||
      header.size < sizeof(header) || header.size > bytes.size()) {
    return std::nullopt;
  }
  const ByteSpan encoded = bytes.first(header.size);
  if (header.checksum != compute_checksum(encoded.subspan(sizeof(Le32)))) {
    return std::nullopt;
  }
  LogEntry entry = TRY(decode_entry_body(header, encoded.subspan(sizeof(header)), superblock));
  return DecodedLogEntry{std::move(entry), round_up(encoded.size(), superblock.sector_size)};
}

}  // namespace rollfs
