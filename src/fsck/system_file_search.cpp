// Finds the snapshot table and the quota limits after the loss of the system record. Their blocks
// are allocated, and have no other owner.
#include "disk/zero_filling_read.h"
#include "format/snapshot_table.h"
#include "fsck/bitmap.h"
#include "fsck/passes.h"
#include "fsck/repair_passes.h"
#include "wal/system_file_reader.h"

namespace rollfs {
namespace {

constexpr uint64_t kMaxReadBlockCount = kMiB / kBlockSize;
constexpr size_t kMaxConcurrentGroupCount = 32;

using BlockSet = boost::icl::interval_set<BlockNumber>;

void add_blocks(BlockSet& blocks, BlockNumber first, uint64_t count) {
  blocks.add(boost::icl::interval<BlockNumber>::right_open(first, first + count));
}

void add_retained_blocks(BlockSet& blocks, const std::vector<SlotEntry>& entries) {
  for (const SlotEntry& entry : entries) {
    if (entry.kind == SlotEntryKind::kRetainedBlocks) {
      add_blocks(blocks, entry.number, entry.detail);
    }
  }
}

bool is_snapshot_table(ByteSpan bytes) { return decode_snapshot_table(bytes).has_value(); }

bool has_quota_limits(ByteSpan bytes, const Superblock& superblock) {
  const Result<QuotaLimits> limits = decode_quota_limits(bytes, superblock);
  return limits && !limits->limits.empty() && !is_snapshot_table(bytes) &&
         !decode_slot_entries(bytes, superblock);
}

class SystemFileSearch {
 public:
  explicit SystemFileSearch(RepairContext& context) : context_(context) {}

  Task<Result<>> read_unowned_files() {
    context_.sort_claims();
    std::vector<Task<Result<>>> tasks;
    tasks.reserve(context_.superblock.group_count);
    for (GroupIndex group = 0; group < context_.superblock.group_count; ++group) {
      tasks.push_back(search_group(group));
    }
    CO_TRY(co_await context_.run_phase("searching for system files", std::move(tasks),
                                       kMaxConcurrentGroupCount));
    for (const auto& [block, checksum] : blocks_) {
      if (successors_.contains({block, checksum})) {
        continue;
      }
      SystemFileContent file = CO_TRY(
          co_await read_system_file({block, checksum}, context_.superblock,
                                    std::bind_front(&VolumeReader::read_block, &context_.reader)));
      if (!file.damage) {
        files_[std::move(file.bytes)].push_back({block, checksum});
      }
    }
    co_return co_await drop_retained_files();
  }

  // Sets the pointers of `name` and its copy, unless no content or several ones match. Only leaked
  // blocks can hold an earlier version, and nothing tells which is the latest.
  bool restore_pointers(SystemRecord& record, SystemFile name,
                        const std::function<bool(ByteSpan)>& is_match) const {
    std::vector<std::vector<BlockPointer>> matches;
    for (const auto& [bytes, pointers] : files_) {
      if (!pointers.empty() && is_match(bytes)) {
        matches.push_back(pointers);
      }
    }
    std::vector<BlockPointer> pointers =
        matches.size() == 1 ? matches.front() : std::vector<BlockPointer>();
    pointers.resize(2);
    record.at(static_cast<size_t>(name)) = pointers.front();
    record.at(static_cast<size_t>(get_other_copy(name).value_or(name))) = pointers.back();
    return matches.size() == 1;
  }

 private:
  Task<Result<BlockSet>> read_retained_blocks(DeadListIndex index) {
    BlockSet blocks;
    for (const auto& [snapshot, list] : index.lists) {
      for (BlockPointer pointer = list.first_page; pointer.block != 0;) {
        const Metadata block = CO_TRY(co_await context_.reader.read_block(pointer));
        const DeadListPage page = CO_TRY(decode_dead_list_page(block, context_.superblock));
        add_retained_blocks(blocks, page.entries);
        pointer = page.next;
      }
    }
    co_return blocks;
  }

  // A snapshot also retains unwritten blocks, which can hold earlier versions of all system files.
  // The current index of the dead lists is the one that accounts for the most blocks.
  Task<Result<>> drop_retained_files() {
    BlockSet retained;
    for (const auto& [bytes, pointers] : files_) {
      if (Result<DeadListIndex> index = decode_dead_list_index(bytes, context_.superblock)) {
        const BlockSet blocks =
            CO_TRY(ignore_damage(co_await read_retained_blocks(std::move(*index))))
                .value_or(BlockSet()) &
            searched_blocks_;
        if (blocks.size() > retained.size()) {
          retained = blocks;
        }
      }
    }
    add_retained_blocks(retained, context_.slots.retention_entries);
    for (auto& [bytes, pointers] : files_) {
      std::erase_if(pointers, [&](BlockPointer pointer) {
        return boost::icl::contains(retained, pointer.block);
      });
    }
    co_return {};
  }

