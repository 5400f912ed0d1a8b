#include <algorithm>

#include "fsck/bitmap.h"
#include "fsck/inode_contents.h"
#include "fsck/passes.h"
#include "fsck/repair_passes.h"
#include "runtime/combinators.h"

namespace rollfs {
namespace {

constexpr size_t kMaxConcurrentTaskCount = 32;

void add_unused_blocks(RepairContext& context, UnitRange blocks) {
  context.unused_blocks.add(
      boost::icl::interval<BlockNumber>::right_open(blocks.first, blocks.first + blocks.count));
}

Task<Result<>> add_blocks_of_orphan(RepairContext& context, InodeId id) {
  const std::optional<Metadata> sector =
      CO_TRY(ignore_damage(co_await context.reader.read_record(id.number)));
  Result<InodeRecord> inode = decode_inode(sector.value_or(Metadata{}), context.superblock);
  if (inode && inode->fields.generation == id.generation && inode->fields.link_count == 0) {
    const InodeContents contents =
        CO_TRY(co_await salvage_inode_contents(context, std::move(*inode)));
    for (const UnitRange blocks : contents.stored_blocks) {
      add_unused_blocks(context, blocks);
    }
  }
  co_return {};
}

Task<Result<>> find_owners_in_group(RepairContext& context, GroupIndex group) {
  GroupState& state = context.groups[group];
  std::optional<Bitmap> bitmap;
  if (state.header) {
    bitmap = CO_TRY(ignore_damage(co_await Bitmap::read(
        context.reader, context.superblock, group, UnitKind::kBlock,
        state.header->get_summary(UnitKind::kBlock).initialized_sector_count)));
  }
  const BlockNumber first_block = context.superblock.get_first_unit(group, UnitKind::kBlock);
  for (const Claim& claim : state.get_claims(UnitKind::kBlock)) {
    const auto blocks = boost::icl::interval<BlockNumber>::right_open(
        first_block + claim.first_index, first_block + claim.get_end());
    if (boost::icl::intersects(context.unused_blocks, blocks) ||
        (bitmap && bitmap->count_set_bits(claim.first_index, claim.get_end()) != claim.count)) {
      context.unused_block_owners.insert(claim.owner.get_inode_number());
    }
  }
  co_return {};
}

}  // namespace

Task<Result<>> read_unused_units(RepairContext& context) {
  CheckContext stored(context.loop, context.disk, context.superblock, {});
  CO_TRY(co_await check_slots(stored));
  context.slots = std::move(stored.slots);
  for (GroupIndex group = 0; group < context.superblock.group_count; ++group) {
    const BlockNumber first_block = context.superblock.get_first_unit(group, UnitKind::kBlock);
    for (const Claim& claim : stored.groups[group].get_claims(UnitKind::kBlock)) {
      add_unused_blocks(context, {first_block + claim.first_index, claim.count});
    }
  }
  std::vector<Task<Result<>>> tasks;
  tasks.reserve(context.slots.orphans.size());
  for (const ListedOrphan& orphan : context.slots.orphans) {
    tasks.push_back(add_blocks_of_orphan(context, orphan.id));
  }
  co_return co_await run_all(context.loop, std::move(tasks), kMaxConcurrentTaskCount);
}

Task<Result<std::optional<Bitmap>>> read_verified_record_bitmap(const RepairContext& context,
                                                                GroupIndex group) {
  const Superblock& superblock = context.superblock;
  std::optional<GroupHeader> header = context.groups[group].header;
  if (!header || context.groups[group].header_damage) {
    co_return std::nullopt;
  }
  const BitmapSummary& summary = header->get_summary(UnitKind::kRecord);
  std::optional<Bitmap> bitmap = CO_TRY(ignore_damage(co_await Bitmap::read(
      context.reader, superblock, group, UnitKind::kRecord, summary.initialized_sector_count)));
  if (!bitmap || header == kUnopenedGroupHeader) {
    co_return bitmap;
  }
  const uint64_t used_count = bitmap->count_set_bits(0, superblock.records_per_group);
  const bool is_consistent =
      used_count + summary.free_count == superblock.records_per_group &&
      (!header->has_format_2() ||
       summary.sums == compute_bitmap_sums(bitmap->get_bytes(), UnitKind::kRecord, superblock));
  co_return is_consistent ? std::move(bitmap) : std::nullopt;
}

Task<Result<bool>> is_record_in_use(const RepairContext& context, RecordNumber record) {
  if (context.slots.free_records.contains(record)) {
    co_return false;
  }
  const Superblock& superblock = context.superblock;
  const GroupIndex group = superblock.get_group_of(UnitKind::kRecord, record);
  const uint64_t index = record % superblock.records_per_group;
  const uint64_t sector_index = index / superblock.get_bits_per_bitmap_sector();
  std::optional<GroupHeader> header = context.groups[group].header;
  if (header && sector_index >= header->get_summary(UnitKind::kRecord).initialized_sector_count) {
    co_return false;
  }
  const std::optional<Metadata> sector = CO_TRY(ignore_damage(co_await context.reader.read_sector(
      superblock.get_bitmap_offset(group, UnitKind::kRecord, sector_index))));
  co_return !sector || !check_bitmap(*sector, superblock) ||
      test_bit(sector->payload, index % superblock.get_bits_per_bitmap_sector());
}

Task<Result<>> find_owners_of_unused_blocks(RepairContext& context) {
  context.sort_claims();
  std::vector<Task<Result<>>> tasks;
  tasks.reserve(context.superblock.group_count);
  for (GroupIndex group = 0; group < context.superblock.group_count; ++group) {
    tasks.push_back(find_owners_in_group(context, group));
  }
  return context.run_phase("reading bitmaps", std::move(tasks), kMaxConcurrentTaskCount);
}

}  // namespace rollfs
