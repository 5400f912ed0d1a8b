#include <algorithm>

#include "fsck/inode_writer.h"
#include "fsck/lost_and_found.h"
#include "fsck/repair_passes.h"

namespace rollfs {
namespace {

constexpr size_t kMaxConcurrentInodeCount = 16;

// Nothing tells which owner of a block is the damaged one, so both keep its content.
void plan_copies_of_shared_blocks(RepairContext& context, GroupIndex group) {
  const BlockNumber first_block = context.superblock.get_first_unit(group, UnitKind::kBlock);
  const Claim* farthest = nullptr;
  for (const Claim& claim : context.groups[group].get_claims(UnitKind::kBlock)) {
    if (farthest != nullptr && claim.first_index < farthest->get_end()) {
      const RecordNumber number = claim.owner.get_inode_number();
      const UnitRange shared{first_block + claim.first_index,
                             std::min(claim.get_end(), farthest->get_end()) - claim.first_index};
      context.rewrites[number].shared_blocks.push_back(shared);
      context.add_correction(
          number,
          fmt::format("copied {} blocks that it shared with {}; one of the two is wrong",
                      shared.count, context.describe_inode(farthest->owner.get_inode_number())));
    }
    if (farthest == nullptr || claim.get_end() > farthest->get_end()) {
      farthest = &claim;
    }
  }
}

// An inode that does not fit stays as it is, and keeps its claims.
Task<Result<>> rewrite_inode(RepairContext& context, RepairAllocator& allocator,
                             RecordNumber number,
                             std::map<RecordNumber, InodeWriter>& finished_writers) {
  const InodeRewrite& rewrite = context.rewrites.at(number);
  InodeWriter writer(context, allocator, number);
  const Result<> result = co_await writer.write_inode(rewrite);
  if (!result) {
    context.add_action("{}: not repaired: {}", context.describe_inode(number),
                       result.error().to_string());
    co_return result.error().code == ENOSPC ? Result<>() : result;
  }
  for (const std::string& correction : rewrite.corrections) {
    context.add_action("{}: {}", context.describe_inode(number), correction);
  }
  finished_writers.emplace(number, std::move(writer));
  co_return {};
}

void replace_claims(RepairContext& context, const std::map<RecordNumber, InodeWriter>& writers) {
  for (GroupState& group : context.groups) {
    for (std::vector<Claim>& claims : group.claims) {
      std::erase_if(claims, [&](const Claim& claim) {
        return writers.contains(claim.owner.get_inode_number());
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

// A later repair would salvage their entries.
Task<Result<>> erase_replaced_buckets(RepairContext& context) {
  std::vector<RecordNumber> records = context.pending_name_records;
  for (const auto& [directory, record] : context.buckets) {
    records.push_back(record);
  }
  std::erase_if(records, [&](RecordNumber record) { return is_claimed(context, record); });
  return context.erase_records(records);
}

}  // namespace

Task<Result<>> rewrite_inodes(RepairContext& context) {
  if (!context.discarded_inodes.empty()) {
    CO_TRY(co_await context.erase_records(context.discarded_inodes));
    context.add_action("freed {} inodes without a link or a usable content",
                       context.discarded_inodes.size());
  }
  context.sort_claims();
  RepairAllocator allocator(context);
  if (!context.unreachable_inodes.empty()) {
    const Result<> result = co_await plan_lost_and_found(context, allocator);
    if (!result && result.error().code != ENOSPC) {
      co_return result;
    }
  }
  for (GroupIndex group = 0; group < context.superblock.group_count; ++group) {
    plan_copies_of_shared_blocks(context, group);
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
  // The buckets of a directory that was not rewritten are still claimed.
  co_return co_await erase_replaced_buckets(context);
}

}  // namespace rollfs
