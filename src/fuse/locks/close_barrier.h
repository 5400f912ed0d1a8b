// Waits for the RELEASE requests of the close() calls that have returned.
#pragma once

#include <functional>

#include "fuse/state/write_back_barrier.h"

namespace rollfs {

// The kernel queues a RELEASE in the background, and only after the replies to the readahead
// requests of its description.
class CloseBarrier {
 public:
  // Selects descriptions by their inode and file handle.
  using Filter = std::function<bool(KernelInodeId, uint64_t)>;

  CloseBarrier(EventLoop& loop, RequestQueue& requests, WriteBackBarrier& queue_barrier)
      : loop_(loop), requests_(requests), queue_barrier_(queue_barrier) {}

  void observe_request(const Request& request) {
    page_read_count_ += request.is_page_read() ? 1 : 0;
  }
  // Considers only the requests that arrived up to `latest_arrival`.
  [[nodiscard]] bool has_page_read(const Filter& filter, TimePoint latest_arrival) const;
  // `find_inode` returns any regular file that the kernel has.
  Task<> wait_for_releases(std::function<KernelInodeId()> find_inode, Filter filter);

 private:
  EventLoop& loop_;
  RequestQueue& requests_;
  WriteBackBarrier& queue_barrier_;
  uint64_t page_read_count_ = 0;
};

}  // namespace rollfs
