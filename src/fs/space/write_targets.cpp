#include "fs/space/write_targets.h"

namespace rollfs {

WriteTargets::~WriteTargets() {
  for (const TablePosition position : positions_) {
    table_.erase(position);
  }
}

Task<Result<>> WriteTargets::add_ranges(std::vector<BlockRange> ranges) {
  if (ranges.empty()) {
    co_return {};
  }
  CO_TRY(co_await volume_.log.wait_for_capacity());
  for (const auto& [first, count] : ranges) {
    positions_.push_back(
        table_.insert({SlotEntryKind::kWriteTarget, first, static_cast<uint32_t>(count)}));
  }
  co_return co_await volume_.log.commit();
}

Task<Result<>> WriteTargets::add_unwritten_blocks(const ExtentTree& extents, uint64_t begin,
                                                  uint64_t end) {
  std::vector<BlockRange> ranges;
  for (const Extent& extent : extents.find(begin, end)) {
    if (const Extent part = extent.clip_to(begin, end); part.is_unwritten) {
      ranges.push_back({part.value, part.length});
    }
  }
  return add_ranges(std::move(ranges));
}

}  // namespace rollfs
