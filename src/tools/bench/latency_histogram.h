// A thread-safe histogram of latencies.
#pragma once

#include <array>
#include <atomic>

#include "base/units.h"

namespace rollfs {

// Percentiles are rounded up, by at most 1.6% or 1 µs.
struct LatencySummary {
  uint64_t count = 0;
  Duration p50{};
  Duration p99{};
  Duration p999{};
  Duration maximum{};
};

class LatencyHistogram {
 public:
  void record(Duration latency);
  void merge(const LatencyHistogram& other);
  [[nodiscard]] LatencySummary summarize() const;

 private:
  // Each power of two of microseconds, up to 2^36 (19 hours), has 2^kPrecisionBits buckets.
  static constexpr unsigned kPrecisionBits = 6;
  static constexpr unsigned kRangeBits = 36;
  static constexpr size_t kBucketCount = (kRangeBits - kPrecisionBits + 1) << kPrecisionBits;

  static size_t get_bucket_index(Duration latency);
  static Duration get_bucket_limit(size_t index);
  [[nodiscard]] Duration get_percentile(uint64_t count, uint64_t per_mille) const;

  std::array<std::atomic<uint64_t>, kBucketCount> counts_{};
  std::atomic<Duration> maximum_{};
};

// Atomically sets `maximum` to `value` if that is larger.
template <typename T>
void raise_maximum(std::atomic<T>& maximum, T value) {
  T current = maximum.load();
  while (current < value && !maximum.compare_exchange_weak(current, value)) {
  }
}

}  // namespace rollfs
