// Decides which unused blocks must stay unused, because a late write may land in them.
#pragma once

#include "format/view.h"
#include "runtime/event_loop.h"
#include "runtime/task.h"

namespace rollfs {

class WithheldBlocks {
 public:
  explicit WithheldBlocks(EventLoop& loop) : loop_(loop) {}

  // Returns true if the ranges differ from those of the previous view.
  bool apply_view(const View& view);

  [[nodiscard]] bool is_withholding() const {
    return !ranges_.empty() && loop_.get_time() >= shortage_expiry_;
  }
  // Returns the withheld ranges that overlap `range`.
  [[nodiscard]] std::span<const WithheldRange> find_ranges(DiskRange range) const {
    return is_withholding() ? find_overlaps(ranges_, range) : std::span<const WithheldRange>();
  }

  // Returns once the newest range has been withheld for kMinQuarantineDuration.
  Task<> wait_for_min_duration() const;
  // For a volume without other free blocks: waits as above, and then withholds nothing for a while.
  Task<> start_shortage();

 private:
  EventLoop& loop_;
  std::vector<WithheldRange> ranges_;
  TimePoint min_duration_end_ = TimePoint::min();
  TimePoint shortage_expiry_ = TimePoint::min();
};

}  // namespace rollfs
