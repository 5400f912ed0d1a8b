#include "fuse/protocol/offload_policy.h"

#include <algorithm>
#include <utility>

namespace rollfs {
namespace {

constexpr int kMaxQueueCredit = 64;
constexpr int kMinOffloadCredit = 32;
constexpr Duration kWindowDuration = 20ms;
constexpr Duration kMinBusyCost = kWindowDuration / 10;
// The system call with the wakeup of the caller, and the copy.
constexpr Duration kReplyCost = 4us;
constexpr Duration kCostPerKiB = 100ns;

}  // namespace

void OffloadPolicy::record_request() {
  if (!std::exchange(was_queue_empty_, false)) {
    queue_credit_ = std::min(queue_credit_ + 2, kMaxQueueCredit);
  }
}

void OffloadPolicy::record_empty_queue() {
  was_queue_empty_ = true;
  queue_credit_ = std::max(queue_credit_ - 1, 0);
}

bool OffloadPolicy::record_reply(size_t size, TimePoint now) {
  if (now >= window_end_) {
    was_window_busy_ = now < window_end_ + kWindowDuration && window_cost_ >= kMinBusyCost;
    window_end_ = now + kWindowDuration;
    window_cost_ = {};
  }
  window_cost_ += kReplyCost + (kCostPerKiB * static_cast<int64_t>(size / kKiB));
  return was_window_busy_ && queue_credit_ >= kMinOffloadCredit;
}

}  // namespace rollfs
