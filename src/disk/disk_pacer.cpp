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

constexpr Duration kProbeInterval = 25ms;
// The first waiter follows changes of the rate. The others only check their urgency.
constexpr Duration kFirstWaiterPollInterval = 10ms;
constexpr Duration kUrgencyPollInterval = 50ms;
// A large command that takes this multiple of the target latency causes a probe.
constexpr int kSlowTransferFactor = 8;

constexpr Duration kCalibrationPeriod = 500ms;
constexpr Duration kSamplingDuration = 8ms;
constexpr Duration kClockTolerance = 2ms;
// Below this load, the baseline is not worth a long calibration.
constexpr double kMinCalibrationLoad = 0.65;

using Seconds = std::chrono::duration<double>;

}  // namespace

template <typename T>
Task<T> DiskPacer::measure_command(Task<T> command, uint64_t size) {
  const TimePoint issue_time = loop_.get_time();
  T result = co_await command;
  if (result) {
    record_completion(size, issue_time);
  }
  co_return result;
}

Task<Result<Buffer>> DiskPacer::read(uint64_t offset, size_t size) {
  return measure_command(ForwardingDevice::read(offset, size), size);
}

Task<Result<>> DiskPacer::write(uint64_t offset, BufferList data, Durability durability) {
  const uint64_t size = get_total_size(data);
  return measure_command(ForwardingDevice::write(offset, std::move(data), durability), size);
}

uint64_t DiskPacer::get_part_size() const {
  return std::max(kMinPartSize, std::bit_floor(window_.get_size()));
}

bool DiskPacer::has_waiters() const {
  return !short_queue_.requests.empty() || !stream_queue_.requests.empty();
}

Task<> DiskPacer::admit_transfer(DataTransfer transfer, std::function<bool()> is_urgent) {
  const bool is_short = transfer.size < kMinPartSize || transfer.file_offset < kShortFileSize;
  TransferQueue& queue = is_short ? short_queue_ : stream_queue_;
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
  const auto size = static_cast<double>(transfer.size);
  while (window_.is_limited()) {
    const TimePoint now = loop_.get_time();
    TimePoint wakeup_time = now + kUrgencyPollInterval;
    if (is_first()) {
      update_credits(now);
      probe_if_due(now);
      queue.required_credit = size;
      if (now >= calibration_.end_time && queue.credit >= size) {
        queue.credit -= size;
        co_return;
      }
      const auto delay =
          std::chrono::ceil<Duration>(Seconds(std::max(size - queue.credit, 0.0) / window_.get_rate()));
      wakeup_time = std::min(std::max(now, calibration_.end_time) + delay, now + kFirstWaiterPollInterval);
      if (const TimePoint probe_time = get_probe_time(); probe_time > now) {
        wakeup_time = std::min(wakeup_time, probe_time);
      }
    }
    if (is_urgent && is_urgent()) {
      count_probe("disk.urgent_transfer");
      co_return;
    }
    count_probe("disk.transfer_delayed");
    co_await request.turn.wait_until(wakeup_time);
  }
}

void DiskPacer::record_completion(uint64_t size, TimePoint issue_time) {
  const TimePoint now = loop_.get_time();
  if (size > kMaxSmallSize) {
    if (now - issue_time > kSlowTransferFactor * window_.get_target_latency()) {
      probe_if_due(now);
    }
    return;
  }
  if (window_.is_limited()) {
    update_credits(now);
  }
  window_.record_latency(issue_time, now);
  if (!calibration_.has_sample && issue_time >= calibration_.sample_start_time &&
      issue_time < calibration_.end_time - kClockTolerance) {
    calibration_.has_sample = true;
    window_.record_baseline(now - issue_time);
  }
}

void DiskPacer::update_credits(TimePoint now) {
  update_calibration(now);
  const TimePoint start_time = std::max(std::exchange(credit_time_, now), calibration_.end_time);
  const double rate = window_.get_rate();
  const double amount = rate * std::max(Seconds(now - start_time).count(), 0.0);
  const auto add_credit = [amount](TransferQueue& queue, double burst_size) {
    queue.credit = std::min(queue.credit + amount, queue.required_credit + burst_size);
  };
  const auto window_size = static_cast<double>(window_.get_size());
  add_credit(stream_queue_, std::max<double>(window_size, kMinPartSize));
  add_credit(short_queue_, std::max<double>({window_size, kMinPartSize, rate * kShortBurstSeconds}));
}

void DiskPacer::update_calibration(TimePoint now) {
  const Duration wall_time = loop_.get_wall_time().time_since_epoch();
  const int64_t period_index = wall_time / kCalibrationPeriod;
  if (std::exchange(calibration_period_index_, period_index) == period_index ||
      now < calibration_.end_time) {
    return;
  }
  const Duration drain_duration = 2 * window_.get_latency() + kClockTolerance;
  if (drain_duration > kCalibrationPeriod / 8 &&
      window_.compute_load(window_.get_latency()) < kMinCalibrationLoad) {
    return;
  }
  const TimePoint sample_start_time = now - wall_time % kCalibrationPeriod + drain_duration;
  // The nodes arrive here at unrelated times, which spreads their probes.
  const Duration probe_delay = wall_time % kSamplingDuration * 997 % kSamplingDuration;
  calibration_ = {.sample_start_time = sample_start_time,
                  .probe_time = sample_start_time + probe_delay,
                  .end_time = sample_start_time + kSamplingDuration + kClockTolerance};
}

TimePoint DiskPacer::get_probe_time() const {
  return loop_.get_time() < calibration_.end_time && !calibration_.has_sample
             ? calibration_.probe_time
             : window_.get_sample_time() + kProbeInterval;
}

void DiskPacer::probe_if_due(TimePoint now) {
  if (now >= get_probe_time() && probes_.get_task_count() == 0) {
    probes_.spawn(read_sector());
  }
}

Task<> DiskPacer::read_sector() { std::ignore = co_await read(0, get_sector_size()); }

}  // namespace rollfs
