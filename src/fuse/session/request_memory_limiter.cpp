#include "fuse/session/request_memory_limiter.h"

#include "base/heap.h"
#include "base/probe.h"

namespace rollfs {
namespace {

constexpr Duration kPollInterval = 10ms;
// How long no memory is released before an invalidation is suspected of being the cause.
constexpr Duration kInvalidationStallTimeout = 250ms;
// The same for any other cause. Longer than the eviction of a node.
constexpr Duration kStallTimeout = 20s;
constexpr Duration kMarkerInterval = 500ms;
constexpr Duration kExitDuration = 2s;
constexpr Duration kTrimInterval = 2s;
constexpr size_t kMinBurstSize = 32 * kMiB;

}  // namespace

Task<> RequestMemoryLimiter::wait_for_memory() {
  RequestQueue& requests = dependencies_.requests;
  while (check_full()) {
    const TimePoint now = dependencies_.loop.get_time();
    const bool can_serve = dependencies_.scheduler.can_serve();
    const size_t size = requests.get_memory_size();
    const bool has_progressed = size + (max_memory_size_ / 8) <= stall_peak_size_;
    if (!std::exchange(is_full_, true) || has_progressed || !can_serve) {
      stall_start_ = now;
      stall_peak_size_ = 0;
    }
    stall_peak_size_ = std::max(stall_peak_size_, size);
    // Without a lease, the pages must be dropped before another node can change their files.
    const bool may_block_invalidation =
        can_serve
            ? now >= stall_start_ + kInvalidationStallTimeout && dependencies_.has_blocking_job()
            : dependencies_.is_invalidating_pages();
    if (may_block_invalidation || now < exit_deadline_ || now >= stall_start_ + kStallTimeout) {
      count_probe("fuse.request_memory_limit_exceeded");
      co_return;
    }
    if (!can_serve) {
      send_time_marker(now);
    }
    count_probe("fuse.request_memory_awaited");
    co_await requests.wait_for_release(now + kPollInterval);
  }
}

// The timeout of a request runs while it is unread, but the kernel does not say when it queued it.
void RequestMemoryLimiter::send_time_marker(TimePoint now) {
  if (!marker_times_.empty() && now < marker_times_.back() + kMarkerInterval) {
    return;
  }
  RequestQueue& requests = dependencies_.requests;
  const auto transfer = std::ranges::max_element(requests, {}, &PendingRequest::memory_size);
  if (transfer != requests.end() &&
      dependencies_.channel.request_marker(transfer->header.nodeid, /*marker=*/0)) {
    marker_times_.push_back(now);
  }
}

TimePoint RequestMemoryLimiter::take_marker_time(const Request& request) {
  const TimePoint time = marker_times_.front();
  if (is_time_marker(request)) {
    marker_times_.pop_front();
  }
  return time;
}

void RequestMemoryLimiter::admit_exiting_process() {
  if (is_over_limit()) {
    exit_deadline_ = dependencies_.loop.get_time() + kExitDuration;
  }
}

// A steady load keeps its buffers, which would otherwise fault in again.
Task<> RequestMemoryLimiter::trim_after_bursts() {
  for (size_t burst_size = 0;;) {
    co_await sleep_for(dependencies_.loop, kTrimInterval);
    const size_t peak_size = dependencies_.requests.take_peak_memory_size();
    burst_size = std::max(burst_size, peak_size);
    if (burst_size >= kMinBurstSize && peak_size <= burst_size / 4) {
      count_probe("fuse.request_memory_trimmed");
      trim_heap();
      burst_size = peak_size;
    }
  }
}

}  // namespace rollfs
