// Bounds the memory of pending requests, by leaving further ones in the kernel's queue.
#pragma once

#include <deque>
#include <functional>

#include "fuse/state/request_queue.h"
#include "node/frontend/request_scheduler.h"

namespace rollfs {

// The kernel's queue is first in, first out, and a pending request can depend on an unread one: it
// waits for an invalidation, which waits for a page READ or a write-back. So the limit yields
// whenever that may be the case. See journal/request-scheduling.md.
class RequestMemoryLimiter {
 public:
  struct Dependencies {
    EventLoop& loop;
    FuseChannel channel;
    RequestQueue& requests;
    const RequestScheduler& scheduler;
    std::function<bool()> is_invalidating_pages;
    std::function<bool()> has_blocking_job;  // A worker thread waits in the kernel.
  };

  RequestMemoryLimiter(Dependencies dependencies, size_t max_memory_size)
      : dependencies_(std::move(dependencies)), max_memory_size_(max_memory_size) {}

  // Call it before each read of a request, and then wait_for_memory() if it returns true.
  [[nodiscard]] bool check_full() {
    is_full_ = is_full_ && is_over_limit();
    return is_over_limit();
  }
  // True while the kernel may have requests that are left unread.
  [[nodiscard]] bool is_over_limit() const { return has_reached(max_memory_size_); }
  [[nodiscard]] bool is_half_full() const { return has_reached(max_memory_size_ / 2); }
  Task<> wait_for_memory();
  // Returns a time by which the kernel had queued `request`, which has just been read.
  TimePoint estimate_arrival_time(const Request& request, TimePoint now) {
    return marker_times_.empty() ? now : take_marker_time(request);
  }
  static bool is_time_marker(const Request& request) {
    return request.header.opcode == FUSE_NOTIFY_REPLY && request.header.unique == 0;
  }
  // A killed process exits only when the FLUSH of each of its descriptors is answered.
  void admit_exiting_process();
  // Returns the memory of each burst to the system. Never finishes.
  Task<> trim_after_bursts();

 private:
  // Requests that wait for a lost node must not block the others.
  [[nodiscard]] bool has_reached(size_t limit) const {
    return dependencies_.requests.get_memory_size() >= limit &&
           !dependencies_.scheduler.has_unreachable_node();
  }
  void send_time_marker(TimePoint now);
  TimePoint take_marker_time(const Request& request);

  Dependencies dependencies_;
  size_t max_memory_size_;
  bool is_full_ = false;  // At each read since the stall started.
  TimePoint stall_start_;
  size_t stall_peak_size_ = 0;
  std::deque<TimePoint> marker_times_;  // Of the time markers in the kernel's queue.
  TimePoint exit_deadline_;             // The limit does not apply before this time.
};

}  // namespace rollfs
