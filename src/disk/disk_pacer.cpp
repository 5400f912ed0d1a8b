#include "disk/disk_pacer.h"

#include <bit>

#include "base/probe.h"
#include "base/scope_exit.h"

namespace rollfs {
namespace {

constexpr uint64_t kMinPartSize = 64 * kKiB;
// A transfer is short if it is smaller than kMinPartSize, or if it starts below this file offset.
constexpr uint64_t kShortFileSize = 256 * kKiB;
// Short transfers save their credit for this long, and streams for one latency.
constexpr double kShortBurstSeconds = 0.25;
constexpr double kMaxDebtSeconds = 30;

// The oldest sample with which a node paces its transfers.
constexpr Duration kProbeInterval = 25ms;
constexpr Duration kRunDelayInterval = 20ms;
// The first waiter follows changes of the rate. The others only check their urgency.
constexpr Duration kFirstWaiterPollInterval = 10ms;
constexpr Duration kUrgencyPollInterval = 50ms;
// A large command that takes this much longer than the small ones causes a probe.
constexpr Duration kSlowTransferDelay = 10ms;
constexpr Duration kReadAheadDuration = 100ms;

using SampleKind = CongestionWindow::SampleKind;
using Seconds = std::chrono::duration<double>;

}  // namespace

template <typename T>
Task<T> DiskPacer::measure_sample(Task<T> command, SampleKind kind) {
  const TimePoint issue_time = loop_.get_time();
  T result = co_await command;
  if (result) {
    const TimePoint now = loop_.get_time();
    if (window_.is_limited()) {
      update_credits(now);
    }
    window_.record_latency(kind, issue_time, now);
    if (window_.has_delay() && run_delay_timer_.get_task_count() == 0) {
      run_delay_timer_.spawn_inline(measure_run_delay());
    }
  }
  co_return result;
}

template <typename T>
Task<T> DiskPacer::measure_transfer(Task<T> command, uint64_t size) {
  const TimePoint issue_time = loop_.get_time();
  const uint64_t queued_size = pending_size_ += size;
  const ScopeExit end_transfer([&] { pending_size_ -= size; });
  T result = co_await command;
  const TimePoint now = loop_.get_time();
  const Duration delay = std::max<Duration>(now - issue_time - window_.get_base_latency(), 1us);
  deliverable_size_ = queued_size * kReadAheadDuration / delay;
  if (delay > kSlowTransferDelay) {
    probe_if_due(now);
  }
  co_return result;
}

// The latency of a small read depends on the cache of the array, so it is no sample.
Task<Result<Buffer>> DiskPacer::read(uint64_t offset, size_t size) {
  Task<Result<Buffer>> command = ForwardingDevice::read(offset, size);
  return size <= kMaxSmallSize ? std::move(command) : measure_transfer(std::move(command), size);
}

Task<Result<>> DiskPacer::write(uint64_t offset, BufferList data, Durability durability) {
  const uint64_t size = get_total_size(data);
  Task<Result<>> command = ForwardingDevice::write(offset, std::move(data), durability);
  return size <= kMaxSmallSize ? measure_sample(std::move(command), SampleKind::kWrite)
                               : measure_transfer(std::move(command), size);
}

// Read-ahead grows faster than samples arrive, and a writer makes all of it urgent.
uint64_t DiskPacer::get_read_ahead_limit() const {
  return 2 * std::clamp(deliverable_size_ / 2, kMinPartSize, get_part_size());
}

uint64_t DiskPacer::get_part_size() const {
  return std::max(kMinPartSize, std::bit_floor(window_.get_size()));
}

bool DiskPacer::has_waiters() const {
  return !short_queue_.requests.empty() || !stream_queue_.requests.empty();
}

Task<> DiskPacer::admit_transfer(DataTransfer transfer, std::function<bool()> is_urgent) {
  const bool is_short = transfer.size < kMinPartSize || transfer.file_offset < kShortFileSize;
  return wait_in_queue(is_short ? short_queue_ : stream_queue_, static_cast<double>(transfer.size),
                       std::move(is_urgent));
}

Task<> DiskPacer::wait_for_credit() {
  return window_.is_limited() ? wait_in_queue(stream_queue_, 0, {}) : Task<>();
}

Task<> DiskPacer::wait_in_queue(TransferQueue& queue, double size,
                                std::function<bool()> is_urgent) {
  update_credits(loop_.get_time());
  Request request;
  queue.requests.push_back(request);
  const auto is_first = [&] { return &queue.requests.front() == &request; };
  const ScopeExit leave_queue([&] {
    const bool was_first = is_first();
    request.unlink();
    if (was_first) {
      queue.required_credit = 0;
      if (!queue.requests.empty()) {
        queue.requests.front().turn.notify_all();
      }
    }
  });
  while (window_.is_limited()) {
    const TimePoint now = loop_.get_time();
    TimePoint wakeup_time = now + kUrgencyPollInterval;
    if (is_first()) {
      update_credits(now);
      probe_if_due(now);
      queue.required_credit = size;
      if (queue.credit >= size) {
        queue.credit -= size;
        co_return;
      }
      const Seconds delay((size - queue.credit) / window_.get_rate());
      wakeup_time = now + std::min(std::chrono::ceil<Duration>(delay), kFirstWaiterPollInterval);
    }
    if (is_urgent && is_urgent()) {
      count_probe("disk.urgent_transfer");
      queue.credit = std::max(queue.credit - size, -kMaxDebtSeconds * window_.get_rate());
      co_return;
    }
    count_probe("disk.transfer_delayed");
    co_await request.turn.wait_until(wakeup_time);
  }
}

void DiskPacer::update_credits(TimePoint now) {
  const double rate = window_.get_rate();
  const double amount = rate * Seconds(now - std::exchange(credit_time_, now)).count();
  const auto add_credit = [amount](TransferQueue& queue, double burst_size) {
    queue.credit = std::min(queue.credit + amount, queue.required_credit + burst_size);
  };
  const auto window_size = static_cast<double>(window_.get_size());
  add_credit(stream_queue_, std::max<double>(window_size, kMinPartSize));
  add_credit(short_queue_,
             std::max<double>({window_size, kMinPartSize, rate * kShortBurstSeconds}));
}

void DiskPacer::probe_if_due(TimePoint now) {
  if (now >= window_.get_sample_time() + kProbeInterval && probes_.get_task_count() == 0) {
    // The second one measures the jitter.
    probes_.spawn(run_probe());
    probes_.spawn(run_probe());
  }
}

Task<> DiskPacer::run_probe() {
  const size_t size = get_sector_size();
  std::ignore = co_await measure_sample(ForwardingDevice::read(0, size), SampleKind::kCachedRead);
}

Task<> DiskPacer::measure_run_delay() {
  const TimePoint deadline = loop_.get_time() + kRunDelayInterval;
  co_await sleep_until(deadline);
  window_.record_run_delay(loop_.get_time() - deadline);
}

}  // namespace rollfs
