#include "format/log_entry.h"

#include <algorithm>

#include "base/checksum.h"

namespace rollfs {
namespace {

struct DiskLogHeader {
  Le64 log_id;
  Le64 tail_position;
  Le64 tail_sequence;
};
static_assert(sizeof(DiskLogHeader) == 24);

// The updates follow, then the block checksums.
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

bool is_valid_update(const DiskUpdate& update, const Superblock& superblock) {
  return update.offset % superblock.sector_size == 0 &&
         update.offset >= superblock.get_slot_header_offset(0) &&
         update.offset < superblock.get_group_offset(superblock.group_count) &&
         update.payload_size <= superblock.get_payload_capacity();
}

Result<LogEntry> decode_entry_body(const DiskEntryHeader& header, ByteSpan body,
                                   const Superblock& superblock) {
  LogEntry entry{.log_id = header.log_id,
                 .sequence = header.sequence,
                 .durable_sequence = header.durable_sequence,
                 .protocol_version = {header.protocol_major, header.protocol_minor}};
  ByteReader reader(body);
  bool is_valid = entry.durable_sequence < entry.sequence;
  while (is_valid && entry.updates.size() < header.update_count) {
    const auto update = reader.read<DiskUpdate>();
    const ByteSpan payload = reader.read_bytes(update.payload_size);
    is_valid = is_valid_update(update, superblock);
    entry.updates.push_back({update.offset,
                             {static_cast<MetadataType>(update.type.value()), update.version,
                              Bytes(payload.begin(), payload.end())}});
  }
  while (is_valid && entry.blocks.size() < header.block_checksum_count) {
    const auto blocks = reader.read<DiskBlockChecksum>();
    is_valid = superblock.is_valid_block_range(blocks.first_block, blocks.block_count);
    entry.blocks.push_back({blocks.first_block, blocks.block_count, blocks.checksum});
  }
  if (!is_valid || !reader.is_complete()) {
    return make_error(kErrorCorrupt, "log entry {} is malformed", entry.sequence);
  }
  return entry;
}

}  // namespace

Bytes encode_log_header(const LogHeader& header) {
  Bytes payload;
  append_packed(payload, DiskLogHeader{header.log_id, header.tail_position, header.tail_sequence});
  return payload;
}

Result<LogHeader> decode_log_header(const Metadata& metadata, const Superblock& superblock) {
  const DiskLogHeader encoded =
      TRY(decode_payload<DiskLogHeader>(metadata, MetadataType::kLogHeader));
  if (encoded.tail_position % superblock.sector_size != 0 || encoded.tail_sequence == 0) {
    return make_error(kErrorCorrupt, "malformed log header: tail position {}, tail sequence {}",
                      encoded.tail_position.value(), encoded.tail_sequence.value());
  }
  return LogHeader{encoded.log_id, encoded.tail_position, encoded.tail_sequence};
}

Bytes encode_log_entry(const LogEntry& entry, const Superblock& superblock) {
  Bytes bytes;
  bytes.reserve((entry.updates.size() + 1) * superblock.sector_size);
  bytes.resize(sizeof(DiskEntryHeader));
  for (const auto& [offset, metadata] : entry.updates) {
    append_packed(bytes, DiskUpdate{offset, metadata.version, static_cast<uint16_t>(metadata.type),
                                    static_cast<uint16_t>(metadata.payload.size())});
    append_bytes(bytes, metadata.payload);
  }
  for (const BlockChecksum& blocks : entry.blocks) {
    append_packed(bytes,
                  DiskBlockChecksum{blocks.first_block, blocks.block_count, blocks.checksum});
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
  std::ranges::copy(as_bytes(header), bytes.begin());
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
