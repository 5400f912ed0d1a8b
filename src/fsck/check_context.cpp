#include "fsck/check_context.h"

#include <algorithm>

namespace rollfs {

std::string Owner::to_string() const {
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

void CheckContext::claim_units(UnitKind kind, uint64_t first, uint32_t count, Owner owner) {
  const GroupIndex group = superblock.get_group_of(kind, first);
  const auto first_index = static_cast<uint32_t>(first - superblock.get_first_unit(group, kind));
  std::vector<Claim>& claims = groups.at(group).claims.at(static_cast<size_t>(kind));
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

InodeSummary* CheckContext::find_inode(RecordNumber number) {
  std::vector<InodeSummary>& inodes =
      groups.at(superblock.get_group_of(UnitKind::kRecord, number)).inodes;
  const uint64_t index = number % superblock.records_per_group;
  const auto inode = std::ranges::lower_bound(inodes, index, {}, &InodeSummary::index);
  return inode != inodes.end() && inode->index == index ? &*inode : nullptr;
}

}  // namespace rollfs
