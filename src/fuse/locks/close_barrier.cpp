#include "fuse/locks/close_barrier.h"

namespace rollfs {

bool CloseBarrier::has_page_read(const Filter& filter, TimePoint latest_arrival) const {
  return std::ranges::any_of(requests_, [&](const PendingRequest& request) {
    return request.is_page_read() && request.state != RequestState::kAbandoned &&
           request.arrival_time <= latest_arrival &&
           filter(request.header.nodeid, request.get_argument<fuse_read_in>().fh);
  });
}

Task<> CloseBarrier::wait_for_releases(std::function<KernelInodeId()> find_inode, Filter filter) {
  constexpr Duration kPollInterval = 200us;
  // A reply during the first barrier queues its RELEASE behind that marker.
  const uint64_t initial_count = page_read_count_;
  const bool had_page_read = has_page_read(filter, TimePoint::max());
  co_await queue_barrier_.wait_for_queued_requests(find_inode());
  if (!had_page_read && page_read_count_ == initial_count) {
    co_return;
  }
  for (const TimePoint start_time = loop_.get_time(); has_page_read(filter, start_time);) {
    co_await sleep_for(loop_, kPollInterval);
  }
  co_await queue_barrier_.wait_for_queued_requests(find_inode());
}

}  // namespace rollfs
