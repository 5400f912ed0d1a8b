#include "format/dead_list.h"
#include "format/snapshot_table.h"
#include "fsck/passes.h"
#include "fsck/snapshot_scan.h"

namespace rollfs {
namespace {

// Compares the entries of the dead lists and the slot tables with what the snapshots reach.
class RetentionCheck {
 public:
  explicit RetentionCheck(CheckContext& context)
      : context_(context), entries_(std::move(context.slots.retention_entries)) {}

  Task<Result<>> run() {
    const SnapshotContents contents = CO_TRY(co_await scan_snapshots(context_));
    index_ = CO_TRY(co_await read_dead_list_index(context_));
    for (const auto& [snapshot, list] : index_.lists) {
      CO_TRY(co_await context_.report_damage("dead list", snapshot, read_list(snapshot, list)));
    }
    std::ranges::sort(entries_, {}, get_key);
    claim_units(contents);
    // The live records of a group that was not scanned would pass for lost or unretained ones.
    if (!std::ranges::all_of(context_.groups, &GroupState::is_scanned)) {
      context_.report.has_unchecked_snapshots = true;
      co_return {};
    }
    check_copies(contents);
    for (const auto& [number, epochs] : contents.records) {
      check_retention(SlotEntryKind::kRetainedRecord, number, {number, 1}, epochs);
    }
    for (const auto& [origin, range, epochs] : contents.blocks) {
      check_retention(SlotEntryKind::kRetainedBlocks, origin, range, epochs);
    }
    for (const SnapshotContents::Loss& loss : contents.losses) {
      report_loss(loss);
    }
    co_return {};
  }

 private:
  static std::pair<SlotEntryKind, uint64_t> get_key(const SlotEntry& entry) {
    return {entry.kind, entry.number};
  }

  Task<Result<>> read_list(Epoch snapshot, DeadList list) {
    DeadList counted{list.first_page};
    for (BlockPointer pointer = list.first_page; pointer.block != 0;) {
      if (!pages_.insert(pointer.block).second) {
        co_return make_error(kErrorCorrupt, "it reaches block {} twice", pointer.block);
      }
      const Metadata block = CO_TRY(co_await context_.reader.read_block(pointer));
      const DeadListPage page = CO_TRY(decode_dead_list_page(block, context_.superblock));
      for (const SlotEntry& entry : page.entries) {
        // The cleaner moves the entries of a destroyed snapshot.
        if (context_.snapshots.is_needed({snapshot, snapshot + 1}) &&
            context_.snapshots.find_newest(entry.epochs) != snapshot) {
          context_.add_problem("dead list {}: the entry for unit {} has the epochs [{}, {})",
                               snapshot, entry.number, entry.epochs.begin, entry.epochs.end);
        }
        counted.add_usage(entry);
        entries_.push_back(entry);
      }
      pointer = page.next;
    }
    if (counted != list) {
      co_return make_error(kErrorCorrupt, "it has {} blocks and {} records, but counts {} and {}",
                           counted.block_count, counted.record_count, list.block_count,
                           list.record_count);
    }
    co_return {};
  }

  void claim_units(const SnapshotContents& contents) {
    const Owner owner = Owner::from_snapshots();
    for (const BlockNumber page : pages_) {
      context_.claim_units(UnitKind::kBlock, page, 1, owner);
    }
    for (const SnapshotContents::Copy& copy : contents.copies) {
      context_.claim_units(UnitKind::kRecord, copy.number, 1, owner);
    }
    for (const SlotEntry& entry : entries_) {
      if (entry.kind == SlotEntryKind::kRetainedBlocks) {
        context_.claim_units(UnitKind::kBlock, entry.number, entry.detail, owner);
        context_.report.retained_block_count += entry.detail;
      } else if (entry.kind == SlotEntryKind::kRetainedRecord) {
        context_.claim_units(UnitKind::kRecord, entry.number, 1, owner);
      }
    }
  }

  [[nodiscard]] std::span<const SlotEntry> find_entries(SlotEntryKind kind, uint64_t number) const {
    return std::ranges::equal_range(entries_, std::pair(kind, number), {}, get_key);
  }