  Task<Result<>> search_group(GroupIndex group) {
    const Superblock& superblock = context_.superblock;
    std::optional<GroupHeader> header = context_.groups[group].header;
    if (!header) {
      co_return {};
    }
    const std::optional<Bitmap> bitmap = CO_TRY(ignore_damage(
        co_await Bitmap::read(context_.reader, superblock, group, UnitKind::kBlock,
                              header->get_summary(UnitKind::kBlock).initialized_sector_count)));
    if (!bitmap) {
      co_return {};
    }
    const BlockNumber first_block = superblock.get_first_unit(group, UnitKind::kBlock);
    for (const UnitRange range : context_.list_unowned_units(
             UnitKind::kBlock, {first_block, superblock.blocks_per_group})) {
      const uint64_t end = std::min(range.first + range.count - first_block, bitmap->get_size());
      for (uint64_t index = range.first - first_block; index < end;) {
        const uint64_t begin = bitmap->find_bit(index, end, true);
        index = bitmap->find_bit(begin, std::min(end, begin + kMaxReadBlockCount), false);
        if (begin < index) {
          CO_TRY(co_await search_blocks({first_block + begin, index - begin}));
        }
      }
    }
    co_return {};
  }

  Task<Result<>> search_blocks(UnitRange range) {
    const Superblock& superblock = context_.superblock;
    add_blocks(searched_blocks_, range.first, range.count);
    const Buffer data = CO_TRY(co_await read_or_zero_fill(context_.disk, range.first * kBlockSize,
                                                          range.count * kBlockSize));
    for (uint64_t index = 0; index < range.count; ++index) {
      const BlockNumber number = range.first + index;
      const ByteSpan bytes = data.get_span().subspan(index * kBlockSize, kBlockSize);
      const Result<SystemBlock> block = decode_system_block(
          decode_metadata(bytes, superblock.volume_id, number * kBlockSize).value_or(Metadata()),
          superblock);
      if (block && !boost::icl::contains(context_.unused_blocks, number)) {
        blocks_.emplace(number, compute_block_checksum(bytes, superblock));
        successors_.emplace(block->next.block, block->next.checksum);
      }
    }
    co_return {};
  }

  RepairContext& context_;
  BlockSet searched_blocks_;
  std::set<std::pair<BlockNumber, Checksum>> blocks_;
  std::set<std::pair<BlockNumber, Checksum>> successors_;
  std::map<Bytes, std::vector<BlockPointer>> files_;  // The first blocks, by the content.
};

}  // namespace

Task<Result<>> recover_system_record(RepairContext& context) {
  if (!context.superblock.has_format_2) {
    co_return {};
  }
  const std::optional<Metadata> sector =
      CO_TRY(ignore_damage(co_await read_system_sector(context)));
  const Result<SystemRecord> stored =
      sector ? decode_system_record(*sector, context.superblock) : make_error(kErrorCorrupt);
  const bool is_unwritten = sector == Metadata();
  const auto is_lost = [&](SystemFile name) {
    return !stored || is_unwritten || stored->at(static_cast<size_t>(name)) == kLostPointer;
  };
  const bool lacks_table =
      is_lost(SystemFile::kSnapshotTable) && context.superblock.has_snapshot_table;
  // A node takes an erased record for that of a new volume, and replaces it without a mark.
  const auto is_empty = [&](SystemFile name) {
    return stored && stored->at(static_cast<size_t>(name)) == BlockPointer();
  };
  const bool may_lack_limits =
      is_lost(SystemFile::kQuotaLimits) ||
      (is_empty(SystemFile::kQuotaLimits) && is_empty(SystemFile::kSnapshotTable) &&
       context.result.before.leaked_block_count > 0);
  if (!lacks_table && !may_lack_limits) {
    co_return {};
  }
  SystemFileSearch search(context);
  CO_TRY(co_await search.read_unowned_files());
  SystemRecord record = stored.value_or(SystemRecord());
  if (lacks_table &&
      search.restore_pointers(record, SystemFile::kSnapshotTable, is_snapshot_table)) {
    context.add_action("restored the snapshot table, which record 0 had lost");
  }
  if (may_lack_limits) {
    if (search.restore_pointers(record, SystemFile::kQuotaLimits, [&](ByteSpan bytes) {
          return has_quota_limits(bytes, context.superblock);
        })) {
      context.add_action("restored the quota limits, which record 0 had lost");
    } else if ((!is_unwritten || context.superblock.has_quota_limits) &&
               is_lost(SystemFile::kQuotaLimits)) {
      context.add_action("any quota limits are lost; set them again with `rollfs quota set`");
    }
  }
  if (stored == record) {
    co_return {};
  }
  co_return co_await context.write_sectors({context.make_record(
      kSystemRecord, MetadataType::kSystemRecord, encode_system_record(record))});
}

}  // namespace rollfs
