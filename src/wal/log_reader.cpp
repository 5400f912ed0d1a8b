#include "wal/log_reader.h"

#include <algorithm>
#include <map>
#include <set>

#include "base/checksum.h"
#include "base/log.h"
#include "base/probe.h"
#include "runtime/combinators.h"
#include "wal/metadata_device.h"

namespace rollfs {
namespace {

constexpr uint64_t kTailWindowSize = 64 * kKiB;

// The home version of each updated sector, by offset. A damaged sector has no version.
using HomeVersions = std::map<uint64_t, std::optional<uint64_t>>;

// Returns the ring, rotated so that it starts at the tail.
Task<Result<Bytes>> read_ring(BlockDevice& disk, const Superblock& superblock, SlotIndex slot,
                              LogHeader header) {
  const uint64_t ring_size = get_log_ring_size(superblock);
  const Buffer buffer =
      CO_TRY(co_await disk.read(get_log_ring_offset(superblock, slot), ring_size));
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

// Replaces the torn or damaged entries in the rotated `ring` by their copies, and returns those.
Result<std::vector<RingWrite>> restore_entries(MutableByteSpan ring, const LogHeader& header,
                                               const Superblock& superblock) {
  std::vector<RingWrite> restored_entries;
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
      std::ranges::copy(entry.get_span(), ring.subspan(position).begin());
      restored_entries.push_back({header.tail_position + position, entry});
    }
    position += size;
  }
  return restored_entries;
}

// Returns nothing if an entry is damaged, or if the entries or their copies continue.
Task<Result<std::optional<std::vector<LogEntry>>>> read_tail_window(BlockDevice& disk,
                                                                    const Superblock& superblock,
                                                                    SlotIndex slot,
                                                                    LogHeader header) {
  const auto read_part = [&](uint64_t distance, uint64_t max_size) {
    const uint64_t ring_size = get_log_ring_size(superblock);
    const uint64_t position = (header.tail_position + distance) % ring_size;
    return disk.read(get_log_ring_offset(superblock, slot) + position,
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

// Returns the intact entries anywhere in `ring`, in order, up to a gap that may be a torn write.
// Each opening of a log starts at position 0, so the first entry has the latest `log_id`.
std::vector<LogEntry> salvage_entries(ByteSpan ring, std::optional<uint64_t> log_id,
                                      const Superblock& superblock) {
  Bytes unrolled(ring.begin(), ring.end());
  append_bytes(unrolled, ring);  // An entry can wrap around.
  std::map<uint64_t, LogEntry> by_sequence;
  uint64_t durable_sequence = 0;
  for (size_t position = 0; position < ring.size(); position += superblock.sector_size) {
    const ByteSpan bytes = ByteSpan(unrolled).subspan(position);
    const auto decoded = decode_log_entry(bytes, log_id.value_or(peek_log_id(bytes)), superblock);
    if (const std::optional<DecodedLogEntry> found = decoded.value_or(std::nullopt)) {
      log_id = found->entry.log_id;
      durable_sequence = std::max(durable_sequence, found->entry.durable_sequence);
      by_sequence[found->entry.sequence] = found->entry;
    }
  }
  std::vector<LogEntry> entries;
  for (auto& [sequence, entry] : by_sequence) {
    if (sequence > std::max(durable_sequence, entries.empty() ? 0 : entries.back().sequence) + 1) {
      break;
    }
    entries.push_back(std::move(entry));
  }
  return entries;
}

Task<Result<>> read_home_version(MetadataDevice device, uint64_t offset,
                                 std::optional<uint64_t>& version) {
  const Result<Metadata> home = co_await device.read_sector(offset);
  if (home) {
    version = home->version;
  } else if (home.error().code == kErrorCorrupt) {
    // The logged copy may be older than the damaged one, so it must not replace it.
    log_warning("the home of a logged sector is damaged: {}", home.error().to_string());
  } else {
    co_return Failure(home.error());
  }
  co_return {};
}

Task<Result<HomeVersions>> read_home_versions(EventLoop& loop, MetadataDevice device,
                                              const std::vector<LogEntry>& entries) {
  HomeVersions versions;
  std::vector<Task<Result<>>> reads;
  for (const LogEntry& entry : entries) {
    for (const SectorUpdate& update : entry.updates) {
      if (const auto [position, is_new] = versions.try_emplace(update.offset); is_new) {
        reads.push_back(read_home_version(device, update.offset, position->second));
      }
    }
  }
  CO_TRY(co_await run_all(loop, std::move(reads)));
  co_return versions;
}

// The version before a sector's first update in a log without gaps was at home. So a home that
// seems unwritten has been destroyed, and may have had a later version than the log.
void detect_destroyed_homes(const std::vector<LogEntry>& entries, HomeVersions& versions) {
  const Metadata initial_record{MetadataType::kFreeRecord, kInitialRecordVersion};
  std::set<uint64_t> updated_offsets;
  for (const LogEntry& entry : entries) {
    for (const SectorUpdate& update : entry.updates) {
      if (update.metadata != initial_record && updated_offsets.insert(update.offset).second &&
          update.metadata.version > 1 && versions.at(update.offset) == 0U) {
        log_warning("the home of the logged sector at offset {} has been overwritten",
                    update.offset);
        versions.at(update.offset).reset();
      }
    }
  }
}

// An entry is known to be durable if a later one says so, or if one of its sectors has reached
// home. The second case matters: the lock may have moved on, and its blocks may have been reused.
uint64_t find_durable_sequence(const std::vector<LogEntry>& entries, const HomeVersions& versions) {
  uint64_t sequence = 0;
  for (const LogEntry& entry : entries) {
    const bool has_reached_home =
        std::ranges::any_of(entry.updates, [&](const SectorUpdate& update) {
          return versions.at(update.offset) >= update.metadata.version;
        });
    sequence = std::max(sequence, has_reached_home ? entry.sequence : entry.durable_sequence);
  }
  return sequence;
}

Task<Result<>> verify_blocks(BlockDevice& disk, BlockChecksum blocks, bool& is_intact) {
  uint32_t checksum = 0;
  const uint64_t size = blocks.block_count * kBlockSize;
  for (uint64_t position = 0; position < size; position += BlockDevice::kMaxTransferSize) {
    const Buffer data =
        CO_TRY(co_await disk.read(blocks.first_block * kBlockSize + position,
                                  std::min(size - position, BlockDevice::kMaxTransferSize)));
    checksum = compute_checksum(data.get_span(), checksum);
  }
  is_intact = is_intact && checksum == blocks.checksum;
  co_return {};
}

Task<Result<bool>> has_intact_blocks(EventLoop& loop, BlockDevice& disk, const LogEntry& entry) {
  bool is_intact = true;
  std::vector<Task<Result<>>> reads;
  reads.reserve(entry.blocks.size());
  for (const BlockChecksum& blocks : entry.blocks) {
    reads.push_back(verify_blocks(disk, blocks, is_intact));
  }
  CO_TRY(co_await run_all(loop, std::move(reads)));
  co_return is_intact;
}

Task<Result<std::vector<SectorUpdate>>> select_updates(EventLoop& loop, BlockDevice& disk,
                                                       const Superblock& superblock,
                                                       std::vector<LogEntry> entries,
                                                       bool may_have_gaps) {
  HomeVersions versions =
      CO_TRY(co_await read_home_versions(loop, MetadataDevice(disk, superblock), entries));
  if (!may_have_gaps) {
    detect_destroyed_homes(entries, versions);
  }
  const uint64_t durable_sequence = find_durable_sequence(entries, versions);

  std::map<uint64_t, Metadata> latest;
  for (LogEntry& entry : entries) {
    if (entry.sequence > durable_sequence) {
      const bool is_intact = CO_TRY(co_await has_intact_blocks(loop, disk, entry));
      if (!is_intact) {
        count_probe("wal.entry_without_its_blocks");
        break;
      }
    }
    for (SectorUpdate& update : entry.updates) {
      latest[update.offset] = std::move(update.metadata);
    }
  }

  std::vector<SectorUpdate> updates;
  for (auto& [offset, metadata] : latest) {
    const std::optional<uint64_t> home_version = versions.at(offset);
    if (home_version && metadata.version > *home_version) {
      updates.push_back({offset, std::move(metadata)});
    } else if (home_version > metadata.version) {
      count_probe("wal.update_superseded");
    }
  }
  co_return updates;
}

}  // namespace

Task<Result<ReplayPlan>> plan_replay(EventLoop& loop, BlockDevice& disk,
                                     const Superblock& superblock, SlotIndex slot, LogScan scan) {
  const MetadataDevice device(disk, superblock);
  const Metadata sector = CO_TRY(co_await device.read_sector(superblock.get_log_offset(slot)));
  const LogHeader header = CO_TRY(decode_log_header(sector, superblock));
  ReplayPlan plan;
  if (header.log_id == LogHeader::kClosed) {
    co_return plan;
  }
  std::optional<std::vector<LogEntry>> entries;
  if (scan == LogScan::kTailWindow) {
    entries = CO_TRY(co_await read_tail_window(disk, superblock, slot, header));
  }
  if (!entries) {
    Bytes ring = CO_TRY(co_await read_ring(disk, superblock, slot, header));
    plan.restored_entries = CO_TRY(restore_entries(ring, header, superblock));
    entries = CO_TRY(parse_entries(ring, header, superblock)).entries;
  }
  plan.updates = CO_TRY(co_await select_updates(loop, disk, superblock, std::move(*entries),
                                                /*may_have_gaps=*/false));
  co_return plan;
}

Task<Result<std::vector<SectorUpdate>>> read_unapplied_updates(EventLoop& loop, BlockDevice& disk,
                                                               const Superblock& superblock,
                                                               SlotIndex slot) {
  co_return CO_TRY(co_await plan_replay(loop, disk, superblock, slot, LogScan::kWholeRing)).updates;
}

Task<Result<std::vector<SectorUpdate>>> salvage_unapplied_updates(EventLoop& loop,
                                                                  BlockDevice& disk,
                                                                  const Superblock& superblock,
                                                                  SlotIndex slot) {
  const Result<Metadata> sector =
      co_await MetadataDevice(disk, superblock).read_sector(superblock.get_log_offset(slot));
  if (!sector && sector.error().code != kErrorCorrupt) {
    co_return Failure(sector.error());
  }
  const Result<LogHeader> header = decode_log_header(sector.value_or(Metadata{}), superblock);
  const Bytes ring = CO_TRY(co_await read_ring(disk, superblock, slot, {}));
  std::vector<LogEntry> entries =
      salvage_entries(ring, header ? std::optional(header->log_id) : std::nullopt, superblock);
  std::erase_if(entries, [&](const LogEntry& entry) {
    return header && entry.sequence < header->tail_sequence;
  });
  co_return co_await select_updates(loop, disk, superblock, std::move(entries),
                                    /*may_have_gaps=*/true);
}

}  // namespace rollfs