  // An unneeded copy is freed together with any other one of its origin.
  void check_copies(const SnapshotContents& contents) {
    boost::unordered_flat_set<std::pair<RecordNumber, Epoch>> states;
    for (const auto& [origin, number, epochs] : contents.copies) {
      const EpochRange needed = narrow_to_snapshots(epochs, context_.complete_snapshots);
      const auto requests = find_entries(SlotEntryKind::kPruneRequest, origin);
      if (needed != EpochRange()) {
        states.emplace(origin, needed.begin);
      }
      if (needed == EpochRange()
              ? requests.empty() && find_entries(SlotEntryKind::kRetainedRecord, origin).empty()
              : std::ranges::none_of(requests, std::bind_front(retains_for, needed))) {
        context_.add_problem("record {}: no prune request will free its copy {}", origin, number);
      }
    }
    for (const SlotEntry& entry : entries_) {
      const EpochRange needed = narrow_to_snapshots(entry.epochs, context_.complete_snapshots);
      if (entry.kind == SlotEntryKind::kPruneRequest && needed != EpochRange() &&
          !states.contains({entry.number, needed.begin})) {
        report_loss({needed, fmt::format("record {}: its copy is lost", entry.number)});
      }
    }
  }

  static bool retains_for(EpochRange epochs, const SlotEntry& entry) {
    return epochs == EpochRange() ||
           (entry.epochs.begin <= epochs.begin && epochs.end <= entry.epochs.end);
  }

  void check_retention(SlotEntryKind kind, RecordNumber origin, UnitRange range,
                       EpochRange epochs) {
    const bool is_block = kind == SlotEntryKind::kRetainedBlocks;
    for (uint64_t unit = range.first; unit < range.first + range.count;) {
      const auto next = std::ranges::upper_bound(entries_, std::pair(kind, unit), {}, get_key);
      const SlotEntry entry = next == entries_.begin() ? SlotEntry() : *std::prev(next);
      const uint64_t end = entry.number + (is_block ? entry.detail : 1);
      if (entry.kind != kind || end <= unit || !retains_for(epochs, entry)) {
        context_.add_problem("record {}: {} {} is not retained for the epochs [{}, {})", origin,
                             is_block ? "block" : "record", unit, epochs.begin, epochs.end);
        return;
      }
      unit = end;
    }
  }

  // No repair restores a loss, so it is a problem only until the dead lists record it.
  void report_loss(const SnapshotContents::Loss& loss) {
    for (auto name = context_.snapshot_names.lower_bound(loss.epochs.begin);
         name != context_.snapshot_names.end() && name->first < loss.epochs.end; ++name) {
      context_.report.damaged_snapshots.insert(name->second);
    }
    if (loss.epochs.end > index_.first_complete_epoch) {
      context_.add_problem("snapshot '{}': {}", context_.snapshot_names.at(loss.epochs.end - 1),
                           loss.description);
    }
  }

  CheckContext& context_;
  DeadListIndex index_;
  std::vector<SlotEntry> entries_;  // Sorted by get_key(), once all lists are read.
  std::set<BlockNumber> pages_;
};

}  // namespace

Task<Result<>> load_snapshot_table(CheckContext& context) {
  const Bytes bytes = CO_TRY(co_await read_intact_file(context, SystemFile::kSnapshotTable));
  const SnapshotTable table = CO_TRY(decode_snapshot_table(bytes));
  context.has_snapshot_table = !bytes.empty();
  context.snapshots = table.get_snapshot_set();
  for (const SnapshotEntry& snapshot : table.entries) {
    context.snapshot_names[snapshot.epoch] = snapshot.name;
    if (snapshot.is_complete) {
      context.complete_snapshots.epochs.push_back(snapshot.epoch);
    }
  }
  co_return {};
}

bool is_snapshot_table_lost(const CheckContext& context) {
  return context.latest_epoch > context.snapshots.current_epoch ||
         (context.superblock.has_snapshot_table && !context.has_snapshot_table);
}

Task<Result<DeadListIndex>> read_dead_list_index(const CheckContext& context) {
  const Bytes bytes = CO_TRY(co_await read_intact_file(context, SystemFile::kDeadLists));
  if (bytes.empty()) {
    co_return DeadListIndex{context.snapshots.current_epoch};
  }
  co_return decode_dead_list_index(bytes, context.superblock);
}

Task<Result<>> check_snapshots(CheckContext& context) {
  CO_TRY(co_await load_snapshot_table(context));
  context.report.snapshot_count = context.complete_snapshots.epochs.size();
  if (is_snapshot_table_lost(context)) {
    context.add_problem("the snapshot table is lost or stale: it is in epoch {}, and records in {}",
                        context.snapshots.current_epoch, context.latest_epoch);
  }
  RetentionCheck check(context);
  co_return co_await check.run();
}

}  // namespace rollfs
