#include "fsck/repair_allocator.h"

namespace rollfs {

Result<UnitRange> RepairAllocator::allocate_units(UnitKind kind, uint64_t max_count) {
  const Superblock& superblock = context_->superblock;
  Cursor& cursor = cursors_.at(static_cast<size_t>(kind));
  while (cursor.group < superblock.group_count) {
    const std::vector<Claim>& claims = context_->groups[cursor.group].get_claims(kind);
    const bool has_claim = cursor.claim_index < claims.size();
    const uint64_t gap_end =
        has_claim ? claims[cursor.claim_index].first_index : superblock.get_units_per_group(kind);
    if (cursor.unit_index < gap_end) {
      UnitRange range{superblock.get_first_unit(cursor.group, kind) + cursor.unit_index,
                      std::min(max_count, gap_end - cursor.unit_index)};
      const uint64_t offset = range.first * kBlockSize;
      const std::span<const WithheldRange> withheld =
          find_overlaps(context_->withheld_ranges, {offset, range.count * kBlockSize});
      // Records are redirected instead.
      if (kind == UnitKind::kBlock && !withheld.empty()) {
        if (withheld.front().offset < offset + kBlockSize) {
          cursor.unit_index += divide_rounding_up(withheld.front().get_end() - offset, kBlockSize);
          continue;
        }
        range.count = (withheld.front().offset - offset) / kBlockSize;
      }
      cursor.unit_index += range.count;
      return range;
    }
    if (has_claim) {
      cursor.unit_index = std::max(cursor.unit_index, claims[cursor.claim_index++].get_end());
    } else {
      cursor = {.group = cursor.group + 1};
    }
  }
  return make_error(ENOSPC, "the volume has no free {}",
                    kind == UnitKind::kBlock ? "block" : "record");
}

}  // namespace rollfs
