#include "fuse/state/request_throttle.h"

#include <unistd.h>

namespace rollfs {
namespace {

// Shells, batch systems and container runtimes give each job a process group.
uint32_t find_job(uint32_t thread_id) { return ::getpgid(static_cast<pid_t>(thread_id)); }

size_t get_transfer_size(const Request& request) {
  switch (request.header.opcode) {
    case FUSE_READ:
      return request.get_argument<fuse_read_in>().size;
    case FUSE_WRITE:
      return request.get_argument<fuse_write_in>().size;
    case FUSE_COPY_FILE_RANGE:
      return std::min<uint64_t>(request.get_argument<fuse_copy_file_range_in>().len,
                                Filesystem::kMaxTransferSize);
    default:
      return 0;
  }
}

}  // namespace

RequestThrottle::RequestThrottle(EventLoop& loop, RequestQueue& requests,
                                 std::function<bool()> has_spare_memory)
    : requests_(requests), queue_(loop, {find_job, std::move(has_spare_memory)}) {}

bool RequestThrottle::try_start(PendingRequest& request) {
  const size_t size = get_transfer_size(request);
  // Other nodes can be waiting for a job of the worker, or for a locked page. The requests that
  // fill the window can be waiting for the lock of a split call.
  const bool may_start = queue_.try_bypass(size) || request.worker_job || request.is_page_read() ||
                         request.has_call_lock() ||
                         (request.header.opcode == FUSE_WRITE && size > FairQueue::kMaxSmallSize);
  if (may_start) {
    begin_transfer(request, size);
  }
  return may_start;
}

Task<> RequestThrottle::start_when_admitted(PendingRequest& request) {
  const size_t size = get_transfer_size(request);
  co_await queue_.wait_for_turn(request.header.pid, size);
  begin_transfer(request, size);
}

void RequestThrottle::begin_transfer(PendingRequest& request, size_t size) {
  if (size > 0 && request.header.opcode != FUSE_WRITE) {
    requests_.set_memory_size(request, size);
  }
  if (size > FairQueue::kMaxSmallSize) {
    request.transfer.emplace(queue_, size);
  }
}

Task<> RequestThrottle::delay_write_reply(Request& write) {
  PendingRequest& request = *get_pending_request(write).position;
  const bool is_large = request.transfer.has_value();
  request.transfer.reset();
  if (!is_large || write.has_call_lock() || queue_.has_free_window()) {
    return {};
  }
  requests_.discard_write_data(request);
  // The writer enters the window only with its next request, so the replies are also paced.
  constexpr size_t kMaxBytesPerNanosecond = 3;
  const size_t size = get_transfer_size(request);
  return queue_.wait_for_turn(request.header.pid, size, Duration(size / kMaxBytesPerNanosecond));
}

}  // namespace rollfs
