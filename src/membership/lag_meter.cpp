#include "membership/lag_meter.h"

namespace rollfs {
namespace {

constexpr Duration kMinSampleInterval = 50ms;
constexpr uint64_t kSampleSpreadMs = 101;
constexpr uint64_t kSampleStrideMs = 62;  // The golden section of the spread.
// A new failure shows after up to 600 ms, so only a longer gap proves that the link has worked.
constexpr Duration kMaxFailureGap = 800ms;
// Well above what a stopped process or a faulty path achieves.
constexpr int kBusyCpuPercent = 5;
constexpr uint64_t kBusySizePerMs = 8 * kKiB;

}  // namespace

Duration LagMeter::choose_sample_interval() {
  return kMinSampleInterval + (++sample_index_ * kSampleStrideMs % kSampleSpreadMs * 1ms);
}

void LagMeter::record_delays(Duration run_delay, Duration round_trip_time) {
  run_delay_sum_ += run_delay;
  round_trip_sum_ += round_trip_time;
  ++sample_count_;
}

void LagMeter::record_link_failure(bool is_coordinator_link, Duration duration, TimePoint now) {
  if (is_coordinator_link) {
    coordinator_delay_ = duration;
    coordinator_failure_time_ = now;
  } else {
    peer_failure_time_ = now;
  }
}

void LagMeter::finish_link_sample(TimePoint now) {
  if (now > coordinator_failure_time_ + kMaxFailureGap) {
    coordinator_delay_ = {};
    has_coordinator_link_worked_ = true;
  }
}

LagReport LagMeter::take_report(Usage usage, TimePoint now) {
  const Duration elapsed = now - std::exchange(report_time_, now);
  const Usage earlier = std::exchange(reported_usage_, usage);
  if (const int64_t count = std::exchange(sample_count_, 0); count > 0) {
    mean_run_delay_ = std::exchange(run_delay_sum_, {}) / count;
    mean_round_trip_time_ = std::exchange(round_trip_sum_, {}) / count;
  }
  const bool has_link_worked = std::exchange(has_coordinator_link_worked_, false);
  return {.disk_latency = std::exchange(disk_latency_, std::nullopt).value_or(elapsed),
          .run_delay = mean_run_delay_,
          .coordinator_delay = has_link_worked ? Duration{} : coordinator_delay_,
          .round_trip_time = mean_round_trip_time_,
          .is_disk_busy = usage.transferred_size - earlier.transferred_size >
                          kBusySizePerMs * static_cast<uint64_t>(elapsed / 1ms),
          .is_cpu_busy = 100 * (usage.cpu_time - earlier.cpu_time) > kBusyCpuPercent * elapsed,
          .has_failed_peer_link = now <= peer_failure_time_ + kMaxFailureGap};
}

}  // namespace rollfs
