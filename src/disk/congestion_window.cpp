#include "disk/congestion_window.h"

#include <algorithm>
#include <cmath>

namespace rollfs {
namespace {

// File data may add the baseline to the latency, within these bounds.
constexpr Duration kMinAllowance = 1500us;
constexpr Duration kMaxAllowance = 250ms;
// In this time the window is divided by the load.
constexpr Duration kTimeConstant = 80ms;
// A single slow command, as after a pause of the disk, counts as this multiple of its predecessor.
constexpr int kMaxLatencyGrowth = 4;

// The window whose equilibrium is at a load of 1, and the exponents of the load for other sizes.
constexpr double kReferenceSize = 32 * kKiB;
constexpr double kSmallWindowExponent = 0.15;
constexpr double kLargeWindowExponent = 0.04;

// The smallest window transfers kMinRate bytes per second, within these bounds.
constexpr double kMinRate = 32 * kKiB;
constexpr double kLowestMinSize = 256;
constexpr double kHighestMinSize = 8 * kKiB;

double to_seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

}  // namespace

void CongestionWindow::record_latency(TimePoint issue_time, TimePoint now) {
  if (issue_time < sample_time_) {
    return;  // It has waited together with the previous sample.
  }
  const Duration measured = std::max<Duration>(now - issue_time, 1us);
  if (!baseline_) {
    baseline_ = mean_latency_ = measured;
    recent_latencies_.push_back(measured);
    sample_time_ = now;
    return;
  }
  const Duration latency = std::min(
      measured, kMaxLatencyGrowth * std::max(recent_latencies_.back(), get_target_latency()));
  // An idle node has few samples, and each says little about the time since the previous one.
  const double weight =
      std::min({to_seconds(now - sample_time_) / to_seconds(kTimeConstant),
                0.4 + (to_seconds(latency) / to_seconds(kTimeConstant)), 1.0});
  sample_time_ = now;
  recent_latencies_.push_back(measured);
  baseline_ = std::min(*baseline_, std::ranges::max(recent_latencies_));
  mean_latency_ = std::min((3 * mean_latency_ + latency) / 4, kMaxLatencyGrowth * latency);

  const double exponent = size_ < kReferenceSize ? kSmallWindowExponent : kLargeWindowExponent;
  const double target_load = std::pow(kReferenceSize / size_, exponent);
  const double min_size =
      std::clamp(kMinRate * to_seconds(mean_latency_), kLowestMinSize, kHighestMinSize);
  size_ = std::clamp(size_ * std::pow(target_load / compute_load(latency), weight), min_size,
                     kMaxSize);
}

void CongestionWindow::record_baseline(Duration latency) {
  // A command that is slower than the average has not seen an empty queue.
  baseline_ = (get_baseline() + std::min(latency, 2 * mean_latency_)) / 2;
}

double CongestionWindow::get_rate() const { return size_ / to_seconds(mean_latency_); }

double CongestionWindow::compute_load(Duration latency) const {
  return std::max(0.25, 0.5 + (to_seconds(latency - get_baseline()) / to_seconds(2 * get_allowance())));
}

Duration CongestionWindow::get_allowance() const {
  return std::min(get_baseline() + kMinAllowance, kMaxAllowance);
}

}  // namespace rollfs
