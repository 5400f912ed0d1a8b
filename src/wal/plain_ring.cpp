#include "wal/plain_ring.h"

#include <algorithm>

#include "base/copy_bytes.h"
#include "base/probe.h"
#include "wal/metadata_device.h"

namespace rollfs {
namespace {

// Returns the ring, rotated so that it starts at the tail.
Task<Result<Bytes>> read_ring(LogLocation log, LogHeader header) {
  const Superblock& superblock = log.superblock;
  const uint64_t ring_size = get_log_ring_size(superblock);
  const Buffer buffer = CO_TRY(
      co_await read_or_zero_fill(log.disk, get_log_ring_offset(superblock, log.slot), ring_size));
  const ByteSpan stored = buffer.get_span();
  Bytes ring;
  ring.reserve(ring_size);
  append_bytes(ring, stored.subspan(header.tail_position % ring_size));
  append_bytes(ring, stored.first(header.tail_position % ring_size));
  co_return ring;
}

struct ParsedEntries {
  std::vector<LogEntry> entries;
  size_t size = 0;  // In the ring.
};

// Returns the consecutive entries from the tail. Entries are written concurrently, so a complete
// one can follow a torn one; it was never acknowledged unless it vouches for the torn one.
Result<ParsedEntries> parse_entries(ByteSpan ring, const LogHeader& header,
                                    const Superblock& superblock) {
  std::vector<LogEntry> entries;
  size_t size = 0;
  bool has_gap = false;
  for (size_t position = 0; position < ring.size();) {
    std::optional<DecodedLogEntry> decoded =
        TRY(decode_log_entry(ring.subspan(position), header.log_id, superblock));
    position += decoded ? decoded->encoded_size : superblock.sector_size;
    const uint64_t next_sequence = header.tail_sequence + entries.size();
    if (decoded && !has_gap && decoded->entry.sequence == next_sequence) {
      entries.push_back(std::move(decoded->entry));
      size = position;
      continue;
    }
    has_gap = true;
    if (decoded && decoded->entry.durable_sequence >= next_sequence) {
      return make_error(kErrorCorrupt, "committed log entry {} has a bad checksum", next_sequence);
    }
    if (decoded && decoded->entry.sequence > next_sequence) {
      count_probe("wal.entry_after_gap");
    }
  }
  return ParsedEntries{std::move(entries), size};
}

// False if `bytes` is empty, or may start with entry `next_sequence` or a later one.
bool is_end_of_log(ByteSpan bytes, uint64_t log_id, uint64_t next_sequence) {
  return !bytes.empty() &&
         (peek_log_id(bytes) != log_id || peek_log_sequence(bytes) < next_sequence);
}

// Returns the size in the ring of the intact entry `sequence` at the start of `bytes`, or 0.
Result<size_t> measure_entry(ByteSpan bytes, uint64_t log_id, uint64_t sequence,
                             const Superblock& superblock) {
  const std::optional<DecodedLogEntry> decoded = TRY(decode_log_entry(bytes, log_id, superblock));
  return decoded && decoded->entry.sequence == sequence ? decoded->encoded_size : 0;
}

// Replaces the torn or damaged entries in the rotated `ring` by their copies. Returns the writes
// that do the same on the disk, for a release that ignores the copies and repeats the replay.
Result<std::vector<DiskWrite>> restore_entries(MutableByteSpan ring, const LogHeader& header,
                                               const LogLocation& log) {
  const Superblock& superblock = log.superblock;
  std::vector<DiskWrite> writes;
  const uint64_t distance = get_log_copy_distance(superblock);
  for (uint64_t position = 0, sequence = header.tail_sequence; position < distance; ++sequence) {
    size_t size = TRY(measure_entry(ring.subspan(position), header.log_id, sequence, superblock));
    if (size == 0) {
      const ByteSpan copy = ring.subspan(position + distance);
      size = TRY(measure_entry(copy, header.log_id, sequence, superblock));
      if (size == 0) {
        break;
      }
      const Buffer entry = Buffer::copy_from(copy.first(size));
      copy_bytes(entry.get_span(), ring.subspan(position).begin());
      add_plain_ring_writes(writes, log, header.tail_position + position, entry);
    }
    position += size;
  }
  return writes;
}

// Returns nothing if an entry is damaged, or if the entries or their copies continue.
Task<Result<std::optional<std::vector<LogEntry>>>> read_tail_window(LogLocation log,
                                                                    LogHeader header) {
  const Superblock& superblock = log.superblock;
  const auto read_part = [&](uint64_t distance, uint64_t max_size) {
    const uint64_t ring_size = get_log_ring_size(superblock);
    const uint64_t position = (header.tail_position + distance) % ring_size;
    return read_or_zero_fill(log.disk, get_log_ring_offset(superblock, log.slot) + position,
                             std::min(max_size, ring_size - position));
  };
  const Buffer window = CO_TRY(co_await read_part(0, kTailWindowSize));
  Result<ParsedEntries> parsed = parse_entries(window.get_span(), header, superblock);
  if (!parsed) {
    co_return std::nullopt;
  }
  const Buffer copy = CO_TRY(
      co_await read_part(parsed->size + get_log_copy_distance(superblock), superblock.sector_size));
  for (const ByteSpan next : {window.get_span().subspan(parsed->size), copy.get_span()}) {
    if (!is_end_of_log(next, header.log_id, header.tail_sequence + parsed->entries.size())) {
      co_return std::nullopt;
    }
  }
  co_return std::move(parsed->entries);
}

}  // namespace

Task<Result<RingContents>> read_plain_ring(LogLocation log, LogHeader header, LogScan scan) {
  if (scan == LogScan::kTailWindow) {
    if (auto entries = CO_TRY(co_await read_tail_window(log, header))) {
      co_return RingContents{.entries = std::move(*entries)};
    }
  }
  RingContents contents;
  Bytes ring = CO_TRY(co_await read_ring(log, header));
  contents.restorations = CO_TRY(restore_entries(ring, header, log));
  contents.entries = CO_TRY(parse_entries(ring, header, log.superblock)).entries;
  co_return contents;
}

Task<Result<std::vector<LogEntry>>> salvage_plain_ring(LogLocation log,
                                                       std::optional<uint64_t> log_id) {
  const Superblock& superblock = log.superblock;
  const Bytes ring = CO_TRY(co_await read_ring(log, {}));
  Bytes unrolled = ring;
  append_bytes(unrolled, ring);  // An entry can wrap around.
  std::vector<LogEntry> entries;
  // Each opening of a log starts at position 0, so the first entry has the latest `log_id`.
  for (size_t position = 0; position < ring.size(); position += superblock.sector_size) {
    const ByteSpan bytes = ByteSpan(unrolled).subspan(position);
    const auto decoded = decode_log_entry(bytes, log_id.value_or(peek_log_id(bytes)), superblock);
    if (std::optional<DecodedLogEntry> found = decoded.value_or(std::nullopt)) {
      log_id = found->entry.log_id;
      entries.push_back(std::move(found->entry));
    }
  }
  co_return entries;
}

}  // namespace rollfs
