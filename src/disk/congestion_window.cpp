#include "disk/congestion_window.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace rollfs {
namespace {

// A standing queue raises the base latency, and lowers the target by as much, down to this. The
// target then grows much more slowly than the latency, so the window oscillates and drains the
// queue.
constexpr Duration kLowestTargetDelay = 800us;
constexpr int kBaseLatencyDivisor = 8;
// In this time the window is divided by the load.
constexpr Duration kTimeConstant = 100ms;
// A single slow command, as after a pause of the disk, counts as this multiple of its predecessor.
constexpr int kMaxDelayGrowth = 4;
// The samples of an idle node are far apart, and say little about the time between them.
constexpr Duration kMaxSampleCoverage = 40ms;
constexpr Duration kCoveragePerMinimum = 500ms;

// Commands that are issued this close together wait equally long in the queue.
constexpr Duration kMaxIssueGap = 50us;
// A command waits for a CPU in this daemon, in the kernel and in a stand-in on the same machine.
constexpr int kRunDelayFactor = 2;
constexpr Duration kMaxNoise = 50ms;

// Other users of the disk cause a delay that persists with the smallest window, or with a low rate
// while the queue is often empty.
constexpr double kLowRate = 4 * kMiB;
constexpr double kMinIdleShare = 0.25;
constexpr Duration kStarvationTimeout = 500ms;
constexpr int kMaxForeignDelayFactor = 5;  // Of the target delay.
constexpr Duration kForeignDelayTimeConstant = 10s;

// The window whose equilibrium is at a load of 1, and the exponents of the load for other sizes.
constexpr double kReferenceSize = 16 * kKiB;
constexpr double kSmallWindowExponent = 0.07;
constexpr double kLargeWindowExponent = 0.03;

// The smallest window transfers kMinRate bytes per second, within these bounds.
constexpr double kMinRate = 32 * kKiB;
constexpr double kLowestMinSize = 32;
constexpr double kHighestMinSize = 8 * kKiB;

double to_seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

void update_noise(Duration& mean, Duration sample) {
  mean += (std::min(sample, kMaxNoise) - mean) / 8;
}

}  // namespace

Duration CongestionWindow::BaseLatency::add_sample(Duration latency, Duration coverage) {
  if (coverage_ >= kCoveragePerMinimum) {
    std::shift_right(minimums_.begin(), minimums_.end(), 1);
    minimums_.front() = latency;
    coverage_ = {};
  }
  coverage_ += coverage;
  minimums_.front() = std::min(minimums_.front(), latency);
  lowest_ = std::min(lowest_, latency);
  return std::ranges::min(minimums_);
}

Duration CongestionWindow::BaseLatency::get_increase() const {
  return std::ranges::min(minimums_) - lowest_;
}

void CongestionWindow::record_latency(SampleKind kind, TimePoint issue_time, TimePoint now) {
  const Duration latency = std::max<Duration>(now - issue_time, 1us);
  if (issue_time < sample_time_) {
    // It has waited together with the latest sample.
    if (std::chrono::abs(latency - sample_latency_ - (now - sample_time_)) <= kMaxIssueGap &&
        !std::exchange(has_jitter_sample_, true)) {
      update_noise(jitter_, now - sample_time_);
    }
    return;
  }
  const Duration coverage = std::min(now - sample_time_, latency + kMaxSampleCoverage);
  Duration base_latency = base_latency_.add_sample(latency, coverage);
  if (kind == SampleKind::kWrite) {
    base_latency = base_write_latency_.add_sample(latency, coverage);
  }
  target_delay_ = std::max(min_target_delay_ - base_latency_.get_increase(), kLowestTargetDelay) +
                  base_latency / kBaseLatencyDivisor;
  const Duration delay =
      std::min(latency - base_latency, kMaxDelayGrowth * std::max(sample_delay_, target_delay_));
  sample_time_ = now;
  sample_latency_ = latency;
  sample_delay_ = latency - base_latency;
  has_jitter_sample_ = false;
  mean_latency_ = std::clamp((3 * mean_latency_ + base_latency + delay) / 4, base_latency,
                             kMaxDelayGrowth * latency);
  update_foreign_delay(delay, coverage);
  resize_window(compute_load(delay),
                std::min(to_seconds(coverage) / to_seconds(kTimeConstant), 1.0));
}

void CongestionWindow::update_foreign_delay(Duration delay, Duration coverage) {
  mean_delay_ += (std::min(delay, kMaxNoise) - mean_delay_) / 32;
  idle_share_ += ((delay < target_delay_ / 8 + jitter_ + run_delay_ ? 1 : 0) - idle_share_) / 64;
  const bool is_starved =
      size_ < 2 * get_min_size() || (get_rate() < kLowRate && idle_share_ > kMinIdleShare);
  starved_duration_ = is_starved ? starved_duration_ + coverage : 0s;
  if (starved_duration_ >= kStarvationTimeout) {
    foreign_delay_ = mean_delay_;
  } else if (is_limited()) {
    foreign_delay_ -=
        foreign_delay_ / (1 + (kForeignDelayTimeConstant / std::max<Duration>(coverage, 1us)));
  }
  // A standing queue, which raises the base latency, uses up the tolerance.
  const Duration max_delay = std::max<Duration>(
      kMaxForeignDelayFactor * min_target_delay_ - base_latency_.get_increase(), 0s);
  foreign_delay_ = std::min({foreign_delay_, 2 * mean_delay_, max_delay});
}

void CongestionWindow::record_run_delay(Duration delay) { update_noise(run_delay_, delay); }

double CongestionWindow::get_rate() const { return size_ / to_seconds(mean_latency_); }

bool CongestionWindow::has_delay() const { return sample_delay_ > target_delay_ / 2; }

double CongestionWindow::compute_load(Duration delay) const {
  const Duration noise = jitter_ + kRunDelayFactor * run_delay_ + foreign_delay_;
  return 0.5 + (to_seconds(std::max(delay - noise, -noise / 2)) /
                to_seconds(2 * (target_delay_ + noise)));
}

double CongestionWindow::get_min_size() const {
  return std::clamp(kMinRate * to_seconds(mean_latency_), kLowestMinSize, kHighestMinSize);
}

void CongestionWindow::resize_window(double load, double weight) {
  const double exponent = size_ < kReferenceSize ? kSmallWindowExponent : kLargeWindowExponent;
  const double target_load = std::pow(kReferenceSize / size_, exponent);
  size_ = std::clamp(size_ * std::pow(target_load / load, weight), get_min_size(), kMaxSize);
}

}  // namespace rollfs
