#include "fs/space/withheld_blocks.h"

#include "base/log.h"
#include "base/probe.h"

namespace rollfs {
namespace {

constexpr Duration kShortageDuration = 60s;

}  // namespace

bool WithheldBlocks::apply_view(const View& view) {
  const TimePoint write_time = estimate_write_time(view);
  std::vector<WithheldRange> ranges = view.quarantine.withheld_ranges;
  std::erase_if(ranges, [this](const WithheldRange& range) {
    return range.get_end() <= superblock_.get_group_offset(0);
  });
  if (ranges == ranges_) {
    return false;
  }
  const auto is_new = [this](const WithheldRange& range) {
    return std::ranges::count(find_overlaps(ranges_, range), range) == 0;
  };
  if (std::ranges::any_of(ranges, is_new)) {
    min_duration_end_ = std::max(min_duration_end_, write_time + kMinQuarantineDuration);
    shortage_expiry_ = TimePoint::min();
  }
  ranges_ = ranges;
  return true;
}

// Counting from the replay instead would add the whole minimum to the stall of a recovery.
TimePoint WithheldBlocks::estimate_write_time(const View& view) {
  std::erase_if(eviction_times_,
                [&](const auto& entry) { return view.find_recovery(entry.first) == nullptr; });
  std::optional<TimePoint> write_time;
  for (const PendingRecovery& recovery : view.recoveries) {
    const TimePoint time = eviction_times_.try_emplace(recovery.id, loop_.get_time()).first->second;
    if (recovery.replayer != NodeId{}) {
      write_time = std::max(write_time.value_or(time), time);
    }
  }
  return write_time.value_or(loop_.get_time());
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
