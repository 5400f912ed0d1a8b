#include <algorithm>

#include "fsck/bitmap.h"
#include "fsck/passes.h"

namespace rollfs {
namespace {

constexpr size_t kMaxConcurrentBitmapCount = 32;

std::string_view get_unit_name(UnitKind kind) {
  return kind == UnitKind::kBlock ? "block" : "record";
}

// Compares one bitmap with its claims and its summary.
class BitmapCheck {
 public:
  BitmapCheck(CheckContext& context, GroupIndex group, UnitKind kind, const Bitmap& bitmap)
      : context_(context),
        group_(group),
        kind_(kind),
        unit_name_(get_unit_name(kind)),
        first_unit_(context.superblock.get_first_unit(group, kind)),
        unit_count_(context.superblock.get_units_per_group(kind)),
        bitmap_(bitmap) {}

  void check_claims(std::vector<Claim> claims) {
    std::ranges::sort(claims);
    uint64_t claimed_end = 0;
    if (kind_ == UnitKind::kRecord && group_ == 0) {
      claimed_end = 1;
      if (!bitmap_.is_set(0)) {
        context_.add_problem("the reserved record 0 is free in the bitmap");
      }
    }
    const Claim* farthest = nullptr;  // The claim that ends at `claimed_end`.
    for (const Claim& claim : claims) {
      if (farthest != nullptr && claim.first_index < claimed_end) {
        context_.report.has_shared_blocks |= kind_ == UnitKind::kBlock;
        context_.add_problem("{} {} belongs to both {} and {}", unit_name_,
                             first_unit_ + claim.first_index, farthest->owner.to_string(),
                             claim.owner.to_string());
      }
      check_unclaimed_range(claimed_end, claim.first_index);
      const uint64_t end = claim.get_end();
      if (bitmap_.count_set_bits(claim.first_index, end) != claim.count) {
        context_.add_problem("{} {} belongs to {}, but is free in the bitmap", unit_name_,
                             first_unit_ + bitmap_.find_bit(claim.first_index, end, false),
                             claim.owner.to_string());
      }
      if (end > claimed_end) {
        claimed_end = end;
        farthest = &claim;
      }
    }
    check_unclaimed_range(claimed_end, unit_count_);
  }

  void check_summary(const BitmapSummary& summary) {
    const uint64_t free_count = unit_count_ - bitmap_.count_set_bits(0, unit_count_);
    if (free_count != summary.free_count) {
      context_.add_problem("group {}: the bitmap has {} free {}s, but the header counts {}", group_,
                           free_count, unit_name_, summary.free_count);
    }
    const uint64_t full_count = std::min(
        summary.first_free_sector * context_.superblock.get_bits_per_bitmap_sector(), unit_count_);
    if (bitmap_.count_set_bits(0, full_count) != full_count) {
      context_.add_problem("group {}: a {} is free before the first free bitmap sector, {}", group_,
                           unit_name_, summary.first_free_sector);
    }
    if (bitmap_.count_set_bits(unit_count_, bitmap_.get_size()) > 0) {
      context_.add_problem("group {}: a bit is set past the last {}", group_, unit_name_);
    }
  }

 private:
  void check_unclaimed_range(uint64_t begin, uint64_t end) {
    const uint64_t leaked_count = bitmap_.count_set_bits(begin, end);
    if (leaked_count > 0) {
      FsckReport& report = context_.report;
      (kind_ == UnitKind::kBlock ? report.leaked_block_count : report.leaked_record_count) +=
          leaked_count;
      context_.add_problem("{0} leaked {1}s from {1} {2} are allocated, but have no owner",
                           leaked_count, unit_name_,
                           first_unit_ + bitmap_.find_bit(begin, end, true));
    }
  }

  CheckContext& context_;
  GroupIndex group_;
  UnitKind kind_;
  std::string_view unit_name_;
  uint64_t first_unit_;
  uint64_t unit_count_;
  const Bitmap& bitmap_;
};

Task<Result<>> check_group_bitmap(CheckContext& context, GroupIndex group, UnitKind kind) {
  GroupState& state = context.groups[group];
  const BitmapSummary summary = state.header->get_summary(kind);
  const Bitmap bitmap = CO_TRY(co_await Bitmap::read(context.reader, context.superblock, group,
                                                     kind, summary.initialized_sector_count));
  BitmapCheck check(context, group, kind, bitmap);
  check.check_claims(std::move(state.get_claims(kind)));
  if (state.header != kUnopenedGroupHeader) {
    check.check_summary(summary);
  }
  if (state.header->has_format_2() &&
      summary.sums != compute_bitmap_sums(bitmap.get_bytes(), kind, context.superblock)) {
    context.add_problem("group {}: the {} bitmap does not match the sums in the header", group,
                        get_unit_name(kind));
  }
  co_return {};
}

void check_usage_counter(CheckContext& context, UnitKind kind, uint64_t used_count) {
  const uint64_t counted = context.slots.used_counts.at(static_cast<size_t>(kind));
  if (counted != used_count) {
    context.add_problem("files and directories use {} {}s, but the slot headers count {}",
                        used_count, get_unit_name(kind), static_cast<int64_t>(counted));
  }
}

}  // namespace

Task<Result<>> check_allocation(CheckContext& context) {
  CO_TRY(co_await check_system_files(context));
  CO_TRY(co_await check_quotas(context));
  CO_TRY(co_await check_snapshots(context));
  std::vector<Task<Result<>>> tasks;
  for (GroupIndex group = 0; group < context.superblock.group_count; ++group) {
    if (const auto& damage = context.groups[group].header_damage) {
      context.add_problem("group {}: one copy of the header: {}", group, damage->to_string());
    }
    if (context.groups[group].header) {
      for (const UnitKind kind : {UnitKind::kRecord, UnitKind::kBlock}) {
        tasks.push_back(context.report_damage("bitmap of group", group,
                                              check_group_bitmap(context, group, kind)));
      }
    }
  }
  CO_TRY(
      co_await context.run_phase("checking bitmaps", std::move(tasks), kMaxConcurrentBitmapCount));
  check_usage_counter(context, UnitKind::kRecord, context.report.used_record_count);
  check_usage_counter(context, UnitKind::kBlock, context.report.used_block_count);
  co_return {};
}

}  // namespace rollfs
