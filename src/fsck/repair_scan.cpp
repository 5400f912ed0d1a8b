#include <sys/stat.h>

#include "format/record_copy.h"
#include "format/repair_rules.h"
#include "fsck/group_headers.h"
#include "fsck/inode_contents.h"
#include "fsck/repair_passes.h"
#include "runtime/combinators.h"

namespace rollfs {
namespace {

constexpr uint64_t kScanBatchSize = kMiB;
constexpr uint64_t kProbedRecordCount = 64;
constexpr size_t kMaxConcurrentGroupCount = 32;
constexpr size_t kMaxConcurrentFileCount = 16;  // Per group.

// Returns a count of records past which the group has no inode. The header may be stale, so the
// count also covers each further bitmap sector that was written, or whose first records were.
Task<Result<uint64_t>> find_scan_limit(RepairContext& context, GroupIndex group) {
  const Superblock& superblock = context.superblock;
  const VolumeReader& reader = context.reader;
  if (const Result<> result = co_await read_group_header(context, group); !result) {
    co_return result.error().code == kErrorCorrupt ? Result<uint64_t>(superblock.records_per_group)
                                                   : Failure(result.error());
  }
  std::optional<GroupHeader>& header = context.groups[group].header;
  uint64_t sector_index = header->get_summary(UnitKind::kRecord).initialized_sector_count;
  for (; sector_index < superblock.get_bitmap_sector_count(UnitKind::kRecord); ++sector_index) {
    const uint64_t index = sector_index * superblock.get_bits_per_bitmap_sector();
    const RecordNumber first = superblock.get_first_unit(group, UnitKind::kRecord) + index;
    const uint64_t bitmap_end = CO_TRY(co_await reader.find_written_end(
        superblock.get_bitmap_offset(group, UnitKind::kRecord, sector_index), 1));
    const uint64_t record_end = CO_TRY(co_await reader.find_written_end(
        superblock.get_record_offset(first),
        std::min(kProbedRecordCount, superblock.records_per_group - index)));
    if (bitmap_end == 0 && record_end == 0) {
      co_return index;
    }
  }
  co_return superblock.records_per_group;
}

bool is_salvageable(RecordNumber number, const InodeRecord& inode) {
  const InodeFields& fields = inode.fields;
  if (number == kRootInode.number) {
    return S_ISDIR(fields.mode) && fields.generation == kRootInode.generation;
  }
  if (S_ISLNK(fields.mode) &&
      (inode.root.level > 0 || !has_symlink_target(fields, inode.root.extents))) {
    return false;
  }
  return fields.link_count > 0 || !fields.is_being_freed;
}

void add_record(RepairContext& context, RecordNumber number, const Metadata& sector,
                std::vector<Task<Result<>>>& inspections) {
  context.add_history(number, sector);
  if (const RecordHistory history = get_record_history(sector); history.previous != 0) {
    context.histories[number] = history;
  }
  if (sector.type == MetadataType::kDirectoryBucket && number != kRootInode.number) {
    const Result<BucketRecord> bucket = decode_bucket(sector, context.superblock);
    if (bucket && (bucket->block != 0 || !bucket->inline_entries.empty())) {
      context.buckets.emplace(bucket->directory, number);
    }
  }
  if (sector.type == MetadataType::kPendingNames && !sector.payload.empty() &&
      number != kRootInode.number) {
    context.pending_name_records.push_back(number);
    context.claim_units(UnitKind::kRecord, number, 1, Owner::from_slot(0));
    for (PendingName& name :
         decode_pending_names(sector, context.superblock).value_or(std::vector<PendingName>())) {
      context.pending_names.emplace(name.parent, std::move(name.entry));
    }
  }
  if (sector.type != MetadataType::kInode) {
    return;
  }
  Result<InodeRecord> inode = decode_inode(sector, context.superblock);
  if (!inode) {
    return;
  }
  if (!is_salvageable(number, *inode)) {
    context.discarded_inodes.push_back(number);
    return;
  }
  context.add_inode_summary(number, inode->fields);
  // An unused record can hold an old orphan, whose blocks have new owners.
  if (inode->fields.link_count > 0) {
    inspections.push_back(inspect_inode(context, number, std::move(*inode)));
  }
}

Task<Result<>> scan_group(RepairContext& context, GroupIndex group) {
  const Superblock& superblock = context.superblock;
  const uint64_t record_count = CO_TRY(co_await find_scan_limit(context, group));
  const RecordNumber group_start = superblock.get_first_unit(group, UnitKind::kRecord);
  const RecordNumber end = group_start + record_count;
  for (RecordNumber number = std::max(group_start, kRootInode.number); number < end;) {
    const auto sectors = CO_TRY(co_await context.reader.read_sectors(
        superblock.get_record_offset(number),
        std::min(end - number, kScanBatchSize / superblock.sector_size)));
    std::vector<Task<Result<>>> inspections;
    for (const Result<Metadata>& sector : sectors) {
      if (sector) {
        add_record(context, number, *sector, inspections);
      }
      ++number;
    }
    CO_TRY(co_await run_all(context.loop, std::move(inspections), kMaxConcurrentFileCount));
  }
  context.groups[group].inodes.shrink_to_fit();
  co_return {};
}

}  // namespace

Task<Result<>> inspect_inode(RepairContext& context, RecordNumber number, InodeRecord inode) {
  add_charge(context.quota_usage, get_quota_charge(number, inode.fields));
  // mkfs writes the root in the layout of format 1, and no quota counts it.
  if (number != kRootInode.number && is_skipped_by_conversion(inode.fields, context.superblock)) {
    context.add_correction(number, "converted it to disk format 2");
  }
  if (inode.fields.has_extents_past_end || inode.fields.has_unfinished_hole()) {
    context.slots.truncations.emplace(number, inode.fields.generation);
  }
  InodeContents contents = CO_TRY(co_await salvage_inode_contents(context, std::move(inode)));
  for (const UnitRange blocks : contents.stored_blocks) {
    context.claim_units(UnitKind::kBlock, blocks.first, blocks.count, Owner::from_inode(number));
  }
  for (std::string& correction : contents.corrections) {
    context.add_correction(number, std::move(correction));
  }
  co_return {};
}

Task<Result<>> scan_records(RepairContext& context) {
  std::vector<Task<Result<>>> tasks;
  tasks.reserve(context.superblock.group_count);
  for (GroupIndex group = 0; group < context.superblock.group_count; ++group) {
    tasks.push_back(scan_group(context, group));
  }
  CO_TRY(
      co_await context.run_phase("scanning records", std::move(tasks), kMaxConcurrentGroupCount));
  CO_TRY(co_await recover_system_record(context));
  CO_TRY(co_await salvage_snapshot_table(context));
  co_return co_await erase_system_files(context);
}

}  // namespace rollfs
