#include <sys/stat.h>

#include <algorithm>

#include "format/inode.h"
#include "fsck/bitmap.h"
#include "fsck/extent_walk.h"
#include "fsck/group_headers.h"
#include "fsck/inode_contents.h"
#include "fsck/passes.h"
#include "fsck/xattr_check.h"
#include "runtime/combinators.h"

namespace rollfs {
namespace {

constexpr uint64_t kScanBatchSize = kMiB;
constexpr size_t kMaxConcurrentGroupCount = 32;
constexpr size_t kMaxConcurrentFileCount = 16;  // Per group.

void check_file_extents(CheckContext& context, RecordNumber number, const InodeFields& fields,
                        const std::vector<Extent>& extents) {
  uint64_t block_count = 0;
  for (const Extent& extent : extents) {
    context.claim_units(UnitKind::kBlock, extent.value, extent.length, Owner::from_inode(number));
    block_count += extent.length;
  }
  if (fields.hole_keeps_blocks || std::ranges::any_of(extents, &Extent::is_unwritten)) {
    ++context.report.preallocated_file_count;
    if (!context.superblock.has_unwritten_extents) {
      context.add_problem(
          "inode {}: it has unwritten extents, but the superblock lacks that feature", number);
    }
  }
  if (block_count != fields.block_count) {
    context.add_problem("inode {}: the extents have {} blocks, but the block count is {}", number,
                        block_count, fields.block_count);
  }
  if (!extents.empty() && !S_ISREG(fields.mode) && !S_ISLNK(fields.mode)) {
    context.add_problem("inode {}: a file of mode {:#o} has extents", number, fields.mode);
  }
  if (fields.link_count == 0) {
    return;  // An orphan may be partly freed.
  }
  if (fields.is_being_freed) {
    context.add_problem("inode {}: it has links, but is marked as being freed", number);
  }
  if (fields.has_unfinished_hole() &&
      !context.slots.truncations.contains({number, fields.generation})) {
    context.add_problem("inode {}: no slot table lists its unfinished hole", number);
  }
  if (fields.has_extents_past_end) {
    if (!context.slots.truncations.contains({number, fields.generation})) {
      context.add_problem("inode {}: no slot table lists its unfinished truncation", number);
    }
  } else if (!fields.has_zeros_past_end &&
             find_data_end(extents) > divide_rounding_up(fields.size, kBlockSize)) {
    context.add_problem("inode {}: an extent ends at block {}, past the size of {} bytes", number,
                        find_data_end(extents), fields.size);
  }
  if (S_ISLNK(fields.mode) && !has_symlink_target(fields, extents)) {
    context.add_problem("inode {}: the symbolic link has no target", number);
  }
}

Task<Result<>> check_file_tree(CheckContext& context, RecordNumber number, InodeRecord inode) {
  const std::vector<Extent> extents = CO_TRY(co_await read_leaf_extents(
      context, std::move(inode.root), TreeKind::kFile, Owner::from_inode(number)));
  check_file_extents(context, number, inode.fields, extents);
  co_return context.verifies_data ? co_await verify_file_data(context, extents) : Result<>();
}

void check_free_record(CheckContext& context, RecordNumber number, const Result<Metadata>& sector) {
  if (sector && sector->type == MetadataType::kInode) {
    const Result<InodeRecord> inode = decode_inode(*sector, context.superblock);
    if (inode && inode->fields.link_count > 0) {
      context.add_problem("record {}: a slot table lists it as unused, but it is a linked inode",
                          number);
    }
  }
}

// Records of other types are checked through the directory that refers to them. A check that
// needs further reads is appended to `tree_checks`.
Result<> check_record(CheckContext& context, RecordNumber number, Result<Metadata> result,
                      std::vector<Task<Result<>>>& tree_checks) {
  if (context.slots.free_records.contains(number)) {
    check_free_record(context, number, result);
    return {};
  }
  const Metadata sector = TRY(std::move(result));
  context.add_history(number, sector);
  if (sector.type != MetadataType::kInode) {
    return {};
  }
  InodeRecord inode = TRY(decode_inode(sector, context.superblock));
  context.add_inode_summary(number, inode.fields);
  add_charge(context.quota_usage, get_quota_charge(number, inode.fields));
  if (inode.fields.xattr_block != 0) {
    tree_checks.push_back(
        context.report_damage("inode", number, check_xattr_block(context, number, inode.fields)));
  }
  if (inode.root.level == 0 && !context.verifies_data) {
    check_file_extents(context, number, inode.fields, inode.root.extents);
  } else {
    tree_checks.push_back(
        context.report_damage("inode", number, check_file_tree(context, number, std::move(inode))));
  }
  return {};
}

Task<Result<>> scan_group(CheckContext& context, GroupIndex group) {
  const Superblock& superblock = context.superblock;
  CO_TRY(co_await read_group_header(context, group));
  GroupHeader header = *context.groups[group].header;
  const Bitmap bitmap =
      CO_TRY(co_await Bitmap::read(context.reader, superblock, group, UnitKind::kRecord,
                                   header.get_summary(UnitKind::kRecord).initialized_sector_count));
  context.groups[group].is_scanned = true;

  const RecordNumber first_record = superblock.get_first_unit(group, UnitKind::kRecord);
  const uint64_t index_limit = std::min(bitmap.get_size(), superblock.records_per_group);
  uint64_t end = group == 0 ? 1 : 0;  // Record 0 is reserved.
  while (true) {
    const uint64_t begin = bitmap.find_bit(end, index_limit, true);
    if (begin >= index_limit) {
      break;
    }
    end = std::min(begin + (kScanBatchSize / superblock.sector_size), index_limit);
    while (!bitmap.is_set(end - 1)) {
      --end;
    }
    auto sectors = CO_TRY(co_await context.reader.read_sectors(
        superblock.get_record_offset(first_record + begin), end - begin));
    std::vector<Task<Result<>>> tree_checks;
    for (uint64_t index = begin; index < end; ++index) {
      if (!bitmap.is_set(index)) {
        continue;
      }
      const RecordNumber number = first_record + index;
      const Result<> result =
          check_record(context, number, std::move(sectors[index - begin]), tree_checks);
      if (!result) {
        context.add_problem("record {}: {}", number, result.error().to_string());
      }
    }
    CO_TRY(co_await run_all(context.loop, std::move(tree_checks), kMaxConcurrentFileCount));
  }
  context.groups[group].inodes.shrink_to_fit();
  co_return {};
}

}  // namespace

Task<Result<>> scan_inodes(CheckContext& context) {
  std::vector<Task<Result<>>> tasks;
  tasks.reserve(context.superblock.group_count);
  for (GroupIndex group = 0; group < context.superblock.group_count; ++group) {
    if (!context.groups[group].is_scanned) {
      tasks.push_back(context.report_damage("group", group, scan_group(context, group)));
    }
  }
  return context.run_phase("checking inodes", std::move(tasks), kMaxConcurrentGroupCount);
}

}  // namespace rollfs
