#include "format/dead_list.h"
#include "format/record_copy.h"
#include "format/snapshot_table.h"
#include "fsck/passes.h"
#include "fsck/repair_allocator.h"
#include "fsck/repair_passes.h"
#include "fsck/snapshot_scan.h"

namespace rollfs {
namespace {

// Overlapping ranges become one, which stays until the last of their snapshots is destroyed.
std::vector<SlotEntry> make_block_entries(std::vector<SnapshotContents::Blocks> ranges) {
  std::ranges::sort(ranges, {}, [](const auto& blocks) { return blocks.range.first; });
  std::vector<SlotEntry> entries;
  for (const auto& [origin, range, epochs] : ranges) {
    if (entries.empty() || entries.back().number + entries.back().detail <= range.first) {
      entries.push_back({SlotEntryKind::kRetainedBlocks, range.first});
    }
    SlotEntry& entry = entries.back();
    entry.detail = std::max<uint32_t>(entry.detail, range.first + range.count - entry.number);
    entry.epochs = join_epochs(entry.epochs, epochs);
  }
  return entries;
}

// Replaces the claims of the snapshots, and returns the entries that correspond to them.
Task<Result<std::vector<SlotEntry>>> claim_contents(RepairContext& context) {
  const Owner owner = Owner::from_snapshots();
  for (GroupState& group : context.groups) {
    for (std::vector<Claim>& claims : group.claims) {
      std::erase_if(claims, [&](const Claim& claim) { return claim.owner == owner; });
    }
  }
  SnapshotContents contents = CO_TRY(co_await scan_snapshots(context));
  std::vector<SlotEntry> entries = make_block_entries(std::move(contents.blocks));
  for (const SlotEntry& entry : entries) {
    context.claim_units(UnitKind::kBlock, entry.number, entry.detail, owner);
  }
  for (const auto& [origin, number, epochs] : contents.copies) {
    context.claim_units(UnitKind::kRecord, number, 1, owner);
    entries.push_back({SlotEntryKind::kPruneRequest, origin, 0, epochs});
  }
  for (const auto& [number, epochs] : contents.records) {
    context.claim_units(UnitKind::kRecord, number, 1, owner);
    entries.push_back({SlotEntryKind::kRetainedRecord, number, 0, epochs});
  }
  context.sort_claims();
  for (const SnapshotContents::Loss& loss : contents.losses) {
    context.first_complete_epoch = std::max(context.first_complete_epoch, loss.epochs.end);
  }
  co_return entries;
}

class DeadListWriter {
 public:
  DeadListWriter(RepairContext& context, std::vector<SlotEntry> entries)
      : context_(context), entries_(std::move(entries)) {}

  Task<Result<>> write_files() {
    if (context_.new_snapshot_table) {
      CO_TRY(co_await write_file(SystemFile::kSnapshotTable, *context_.new_snapshot_table));
    }
    for (const SlotEntry& entry : std::vector(entries_)) {
      if (entry.kind == SlotEntryKind::kRetainedRecord && entry.epochs != EpochRange()) {
        CO_TRY(co_await replace_bucket_with_copy(entry.number, entry.epochs.end));
      }
    }
    // The first node frees the entries of a list without a snapshot.
    std::map<Epoch, std::vector<SlotEntry>> lists;
    for (const SlotEntry& entry : entries_) {
      lists[context_.snapshots.find_newest(entry.epochs).value_or(kMaxEpoch)].push_back(entry);
    }
    DeadListIndex index{context_.first_complete_epoch};
    const std::vector<BlockNumber> index_blocks =
        CO_TRY(allocate_file(get_dead_list_index_size(lists.size())));
    for (const auto& [snapshot, entries] : lists) {
      if (const DeadList list = CO_TRY(co_await write_list(entries)); list != DeadList()) {
        index.lists.emplace(snapshot, list);
      }
    }
    co_return co_await write_file(SystemFile::kDeadLists, encode_dead_list_index(index),
                                  index_blocks);
  }

  // On a full volume, only the next scrub lists the damage.
  Task<Result<>> write_damage_list() {
    std::erase_if(context_.damage_list, [this](const DamageEntry& entry) {
      const InodeSummary* inode = context_.find_inode(entry.inode.number);
      return inode == nullptr || inode->generation != entry.inode.generation ||
             context_.directories.contains(entry.inode.number);
    });
    if (context_.damage_list.empty()) {
      co_return {};
    }
    Bytes bytes = encode_damage_list(context_.damage_list);
    if (Result<std::vector<BlockNumber>> blocks = allocate_file(bytes.size())) {
      CO_TRY(co_await write_file(SystemFile::kDamageList, std::move(bytes), std::move(*blocks)));
    }
    co_return {};
  }

  // The allocator needs unchanged claims until then.
  void claim_units() {
    for (const auto& [kind, unit] : units_) {
      context_.claim_units(kind, unit, 1, Owner::from_snapshots());
    }
    context_.sort_claims();
  }

 private:
  // A later repair of the directory would salvage the names in a former bucket. No snapshot from
  // `end_epoch` on has it.
  Task<Result<>> replace_bucket_with_copy(RecordNumber number, Epoch end_epoch) {
    Metadata content = CO_TRY(co_await context_.reader.read_record(number));
    const Result<BucketRecord> bucket = decode_bucket(content, context_.superblock);
    if (!bucket || (bucket->block == 0 && bucket->inline_entries.empty())) {
      co_return {};
    }
    const Result<UnitRange> copy = allocator_.allocate_units(UnitKind::kRecord, 1);
    if (!copy) {
      co_return {};
    }
    const EpochRange epochs{bucket->history.epoch, end_epoch};
    entries_.push_back({SlotEntryKind::kPruneRequest, number, 0, epochs});
    units_.emplace_back(UnitKind::kRecord, copy->first);
    content = make_record_copy(number, std::move(content));
    CO_TRY(co_await context_.write_sectors(
        {context_.make_record(copy->first, content.type, content.payload)}));
    co_return co_await context_.write_sectors({context_.make_record(
        number, MetadataType::kDirectoryBucket,
        encode_bucket({.directory = bucket->directory, .history = {epochs.end, copy->first}}))});
  }

