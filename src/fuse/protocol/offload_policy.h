// Decides when other threads write the replies to READ requests.
#pragma once

#include "base/units.h"

namespace rollfs {

// Handing a reply to another thread costs CPU time and latency. It pays only while the replies are
// a large part of the event loop's work, and requests queue for that loop. See
// journal/reply-writers.md.
class OffloadPolicy {
 public:
  // Call one of these after each attempt to read a request.
  void record_request();
  void record_empty_queue();
  // Counts a reply with `size` bytes of data, and returns true if another thread should write it.
  bool record_reply(size_t size, TimePoint now);

 private:
  int queue_credit_ = 0;  // Rises while requests wait for the loop.
  bool was_queue_empty_ = true;
  TimePoint window_end_;
  Duration window_cost_{};  // The estimated time of writing the replies of the current window.
  bool was_window_busy_ = false;
};

}  // namespace rollfs
