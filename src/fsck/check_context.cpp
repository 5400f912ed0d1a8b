#include "fsck/check_context.h"

#include <sys/stat.h>

#include <algorithm>

#include "format/record_copy.h"
#include "format/system_files.h"
#include "runtime/combinators.h"

namespace rollfs {
namespace {

Task<Result<>> run_step(const CheckContext& context, Task<Result<>> task, FsckProgress& progress) {
  CO_TRY(co_await task);
  ++progress.completed_count;
  context.report_progress(progress);
  co_return {};
}

}  // namespace

std::string Owner::to_string() const {
  if (value_ == kSystemRecord) {
    return "a system file";
  }
  if (*this == from_snapshots()) {
    return "a snapshot";
  }
  return is_inode() ? fmt::format("inode {}", value_)
                    : fmt::format("the table of slot {}", value_ & ~kSlotFlag);
}

Task<Result<>> CheckContext::report_damage(std::string_view subject, uint64_t number,
                                           Task<Result<>> task) {
  Result<> result = co_await task;
  if (!result && result.error().code == kErrorCorrupt) {
    add_problem("{} {}: {}", subject, number, result.error().to_string());
    co_return {};
  }
  co_return result;
}

void CheckContext::report_progress(const FsckProgress& progress) const {
  if (handle_progress) {
    handle_progress(progress);
  }
}

Task<Result<>> CheckContext::run_phase(std::string_view phase, std::vector<Task<Result<>>> tasks,
                                       size_t max_concurrency) const {
  FsckProgress progress{.phase = phase, .total_count = tasks.size()};
  std::vector<Task<Result<>>> steps;
  steps.reserve(tasks.size());
  for (Task<Result<>>& task : tasks) {
    steps.push_back(run_step(*this, std::move(task), progress));
  }
  co_return co_await run_all(loop, std::move(steps), max_concurrency);
}

void CheckContext::claim_units(UnitKind kind, uint64_t first, uint32_t count, Owner owner) {
  if (observer != nullptr) {
    return;
  }
  const GroupIndex group = superblock.get_group_of(kind, first);
  const auto first_index = static_cast<uint32_t>(first - superblock.get_first_unit(group, kind));
  std::vector<Claim>& claims = groups.at(group).get_claims(kind);
  if (!claims.empty() && claims.back().owner == owner &&
      claims.back().first_index + claims.back().count == first_index) {
    claims.back().count += count;
  } else {
    claims.push_back({.first_index = first_index, .count = count, .owner = owner});
  }
  if (owner.is_inode()) {
    (kind == UnitKind::kBlock ? report.used_block_count : report.used_record_count) += count;
  }
}

void CheckContext::claim_blocks(std::span<const BlockNumber> blocks, Owner owner) {
  for (const BlockNumber block : blocks) {
    claim_units(UnitKind::kBlock, block, 1, owner);
  }
}

void CheckContext::sort_claims() {
  for (GroupState& group : groups) {
    std::ranges::for_each(group.claims, std::ranges::sort);
  }
}

std::vector<UnitRange> CheckContext::list_unowned_units(UnitKind kind, UnitRange range) {
  const GroupIndex group = superblock.get_group_of(kind, range.first);
  const uint64_t first_unit = superblock.get_first_unit(group, kind);
  const std::vector<Claim>& claims = groups.at(group).get_claims(kind);
  uint64_t index = range.first - first_unit;
  const uint64_t end = index + range.count;
  std::vector<UnitRange> ranges;
  const auto add_range_until = [&](uint64_t range_end) {
    if (index < range_end) {
      ranges.push_back({first_unit + index, range_end - index});
    }
  };
  auto claim = std::ranges::upper_bound(claims, index, {}, &Claim::first_index);
  for (claim -= claim == claims.begin() ? 0 : 1; claim != claims.end() && claim->first_index < end;
       ++claim) {
    if (claim->owner.is_inode()) {
      add_range_until(claim->first_index);
      index = std::max(index, claim->get_end());
    }
  }
  add_range_until(end);
  return ranges;
}

void CheckContext::add_history(RecordNumber number, const Metadata& record) {
  const RecordHistory history = get_record_history(record);
  latest_epoch = std::max(latest_epoch, history.epoch);
  if (history.previous != 0 && !is_record_copy(record.type) && observer == nullptr) {
    origins.emplace_back(number, record.type);
  }
}

void CheckContext::add_inode_summary(RecordNumber number, const InodeFields& fields) {
  std::vector<InodeSummary>& inodes =
      groups.at(superblock.get_group_of(UnitKind::kRecord, number)).inodes;
  const auto index = static_cast<uint32_t>(number % superblock.records_per_group);
  inodes.insert(std::ranges::upper_bound(inodes, index, {}, &InodeSummary::index),
                {.index = index,
                 .generation = fields.generation,
                 .link_count = fields.link_count,
                 .file_type = static_cast<uint16_t>(fields.mode & S_IFMT),
                 .is_temporary = fields.is_temporary});
  if (observer != nullptr) {
    observer->observe_inode(number, fields);
  }
  if (S_ISDIR(fields.mode)) {
    directories[number] = {.index_record = fields.index_record, .parent = fields.parent};
  }
}

bool CheckContext::is_suspect_inode(InodeId id) {
  const InodeSummary* inode = find_inode(id.number);
  return inode == nullptr || inode->generation != id.generation ||
         suspect_origins.contains(id.number);
}

InodeSummary* CheckContext::find_inode(RecordNumber number) {
  std::vector<InodeSummary>& inodes =
      groups.at(superblock.get_group_of(UnitKind::kRecord, number)).inodes;
  const uint64_t index = number % superblock.records_per_group;
  const auto inode = std::ranges::lower_bound(inodes, index, {}, &InodeSummary::index);
  return inode != inodes.end() && inode->index == index ? &*inode : nullptr;
}

}  // namespace rollfs
