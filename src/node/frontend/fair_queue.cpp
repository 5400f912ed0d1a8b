#include "node/frontend/fair_queue.h"

#include <algorithm>

#include "base/probe.h"
#include "base/scope_exit.h"

namespace rollfs {
namespace {

constexpr Duration kTimeSlice = 200us;
// An older transfer presumably waits for another node, or for one of the waiters.
constexpr Duration kStallTimeout = 200ms;
constexpr Duration kStallTimeoutWithoutMemory = 1s;
constexpr Duration kPollInterval = 20ms;
// The tag of a thread can be from another flow, whose virtual time is unrelated.
constexpr uint64_t kMaxThreadLead = 64;

}  // namespace

FairQueue::Transfer::Transfer(FairQueue& queue, size_t size)
    : queue_(queue), size_(size), start_time_(queue.loop_.get_time()) {
  queue_.transfers_.push_back(*this);
  queue_.running_size_ += size;
}

void FairQueue::Transfer::leave_window() {
  if (is_linked()) {
    unlink();
    queue_.running_size_ -= size_;
    queue_.changed_.notify_all();
  }
}

Task<> FairQueue::wait_for_turn(uint32_t thread_id, size_t size, Duration pause) {
  count_probe("frontend.request_queued");
  const bool is_large = size > kMaxSmallSize;
  const uint64_t key = (uint64_t{2} * callbacks_.find_job(thread_id)) + (is_large ? 1 : 0);
  const uint64_t flow_time = get_tag(flow_times_, key);
  uint64_t& tag = get_tag(thread_tags_, thread_id);
  tag = std::clamp(tag, flow_time, flow_time + kMaxThreadLead);
  Waiter waiter{.tag = tag, .size = size, .pause = pause};
  tag += get_cost(size);
  flows_[key].insert(waiter);
  size_t& count = is_large ? large_count_ : small_count_;
  ++count;
  const ScopeExit finish([&] { --count; });
  changed_.notify_all();
  if (starter_.get_task_count() == 0) {
    starter_.spawn(start_waiters());
  }
  co_await waiter.started.wait();
}

Task<> FairQueue::start_waiters() {
  TimePoint slice_end = loop_.get_time() + kTimeSlice;
  while (small_count_ + large_count_ > 0) {
    const TimePoint now = loop_.get_time();
    remove_stalled_transfers(now);
    if (now < slice_end &&
        try_start_waiter(running_size_ < kWindowSize && now >= next_large_time_)) {
      co_await yield_to_loop();  // The waiter runs first.
      continue;
    }
    if (now >= slice_end) {
      co_await sleep_until(now);  // Unlike a yield, a timer resumes only after a poll.
    } else {
      co_await changed_.wait_until(now < next_large_time_ ? next_large_time_ : now + kPollInterval);
    }
    slice_end = loop_.get_time() + kTimeSlice;
  }
}

bool FairQueue::try_start_waiter(bool may_be_large) {
  std::erase_if(flows_, [](const auto& entry) { return entry.second.empty(); });
  std::optional<std::pair<uint64_t, uint64_t>> first;  // The tag and the key of a flow.
  for (const auto& [key, flow] : flows_) {
    if (const std::pair candidate(get_tag(flow_tags_, key), key);
        (may_be_large || flow.begin()->size <= kMaxSmallSize) && (!first || candidate < first)) {
      first = candidate;
    }
  }
  if (!first) {
    return false;
  }
  const auto [tag, key] = *first;
  Waiter& waiter = *flows_.at(key).begin();
  virtual_time_ = std::max(virtual_time_, tag);
  get_tag(flow_tags_, key) = virtual_time_ + get_cost(waiter.size);
  get_tag(flow_times_, key) = waiter.tag;
  if (waiter.pause > Duration{}) {
    next_large_time_ = loop_.get_time() + waiter.pause;
  }
  waiter.unlink();
  waiter.started.notify_all();
  return true;
}

void FairQueue::remove_stalled_transfers(TimePoint now) {
  while (!transfers_.empty() && now >= transfers_.front().start_time_ + kStallTimeout &&
         (now >= transfers_.front().start_time_ + kStallTimeoutWithoutMemory ||
          callbacks_.has_spare_memory())) {
    count_probe("frontend.transfer_stalled");
    transfers_.front().leave_window();
  }
}

}  // namespace rollfs
