#include <algorithm>

#include "format/system_files.h"
#include "fsck/inode_writer.h"
#include "fsck/lost_and_found.h"
#include "fsck/repair_passes.h"

namespace rollfs {
namespace {

constexpr size_t kMaxConcurrentInodeCount = 16;

// The inodes that claim the same blocks, and the count of those.
using BlockConflicts = std::map<std::pair<RecordNumber, RecordNumber>, uint64_t>;

// Nothing tells which owner of a block is the damaged one, so both keep its content.
void plan_copies_of_shared_blocks(RepairContext& context, GroupIndex group,
                                  BlockConflicts& conflicts) {
  const BlockNumber first_block = context.superblock.get_first_unit(group, UnitKind::kBlock);
  const Claim* farthest = nullptr;
  for (const Claim& claim : context.groups[group].get_claims(UnitKind::kBlock)) {
    if (farthest != nullptr && claim.first_index < farthest->get_end()) {
      RecordNumber number = claim.owner.get_inode_number();
      RecordNumber other_number = farthest->owner.get_inode_number();
      if (number == kSystemRecord) {
        std::swap(number, other_number);  // The quota limits stay where they are.
      }
      const UnitRange shared{first_block + claim.first_index,
                             std::min(claim.get_end(), farthest->get_end()) - claim.first_index};
      context.rewrites[number].shared_blocks.push_back(shared);
      conflicts[{number, other_number}] += shared.count;
    }
    if (farthest == nullptr || claim.get_end() > farthest->get_end()) {
      farthest = &claim;
    }
  }
}

// Removes from `files` those that `directory` lists.
Task<Result<>> find_paths_in_directory(RepairContext& context, RecordNumber directory,
                                       std::set<RecordNumber>& files) {
  if (files.empty()) {
    co_return {};
  }
  const DirectoryContents contents =
      CO_TRY(co_await salvage_directory_contents(context, directory));
  for (const BucketEntry& entry : contents.entries) {
    if (files.erase(entry.inode.number) > 0) {
      context.file_paths.emplace(entry.inode.number, context.get_path(directory, entry.name));
    }
  }
  co_return {};
}

Task<Result<>> find_paths_of_affected_files(RepairContext& context,
                                            const BlockConflicts& conflicts) {
  std::set<RecordNumber> files = context.unused_block_owners;
  for (const auto& [number, rewrite] : context.rewrites) {
    files.insert(number);
  }
  for (const auto& [owners, block_count] : conflicts) {
    files.insert(owners.second);
  }
  std::erase_if(files, [&](RecordNumber number) {
    return context.links.contains(number) || context.file_paths.contains(number);
  });
  std::vector<Task<Result<>>> tasks;
  tasks.reserve(context.links.size());
  for (const auto& [directory, link] : context.links) {
    tasks.push_back(find_paths_in_directory(context, directory, files));
  }
  co_return co_await context.run_phase("finding paths", std::move(tasks), kMaxConcurrentInodeCount);
}

// These lines do not depend on a rewrite. The bitmaps and slot tables are their only evidence.
void report_unreliable_contents(RepairContext& context, const BlockConflicts& conflicts) {
  for (const RecordNumber number : context.unused_block_owners) {
    context.add_action("{}: may have the data of another file, because its blocks were marked free",
                       context.describe_inode(number));
  }
  for (const auto& [owners, block_count] : conflicts) {
    context.add_action("{}: shares {} blocks with {}; one of the two is wrong",
                       context.describe_inode(owners.second), block_count,
                       context.describe_inode(owners.first));
    context.add_correction(owners.first,
                           fmt::format("copied {} blocks that it shared", block_count));
  }
}

// An inode that does not fit stays as it is, and keeps its claims.
Task<Result<>> rewrite_inode(RepairContext& context, RepairAllocator& allocator,
                             RecordNumber number,
                             std::map<RecordNumber, InodeWriter>& finished_writers) {
  const InodeRewrite& rewrite = context.rewrites.at(number);
  InodeWriter writer(context, allocator, number);
  const Result<> result = co_await writer.prepare_inode(rewrite);
  if (!result) {
    context.add_action("{}: not repaired: {}", context.describe_inode(number),
                       result.error().to_string());
    if (const uint32_t generation = context.find_inode(number)->generation;
        context.slots.truncations.contains({number, generation})) {
      context.slot_entries.push_back({SlotEntryKind::kTruncation, number, generation});
    }
    co_return result.error().code == ENOSPC ? Result<>() : result;
  }
  for (const std::string& correction : rewrite.corrections) {
    context.add_action("{}: {}", context.describe_inode(number), correction);
  }
  CO_TRY(co_await writer.write_inode());
  finished_writers.emplace(number, std::move(writer));
  co_return {};
}

// Also drops the claims of the records of pending names.
void replace_claims(RepairContext& context, const std::map<RecordNumber, InodeWriter>& writers) {
  for (GroupState& group : context.groups) {
    for (std::vector<Claim>& claims : group.claims) {
      std::erase_if(claims, [&](const Claim& claim) {
        return !claim.owner.is_inode() || writers.contains(claim.owner.get_inode_number());
      });
    }
  }
  for (const auto& [number, writer] : writers) {
    for (const auto& [kind, range] : writer.get_units()) {
      context.claim_units(kind, range.first, range.count, Owner::from_inode(number));
    }
  }
  context.sort_claims();
}

bool is_claimed(RepairContext& context, RecordNumber record) {
  const std::vector<Claim>& claims =
      context.groups[context.superblock.get_group_of(UnitKind::kRecord, record)].get_claims(
          UnitKind::kRecord);
  const uint64_t index = record % context.superblock.records_per_group;
  const auto next = std::ranges::upper_bound(claims, index, {}, &Claim::first_index);
  return next != claims.begin() && std::prev(next)->get_end() > index;
}

// A later repair would salvage their entries if it found the index damaged.
Task<Result<>> erase_unclaimed_buckets(RepairContext& context) {
  std::vector<RecordNumber> records;
  for (auto bucket = context.buckets.begin(); bucket != context.buckets.end();) {
    if (is_claimed(context, bucket->second)) {
      ++bucket;
    } else {
      records.push_back(bucket->second);
      bucket = context.buckets.erase(bucket);
    }
  }
  return context.erase_records(records);
}

// Leaves in their records only the names of the directories that were not rewritten. The first
// node that mounts the volume moves those to their buckets.
Task<Result<>> prune_pending_names(RepairContext& context,
                                   const std::map<RecordNumber, InodeWriter>& writers) {
  std::set<std::tuple<RecordNumber, std::string, InodeId>> remaining_names;
  for (const auto& [number, rewrite] : context.rewrites) {
    if (context.links.contains(number) && !writers.contains(number)) {
      const DirectoryContents contents =
          CO_TRY(co_await salvage_directory_contents(context, number));
      for (const BucketEntry& entry : contents.pending_entries) {
        remaining_names.emplace(number, entry.name, entry.inode);
      }
    }
  }
  std::vector<SectorUpdate> updates;
  for (const RecordNumber record : context.pending_name_records) {
    const Metadata sector = CO_TRY(co_await context.reader.read_record(record));
    std::vector<PendingName> names =
        decode_pending_names(sector, context.superblock).value_or(std::vector<PendingName>());
    std::erase_if(names, [&](const PendingName& name) {
      return remaining_names.erase({name.parent.number, name.entry.name, name.entry.inode}) == 0;
    });
    updates.push_back(context.make_record(
        record, names.empty() ? MetadataType::kFreeRecord : MetadataType::kPendingNames,
        encode_pending_names(names)));
    if (!names.empty()) {
      context.slot_entries.push_back({SlotEntryKind::kPendingNames, record});
      context.claim_units(UnitKind::kRecord, record, 1, Owner::from_slot(0));
    }
  }
  context.sort_claims();
  co_return co_await context.write_sectors(std::move(updates));
}

}  // namespace

Task<Result<>> rewrite_inodes(RepairContext& context) {
  CO_TRY(co_await erase_unclaimed_buckets(context));
  RepairAllocator allocator(context);
  if (!context.unreachable_inodes.empty()) {
    const Result<> result = co_await plan_lost_and_found(context, allocator);
    if (!result && result.error().code != ENOSPC) {
      co_return result;
    }
  }
  BlockConflicts conflicts;
  for (GroupIndex group = 0; group < context.superblock.group_count; ++group) {
    plan_copies_of_shared_blocks(context, group, conflicts);
  }
  CO_TRY(co_await find_paths_of_affected_files(context, conflicts));
  report_unreliable_contents(context, conflicts);
  if (!context.discarded_inodes.empty()) {
    context.add_action("freed {} inodes without a link or a usable content",
                       context.discarded_inodes.size());
    CO_TRY(co_await context.erase_records(context.discarded_inodes));
  }

  std::map<RecordNumber, InodeWriter> writers;
  std::vector<Task<Result<>>> tasks;
  tasks.reserve(context.rewrites.size());
  for (const auto& [number, rewrite] : context.rewrites) {
    tasks.push_back(rewrite_inode(context, allocator, number, writers));
  }
  CO_TRY(
      co_await context.run_phase("rewriting inodes", std::move(tasks), kMaxConcurrentInodeCount));
  replace_claims(context, writers);
  CO_TRY(co_await protect_snapshots(context));
  // The buckets of a directory that was not rewritten are still claimed.
  CO_TRY(co_await erase_unclaimed_buckets(context));
  co_return co_await prune_pending_names(context, writers);
}

}  // namespace rollfs
