// Derives from the latency of small commands how much file data a node may send to the disk.
// See docs/design/admission-control.md.
#pragma once

#include <array>

#include "base/units.h"

namespace rollfs {

// The node may transfer get_size() bytes per mean latency. All nodes observe the same queue, and
// a smaller window has a higher target delay, so their windows converge to the same size.
class CongestionWindow {
 public:
  static constexpr uint64_t kUnlimitedSize = 8 * kMiB;

  enum class SampleKind : uint8_t { kWrite, kCachedRead };

  // File data may delay small commands by about `target_delay`.
  explicit CongestionWindow(Duration target_delay) : min_target_delay_(target_delay) {}

  // For each small command that has completed, in the order of completion.
  void record_latency(SampleKind kind, TimePoint issue_time, TimePoint now);
  // For a timer that has expired `delay` late.
  void record_run_delay(Duration delay);

  [[nodiscard]] bool is_limited() const { return size_ < kUnlimitedSize; }
  [[nodiscard]] uint64_t get_size() const { return static_cast<uint64_t>(size_); }
  // In bytes per second.
  [[nodiscard]] double get_rate() const;
  [[nodiscard]] Duration get_base_latency() const { return sample_latency_ - sample_delay_; }
  [[nodiscard]] TimePoint get_sample_time() const { return sample_time_; }
  // True if the latest sample was noticeably slower than the fastest ones.
  [[nodiscard]] bool has_delay() const;

 private:
  static constexpr double kMaxSize = 4.0 * kUnlimitedSize;

  // The lowest of the recent latencies.
  class BaseLatency {
   public:
    // The sample stands for `coverage` of the time. Returns the new minimum.
    Duration add_sample(Duration latency, Duration coverage);
    // Returns how far the minimum is above the lowest latency of all time.
    [[nodiscard]] Duration get_increase() const;

   private:
    std::array<Duration, 4> minimums_{Duration::max(), Duration::max(), Duration::max(),
                                      Duration::max()};  // The newest is the first.
    Duration coverage_{};                                // Of the first.
    Duration lowest_ = Duration::max();
  };

  // Returns 0.5 for an empty queue, and 1 at the target delay.
  [[nodiscard]] double compute_load(Duration delay) const;
  [[nodiscard]] double get_min_size() const;
  void update_foreign_delay(Duration delay, Duration coverage);
  void resize_window(double load, double weight);

  Duration min_target_delay_;
  double size_ = kMaxSize;
  BaseLatency base_latency_;
  BaseLatency base_write_latency_;  // A durable write can be much slower than a read.
  Duration mean_latency_{};
  Duration mean_delay_{};  // A delay is the part of a latency above the base latency.
  Duration target_delay_{};
  double idle_share_ = 0;  // Of the samples, as a moving average.
  Duration starved_duration_{};

  // Delays that the file data of the nodes does not cause.
  Duration jitter_{};
  Duration run_delay_{};
  Duration foreign_delay_{};

  // Of the latest sample.
  TimePoint sample_time_;
  Duration sample_latency_{};
  Duration sample_delay_{};
  bool has_jitter_sample_ = false;
};

}  // namespace rollfs
