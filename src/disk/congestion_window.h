// Derives from the latency of small commands how much file data a node may send to the disk.
// See docs/design/admission-control.md.
#pragma once

#include <boost/circular_buffer.hpp>
#include <optional>

#include "base/units.h"

namespace rollfs {

// The node may transfer get_size() bytes per get_latency(). All nodes observe the same queue, and
// a smaller window has a higher target latency, so their windows converge to the same size.
class CongestionWindow {
 public:
  static constexpr uint64_t kUnlimitedSize = 8 * kMiB;

  // For each small command that has completed, in the order of completion.
  void record_latency(TimePoint issue_time, TimePoint now);
  // For a small command that was issued while no node sent file data.
  void record_baseline(Duration latency);

  [[nodiscard]] bool is_limited() const { return size_ < kUnlimitedSize; }
  [[nodiscard]] uint64_t get_size() const { return static_cast<uint64_t>(size_); }
  // A moving average.
  [[nodiscard]] Duration get_latency() const { return mean_latency_; }
  // The latency without file data.
  [[nodiscard]] Duration get_baseline() const { return baseline_.value_or(0s); }
  [[nodiscard]] Duration get_target_latency() const { return get_baseline() + get_allowance(); }
  // In bytes per second.
  [[nodiscard]] double get_rate() const;
  [[nodiscard]] TimePoint get_sample_time() const { return sample_time_; }
  // Returns 0.5 at the baseline and 1 at the target latency.
  [[nodiscard]] double compute_load(Duration latency) const;

 private:
  static constexpr double kMaxSize = 4.0 * kUnlimitedSize;
  static constexpr size_t kRecentSampleCount = 16;

  [[nodiscard]] Duration get_allowance() const;

  double size_ = kMaxSize;
  std::optional<Duration> baseline_;
  Duration mean_latency_{};
  TimePoint sample_time_ = TimePoint::min();
  boost::circular_buffer<Duration> recent_latencies_{kRecentSampleCount};
};

}  // namespace rollfs
