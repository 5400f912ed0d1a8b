#include "fs/space/withheld_blocks.h"

#include "base/log.h"
#include "base/probe.h"

namespace rollfs {
namespace {

constexpr Duration kShortageDuration = 60s;

}  // namespace

bool WithheldBlocks::apply_view(const View& view) {
  const std::vector<WithheldRange>& ranges = view.quarantine.withheld_ranges;
  if (ranges == ranges_) {
    return false;
  }
  const auto is_new = [this](const WithheldRange& range) {
    return std::ranges::count(find_overlaps(ranges_, range), range) == 0;
  };
  if (std::ranges::any_of(ranges, is_new)) {
    min_duration_end_ = loop_.get_time() + kMinQuarantineDuration;
    shortage_expiry_ = TimePoint::min();
  }
  ranges_ = ranges;
  return true;
}

Task<> WithheldBlocks::wait_for_min_duration() const {
  while (loop_.get_time() < min_duration_end_) {
    co_await sleep_until(min_duration_end_);
  }
}

Task<> WithheldBlocks::start_shortage() {
  co_await wait_for_min_duration();
  if (is_withholding()) {
    count_probe("fs.withheld_blocks_used");
    log_warning("the volume is nearly full, so late writes are tolerated for only {} s",
                kMinQuarantineDuration.count());
    shortage_expiry_ = loop_.get_time() + kShortageDuration;
  }
}

}  // namespace rollfs
