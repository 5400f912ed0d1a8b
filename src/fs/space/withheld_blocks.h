// Decides which unused blocks must stay unused, because a late write may land in them.
#pragma once

#include <map>

#include "format/superblock.h"
#include "format/view.h"
#include "runtime/event_loop.h"
#include "runtime/task.h"

namespace rollfs {

class WithheldBlocks {
 public:
  WithheldBlocks(EventLoop& loop, const Superblock& superblock)
      : loop_(loop), superblock_(superblock) {}

  // Returns true if the ranges differ from those of the previous view.
  bool apply_view(const View& view);

  [[nodiscard]] bool is_withholding() const {
    return !ranges_.empty() && loop_.get_time() >= shortage_expiry_;
  }
  // Returns the withheld ranges that overlap `range`.
  [[nodiscard]] std::span<const WithheldRange> find_ranges(DiskRange range) const {
    return is_withholding() ? find_overlaps(ranges_, range) : std::span<const WithheldRange>();
  }

  // Returns once the writes that the ranges expect are kMinQuarantineDuration old.
  Task<> wait_for_min_duration() const;
  // For a volume without other free blocks: waits as above, and then withholds nothing for a while.
  Task<> start_shortage();

 private:
  // Returns a time after the issue of the writes for which `view` withholds new ranges.
  TimePoint estimate_write_time(const View& view);

  EventLoop& loop_;
  const Superblock& superblock_;
  std::map<NodeId, TimePoint> eviction_times_;  // Of the pending recoveries.
  std::vector<WithheldRange> ranges_;
  TimePoint min_duration_end_ = TimePoint::min();
  TimePoint shortage_expiry_ = TimePoint::min();
};

}  // namespace rollfs
