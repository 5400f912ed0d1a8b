#include "fs/space/write_targets.h"

namespace rollfs {

WriteTargets::~WriteTargets() {
  for (const TablePosition position : positions_) {
    table_.erase(position);
  }
}

Task<Result<>> WriteTargets::add_unwritten_blocks(const ExtentTree& extents, uint64_t begin,
                                                  uint64_t end) {
  CO_TRY(co_await volume_.log.wait_for_capacity());
  for (const Extent& extent : extents.find(begin, end)) {
    if (extent.is_unwritten && volume_.has_format_2()) {
      const Extent part = extent.clip_to(begin, end);
      positions_.push_back(table_.insert({SlotEntryKind::kWriteTarget, part.value, part.length}));
    }
  }
  if (!positions_.empty()) {
    CO_TRY(co_await volume_.log.commit());
  }
  co_return {};
}

}  // namespace rollfs
