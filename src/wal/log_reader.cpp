#include "wal/log_reader.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <set>

#include "base/log.h"
#include "base/probe.h"
#include "runtime/combinators.h"
#include "wal/block_verification.h"
#include "wal/metadata_device.h"
#include "wal/mirrored_ring.h"
#include "wal/plain_ring.h"

namespace rollfs {
namespace {

// The home version of each updated sector, by offset. A damaged sector has no version.
using HomeVersions = std::map<uint64_t, std::optional<uint64_t>>;
using SectorContents = std::map<uint64_t, const Metadata*>;  // By offset.

bool is_in_group(uint64_t offset, const Superblock& superblock) {
  return offset >= superblock.get_group_offset(0);
}

// True if no other node can have changed the sector since the open `log` gave it `content`.
bool is_exclusive_to_log(const LogLocation& log, uint64_t offset, const Metadata& content) {
  return offset == log.superblock.get_slot_header_offset(log.slot) ||
         offset - log.superblock.get_slot_table_offset(log.slot) < log.superblock.slot_table_size ||
         content.type == MetadataType::kPendingNames;
}

void add_contents(SectorContents& contents, std::span<const LogEntry> entries) {
  for (const LogEntry& entry : entries) {
    for (const auto* updates : {&entry.retained_sectors, &entry.updates}) {
      for (const SectorUpdate& update : *updates) {
        contents[update.offset] = &update.metadata;
      }
    }
  }
}

Task<Result<RingContents>> read_ring(const LogLocation& log, const LogHeader& header,
                                     LogScan scan) {
  return header.has_format_2() ? read_mirrored_ring(log, header, scan)
                               : read_plain_ring(log, header, scan);
}

Task<Result<>> read_home_version(LogLocation log, uint64_t offset,
                                 std::optional<uint64_t>& version) {
  const Buffer sector =
      CO_TRY(co_await read_or_zero_fill(log.disk, offset, log.superblock.sector_size));
  const Result<Metadata> home =
      decode_metadata(sector.get_span(), log.superblock.volume_id, offset);
  if (home || home.error().code == ENODATA) {
    version = home ? home->version : 0;
  } else {
    log_warning("the home of a logged sector is damaged: {}", home.error().to_string());
  }
  co_return {};
}

// Adds the sectors of `contents` that `versions` lacks.
Task<Result<>> read_home_versions(LogLocation log, const SectorContents& contents,
                                  HomeVersions& versions) {
  std::vector<Task<Result<>>> reads;
  for (const uint64_t offset : std::views::keys(contents)) {
    if (const auto [position, is_new] = versions.try_emplace(offset); is_new) {
      reads.push_back(read_home_version(log, offset, position->second));
    }
  }
  return run_all(log.loop, std::move(reads));
}

// The version before a sector's first update in a log was at home. So a home that seems unwritten
// has been destroyed, and may have had a later version than the log. If the log starts at
// `first_sequence`, each entry that is missing from there on can have had one earlier update.
void detect_destroyed_homes(const std::vector<LogEntry>& entries,
                            std::optional<uint64_t> first_sequence, HomeVersions& versions) {
  const Metadata initial_record{MetadataType::kFreeRecord, kInitialRecordVersion};
  std::set<uint64_t> updated_offsets;
  for (uint64_t index = 0; const LogEntry& entry : entries) {
    const uint64_t missing_count = first_sequence ? entry.sequence - *first_sequence - index++ : 0;
    for (const SectorUpdate& update : entry.updates) {
      if (update.metadata != initial_record && updated_offsets.insert(update.offset).second &&
          update.metadata.version > 1 + missing_count && versions.at(update.offset) == 0U) {
        log_warning("the home of the logged sector at offset {} has been overwritten",
                    update.offset);
        versions.at(update.offset).reset();
      }
    }
  }
}

// An entry is known to be durable if a later one says so, or if one of its sectors has reached
// home. The second case matters: the lock may have moved on, and its blocks may have been reused.
// For the same reason a damaged home counts, if stored checksums would expose a torn block, and if
// another node can have changed it.
uint64_t find_durable_sequence(const std::vector<LogEntry>& entries, const HomeVersions& versions,
                               const LogLocation& log) {
  uint64_t sequence = 0;
  for (const LogEntry& entry : entries) {
    const bool has_reached_home =
        std::ranges::any_of(entry.updates, [&](const SectorUpdate& update) {
          const std::optional<uint64_t> version = versions.at(update.offset);
          return version ? *version >= update.metadata.version
                         : entry.blocks.empty() && is_in_group(update.offset, log.superblock) &&
                               !is_exclusive_to_log(log, update.offset, update.metadata);
        });
    sequence = std::max(sequence, has_reached_home ? entry.sequence : entry.durable_sequence);
  }
  return sequence;
}

void report_dropped_entries(const LogLocation& log, std::span<const LogEntry> entries) {
  const Superblock& superblock = log.superblock;
  SectorContents contents;
  add_contents(contents, entries);
  std::vector<RecordNumber> inodes;
  for (const auto& [offset, content] : contents) {
    if (content->type == MetadataType::kInode && is_in_group(offset, superblock)) {
      const RecordNumber first = superblock.get_first_unit(
          superblock.get_group_of(UnitKind::kBlock, offset / kBlockSize), UnitKind::kRecord);
      inodes.push_back(first +
                       ((offset - superblock.get_record_offset(first)) / superblock.sector_size));
    }
  }
  count_probe("wal.entry_without_its_blocks");
  log_warning(
      "dropping the last {1} entries of the log of slot {0}, whose data is incomplete or damaged; "
      "they changed the inodes [{2}]",
      log.slot, entries.size(), fmt::join(inodes, ", "));
}

void add_logged_blocks(ReplayPlan& plan, const LogEntry& entry) {
  for (const BlockChecksum& blocks : entry.blocks) {
    plan.logged_blocks.push_back({blocks.first_block, blocks.block_count});
  }
  for (const HashedBlocks& blocks : entry.hashed_blocks) {
    plan.logged_blocks.push_back({blocks.first_block, blocks.hashes.size()});
  }
  for (const EmbeddedBlocks& blocks : entry.embedded_blocks) {
    plan.logged_blocks.push_back({blocks.first_block, blocks.data.size() / kBlockSize});
  }
}

// The blocks must not have been reused.
void add_block_restorations(ReplayPlan& plan, const LogEntry& entry) {
  for (const auto& [first_block, data] : entry.embedded_blocks) {
    count_probe("wal.embedded_blocks_restored");
    for (size_t offset = 0; offset < data.size(); offset += kBlockSize) {
      plan.block_restorations.push_back(
          {(first_block * kBlockSize) + offset,
           {Buffer::copy_from(ByteSpan(data).subspan(offset, kBlockSize))}});
    }
  }
}

// Fills `plan`, except its header and restorations. Removes the torn entries from `ring`.
// `first_sequence` is that of detect_destroyed_homes().
Task<Result<>> select_updates(LogLocation log, RingContents& ring,
                              std::optional<uint64_t> first_sequence, ReplayPlan& plan) {
  std::vector<LogEntry>& entries = ring.entries;
  SectorContents logged;
  for (const LogEntry& entry : entries) {
    if (entry.sequence > entries.back().durable_sequence) {
      add_logged_blocks(plan, entry);
    }
    for (const SectorUpdate& update : entry.updates) {
      logged[update.offset] = &update.metadata;
    }
  }
  std::ranges::copy(std::views::keys(logged), std::back_inserter(plan.logged_offsets));
  HomeVersions versions;
  CO_TRY(co_await read_home_versions(log, logged, versions));
  detect_destroyed_homes(entries, first_sequence, versions);

  const uint64_t durable_sequence = find_durable_sequence(entries, versions, log);
  for (auto entry = entries.begin(); entry != entries.end(); ++entry) {
    if (entry->sequence > durable_sequence) {
      const bool is_intact =
          CO_TRY(co_await verify_entry_blocks(log, *entry, plan.block_restorations));
      if (!is_intact) {
        report_dropped_entries(log, {entry, entries.end()});
        entries.erase(entry, entries.end());
        break;
      }
      add_block_restorations(plan, *entry);
    }
  }

  SectorContents latest;
  add_contents(latest, ring.trimmed_entries);
  add_contents(latest, entries);
  std::erase_if(latest, [&](const auto& item) {
    return !versions.contains(item.first) && !is_exclusive_to_log(log, item.first, *item.second);
  });
  CO_TRY(co_await read_home_versions(log, latest, versions));
  for (const auto& [offset, content] : latest) {
    // Another node may have written a damaged home, so the logged content may be older.
    const std::optional<uint64_t> home_version = versions.at(offset);
    if (home_version ? content->version > *home_version
                     : is_exclusive_to_log(log, offset, *content)) {
      plan.updates.push_back({offset, *content});
    } else if (home_version > content->version) {
      count_probe("wal.update_superseded");
    }
  }
  co_return {};
}

Task<Result<bool>> is_slot_intact(LogLocation log) {
  const MetadataDevice device(log.disk, log.superblock);
  const Metadata sector =
      CO_TRY(co_await device.read_intact_sector(log.superblock.get_slot_header_offset(log.slot)));
  const Result<SlotHeader> header = decode_slot_header(sector, log.superblock);
  if (!header) {
    co_return false;
  }
  const std::vector<Metadata> table = CO_TRY(co_await device.read_intact_sectors(
      log.superblock.get_slot_table_offset(log.slot), header->initialized_sector_count));
  co_return std::ranges::count(table, MetadataType::kUnwritten, &Metadata::type) == 0;
}

// Sorts `entries`, and keeps those from `tail_sequence` up to a gap that may be a torn write.
void order_salvaged_entries(std::vector<LogEntry>& entries, uint64_t tail_sequence) {
  std::ranges::sort(entries, {}, &LogEntry::sequence);
  entries.erase(std::ranges::unique(entries, {}, &LogEntry::sequence).begin(), entries.end());
  uint64_t last_sequence = 0;
  for (const LogEntry& entry : entries) {
    last_sequence = std::max(last_sequence, entry.durable_sequence);
  }
  for (const LogEntry& entry : entries) {
    last_sequence += entry.sequence == last_sequence + 1 ? 1 : 0;
  }
  std::erase_if(entries, [&](const LogEntry& entry) {
    return entry.sequence < tail_sequence || entry.sequence > last_sequence;
  });
}

}  // namespace

Task<Result<ReplayPlan>> plan_replay(LogLocation log, LogScan scan) {
  ReplayPlan plan{.header = CO_TRY(co_await read_log_header(log)).header};
  if (plan.header.log_id == LogHeader::kClosed) {
    co_return plan;
  }
  if (scan == LogScan::kTailWindow && plan.header.has_format_2()) {
    const bool is_intact = CO_TRY(co_await is_slot_intact(log));
    scan = is_intact ? scan : LogScan::kWholeRing;  // The copies can precede the tail.
  }
  RingContents ring = CO_TRY(co_await read_ring(log, plan.header, scan));
  plan.ring_restorations = std::move(ring.restorations);
  uint64_t last_sequence = plan.header.tail_sequence - 1;
  CO_TRY(co_await select_updates(log, ring, /*first_sequence=*/std::nullopt, plan));
  for (const auto* entries : {&ring.trimmed_entries, &ring.entries}) {
    last_sequence = entries->empty() ? last_sequence : entries->back().sequence;
  }
  std::vector<ReplayedLog>& replays = plan.header.replays;
  if (replays.size() == LogHeader::kMaxReplayCount) {
    replays.erase(replays.begin());
  }
  replays.push_back({plan.header.log_id, last_sequence});
  co_return plan;
}

Task<Result<ReplayPlan>> plan_salvage(LogLocation log) {
  ReplayPlan plan;
  std::optional<uint64_t> log_id;
  if (Result<StoredLogHeader> stored = co_await read_log_header(log)) {
    plan.header = std::move(stored->header);
    plan.header.is_ring_initialized = false;  // The next opening overwrites the damage.
    log_id = plan.header.log_id;
  } else if (stored.error().code != kErrorCorrupt) {
    co_return Failure(stored.error());
  }
  std::optional<std::vector<LogEntry>> entries;
  if (log_id ? plan.header.has_format_2() : log.superblock.has_format_2) {
    entries = CO_TRY(co_await salvage_mirrored_ring(log, log_id));
  }
  // Gaps do not matter in format 2, whose writers initialize the home of each record.
  std::optional<uint64_t> first_sequence;
  if (!entries) {
    first_sequence = plan.header.tail_sequence;
    entries = CO_TRY(co_await salvage_plain_ring(log, log_id));
  }
  RingContents ring{.entries = std::move(*entries)};
  order_salvaged_entries(ring.entries, plan.header.tail_sequence);
  CO_TRY(co_await select_updates(log, ring, first_sequence, plan));
  if (!log_id) {
    plan.block_restorations.clear();  // The log may have been closed, and the blocks reused.
  }
  co_return plan;
}

Task<Result<SlotHeader>> read_slot_header_copy(LogLocation log) {
  const LogHeader header = CO_TRY(co_await read_log_header(log)).header;
  if (header.log_id != LogHeader::kClosed) {
    const RingContents ring = CO_TRY(co_await read_ring(log, header, LogScan::kWholeRing));
    SectorContents contents;
    add_contents(contents, ring.trimmed_entries);
    add_contents(contents, ring.entries);
    if (const auto found = contents.find(log.superblock.get_slot_header_offset(log.slot));
        found != contents.end()) {
      co_return decode_slot_header(*found->second, log.superblock);
    }
  }
  if (header.slot_header.empty()) {
    co_return make_error(
        kErrorCorrupt,
        "the header of slot {} is damaged and has no copy; run `rollfs fsck --repair`", log.slot);
  }
  co_return decode_slot_header({MetadataType::kSlotHeader, 0, header.slot_header}, log.superblock);
}

}  // namespace rollfs
