#include <algorithm>
#include <set>

#include "format/slot.h"
#include "fsck/passes.h"
#include "runtime/combinators.h"
#include "wal/log_reader.h"

namespace rollfs {
namespace {

// Each open log takes a few MiB while it is read.
constexpr size_t kMaxConcurrentLogCount = 32;

bool is_slot_occupied(const View& view, SlotIndex slot) {
  return view.find_member_in_slot(slot) != nullptr ||
         std::ranges::any_of(view.recoveries, [&](const PendingRecovery& recovery) {
           return recovery.id.slot == slot;
         });
}

Task<Result<>> load_log(CheckContext& context, const View& view, SlotIndex slot) {
  const LogLocation log{context.loop, context.disk, context.superblock, slot};
  const StoredLogHeader stored = CO_TRY(co_await read_log_header(log));
  if (stored.copy_damage) {
    context.add_problem("log of slot {}: {}", slot, stored.copy_damage->to_string());
  }
  if (stored.header.log_id == LogHeader::kClosed) {
    co_return {};
  }
  if (!is_slot_occupied(view, slot)) {
    co_return make_error(kErrorCorrupt, "it is open, but view {} will not have it replayed",
                         view.epoch);
  }
  ++context.report.unreplayed_log_count;
  Result<ReplayPlan> result = co_await plan_replay(log);
  // A log that is written during the read can appear to have a gap.
  if (!result && context.observer != nullptr) {
    result = co_await plan_salvage(log);
  }
  ReplayPlan plan = CO_TRY(std::move(result));
  context.reader.add_updates(std::move(plan.updates));
  for (const DiskWrite& write : plan.block_restorations) {
    context.reader.add_block_restoration(write.offset, write.data.front());
  }
  co_return {};
}

void add_slot_entry(CheckContext& context, SlotIndex slot, const SlotEntry& entry) {
  switch (entry.kind) {
    case SlotEntryKind::kEmpty:
    case SlotEntryKind::kWriteTarget:
    case SlotEntryKind::kTally:
      break;
    case SlotEntryKind::kFreeBlocks:
    case SlotEntryKind::kSurplusBlocks:
      context.claim_units(UnitKind::kBlock, entry.number, entry.detail, Owner::from_slot(slot));
      break;
    case SlotEntryKind::kFreeRecord:
      context.claim_units(UnitKind::kRecord, entry.number, 1, Owner::from_slot(slot));
      context.slots.free_records.insert(entry.number);
      break;
    case SlotEntryKind::kQuota:
      if (const std::optional<QuotaCounter> counter = decode_quota_counter(entry)) {
        context.quota_totals[counter->key].get_counter(counter->index) += counter->value;
      }
      break;
    case SlotEntryKind::kOrphan:
      context.slots.orphans.push_back({.slot = slot, .id = {entry.number, entry.detail}});
      break;
    case SlotEntryKind::kTruncation:
      context.slots.truncations.emplace(entry.number, entry.detail);
      break;
    case SlotEntryKind::kRetainedBlocks:
    case SlotEntryKind::kPruneRequest:
    case SlotEntryKind::kRetainedRecord:
      context.slots.retention_entries.push_back(entry);
      break;
    case SlotEntryKind::kExtension:
    case SlotEntryKind::kPendingNames:
      context.claim_units(UnitKind::kRecord, entry.number, 1, Owner::from_slot(slot));
      break;
  }
}

Task<Result<>> read_pending_names(CheckContext& context, const SlotHeader& header,
                                  RecordNumber record) {
  if (header.pending_name_incarnation == 0) {
    co_return make_error(kErrorCorrupt,
                         "the header does not announce the pending names in record {}", record);
  }
  const Metadata sector = CO_TRY(co_await context.reader.read_record(record));
  std::vector<PendingName> names = CO_TRY(decode_pending_names(sector, context.superblock));
  for (PendingName& name : names) {
    context.pending_names.emplace(name.parent, std::move(name.entry));
  }
  co_return {};
}

Result<> add_tallies(CheckContext& context, const SlotHeader& header,
                     std::span<const SlotEntry> entries) {
  const std::vector<DecodedTally> tallies = decode_tallies(entries);
  for (const DecodedTally& decoded : tallies) {
    context.slots.term_summaries[decoded.id].add_changes(decoded.tally.summary);
  }
  if (tallies.size() * kEntriesPerTally != entries.size()) {
    return make_error(kErrorCorrupt, "{} entries form only {} tallies", entries.size(),
                      tallies.size());
  }
  if (!tallies.empty() && header.pending_name_incarnation == 0) {
    return make_error(kErrorCorrupt, "the header does not announce the {} tallies", tallies.size());
  }
  return {};
}

Task<Result<>> check_slot(CheckContext& context, SlotIndex slot) {
  const Superblock& superblock = context.superblock;
  const Metadata header_sector =
      CO_TRY(co_await context.reader.read_sector(superblock.get_slot_header_offset(slot)));
  const SlotHeader header = CO_TRY(decode_slot_header(header_sector, superblock));
  auto& used_counts = context.slots.used_counts;
  used_counts.at(static_cast<size_t>(UnitKind::kRecord)) += header.used_record_count;
  used_counts.at(static_cast<size_t>(UnitKind::kBlock)) += header.used_block_count;

  auto sectors = CO_TRY(co_await context.reader.read_sectors(superblock.get_slot_table_offset(slot),
                                                             header.initialized_sector_count));
  TableSummary summary;
  std::set<RecordNumber> extensions;
  std::vector<SlotEntry> tally_entries;
  for (size_t index = 0; index < sectors.size(); ++index) {
    const Metadata sector = CO_TRY(std::move(sectors[index]));
    const std::vector<SlotEntry> entries = CO_TRY(decode_slot_sector(sector, superblock));
    for (const SlotEntry& entry : entries) {
      add_slot_entry(context, slot, entry);
      summary.add_entry(entry);
      if (entry.kind == SlotEntryKind::kExtension && extensions.insert(entry.number).second) {
        sectors.push_back(co_await context.reader.read_record(entry.number));
      } else if (entry.kind == SlotEntryKind::kPendingNames) {
        CO_TRY(co_await read_pending_names(context, header, entry.number));
      } else if (entry.kind == SlotEntryKind::kTally) {
        tally_entries.push_back(entry);
      }
    }
  }
  if (const Result<> result = summary.check_header(header); !result) {
    context.add_problem("slot {}: {}", slot, result.error().message);
  }
  co_return add_tallies(context, header, tally_entries);
}

}  // namespace

Task<Result<>> load_logs(CheckContext& context, const View& view) {
  std::vector<Task<Result<>>> tasks;
  tasks.reserve(context.superblock.slot_count);
  for (SlotIndex slot = 0; slot < context.superblock.slot_count; ++slot) {
    tasks.push_back(context.report_damage("log of slot", slot, load_log(context, view, slot)));
  }
  return run_all(context.loop, std::move(tasks), kMaxConcurrentLogCount);
}

Task<Result<>> check_slots(CheckContext& context) {
  std::vector<Task<Result<>>> tasks;
  tasks.reserve(context.superblock.slot_count);
  for (SlotIndex slot = 0; slot < context.superblock.slot_count; ++slot) {
    tasks.push_back(context.report_damage("slot", slot, check_slot(context, slot)));
  }
  return run_all(context.loop, std::move(tasks));
}

}  // namespace rollfs