  Task<Result<BlockPointer>> write_block(BlockNumber block, Metadata content) {
    const Buffer buffer = context_.device.encode_block(block, content);
    CO_TRY(co_await context_.disk.write(block * kBlockSize, {buffer}, Durability::kDurable));
    units_.emplace_back(UnitKind::kBlock, block);
    co_return BlockPointer{block, compute_block_checksum(buffer.get_span(), context_.superblock)};
  }

  // On a full volume, the entries go to a slot table instead.
  Task<Result<DeadList>> write_list(std::span<const SlotEntry> entries) {
    DeadList list;
    while (!entries.empty()) {
      const Result<UnitRange> block = allocator_.allocate_units(UnitKind::kBlock, 1);
      if (!block) {
        std::ranges::copy(entries, std::back_inserter(context_.slot_entries));
        break;
      }
      const auto part = entries.first(std::min(entries.size(), kEntriesPerDeadListPage));
      list.first_page = CO_TRY(co_await write_block(
          block->first, encode_dead_list_page({list.first_page, {part.begin(), part.end()}})));
      std::ranges::for_each(part, std::bind_front(&DeadList::add_usage, &list));
      entries = entries.subspan(part.size());
    }
    co_return list;
  }

  Result<std::vector<BlockNumber>> allocate_file(size_t size) {
    std::vector<BlockNumber> blocks(divide_rounding_up(size, kSystemBlockCapacity));
    for (BlockNumber& block : blocks) {
      block = TRY(allocator_.allocate_units(UnitKind::kBlock, 1)).first;
    }
    return blocks;
  }

  Task<Result<>> write_file(SystemFile name, Bytes bytes) {
    std::vector<BlockNumber> blocks = TRY(allocate_file(bytes.size()));
    return write_file(name, std::move(bytes), std::move(blocks));
  }

  Task<Result<>> write_file(SystemFile name, Bytes bytes, std::vector<BlockNumber> blocks) {
    BlockPointer first;
    for (size_t index = divide_rounding_up(bytes.size(), kSystemBlockCapacity); index-- > 0;) {
      const ByteSpan content = ByteSpan(bytes).subspan(index * kSystemBlockCapacity);
      first = CO_TRY(co_await write_block(
          blocks.at(index), {MetadataType::kSystemBlock, 0,
                             encode_system_block({first, {content.begin(), content.end()}})}));
      bytes.resize(index * kSystemBlockCapacity);
    }
    const Metadata sector = CO_TRY(co_await read_system_sector(context_));
    SystemRecord record = CO_TRY(decode_system_record(sector, context_.superblock));
    record.at(static_cast<size_t>(name)) = first;
    co_return co_await context_.write_sectors({context_.make_record(
        kSystemRecord, MetadataType::kSystemRecord, encode_system_record(record))});
  }

  RepairContext& context_;
  RepairAllocator allocator_{context_};
  std::vector<SlotEntry> entries_;
  std::vector<std::pair<UnitKind, uint64_t>> units_;
};

}  // namespace

Task<Result<>> salvage_snapshot_table(RepairContext& context) {
  CO_TRY(co_await load_snapshot_table(context));
  const DeadListIndex index = CO_TRY(co_await read_dead_list_index(context));
  // The table is lost or stale, and may list snapshots whose blocks have been reused.
  if (is_snapshot_table_lost(context)) {
    context.add_action("the snapshots and their schedule are lost with their table");
    const Epoch epoch = std::min(context.latest_epoch + 1, kMaxEpoch);
    context.snapshots = context.complete_snapshots = {epoch};
    context.new_snapshot_table = encode_snapshot_table({.current_epoch = epoch});
  }
  const FsckReport& before = context.result.before;
  context.first_complete_epoch = before.damaged_snapshots.empty() && !before.has_unchecked_snapshots
                                     ? index.first_complete_epoch
                                     : context.snapshots.current_epoch;
  co_return {};
}

Task<Result<>> protect_snapshots(RepairContext& context) {
  context.retention_entries = CO_TRY(co_await claim_contents(context));
  co_return {};
}

Task<Result<>> rebuild_dead_lists(RepairContext& context) {
  std::vector<std::string> names;
  names.reserve(context.snapshot_names.size());
  for (const auto& [epoch, name] : context.snapshot_names) {
    names.push_back(name);
  }
  for (const auto& [number, rewrite] : context.rewrites) {
    if (!rewrite.new_fields || context.snapshots.epochs.empty()) {
      continue;
    }
    context.first_complete_epoch = context.snapshots.current_epoch;
    // The lost inode had the only link to its copies, and nothing else tells its age.
    if (number != context.created_directory) {
      context.add_action(
          "{}: its inode is new, so it is unreadable in those of the snapshots '{}' that have it",
          context.describe_inode(number), fmt::join(names, "', '"));
    }
  }
  DeadListWriter writer(context, std::move(context.retention_entries));
  if (context.snapshots.current_epoch > 0) {
    CO_TRY(co_await writer.write_files());
  }
  CO_TRY(co_await writer.write_damage_list());
  writer.claim_units();
  co_return {};
}

}  // namespace rollfs
