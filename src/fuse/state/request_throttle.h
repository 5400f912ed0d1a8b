// Applies the FairQueue to the requests of the kernel.
#pragma once

#include "fuse/state/request_queue.h"

namespace rollfs {

// The kernel's queue is first in, first out, so it must stay short. Most requests therefore wait
// here before they start. A large WRITE would keep its data meanwhile, so its reply waits instead.
class RequestThrottle {
 public:
  RequestThrottle(EventLoop& loop, RequestQueue& requests, std::function<bool()> has_spare_memory);

  // Call when the kernel has no further request.
  void record_idle() { queue_.record_idle(); }
  // Precedes each execution. After false, call start_when_admitted().
  [[nodiscard]] bool try_start(PendingRequest& request);
  Task<> start_when_admitted(PendingRequest& request);
  // Follows the effect of a WRITE, and can discard its data.
  Task<> delay_write_reply(Request& write);

 private:
  void begin_transfer(PendingRequest& request, size_t size);

  RequestQueue& requests_;
  FairQueue queue_;
};

}  // namespace rollfs
