#include "tools/bench/latency_histogram.h"

#include <algorithm>
#include <bit>

namespace rollfs {

size_t LatencyHistogram::get_bucket_index(Duration latency) {
  const auto microseconds = static_cast<uint64_t>(std::max(latency, 0ns) / 1us);
  const auto width = static_cast<unsigned>(std::bit_width(microseconds));
  const size_t shift = std::max(width, kPrecisionBits + 1) - (kPrecisionBits + 1);
  return std::min((shift << kPrecisionBits) + (microseconds >> shift), kBucketCount - 1);
}

Duration LatencyHistogram::get_bucket_limit(size_t index) {
  const size_t shift = std::max<size_t>(index >> kPrecisionBits, 1) - 1;
  return std::chrono::microseconds((index - (shift << kPrecisionBits) + 1) << shift);
}

void LatencyHistogram::record(Duration latency) {
  raise_maximum(maximum_, latency);
  ++counts_.at(get_bucket_index(latency));
}

void LatencyHistogram::merge(const LatencyHistogram& other) {
  for (size_t index = 0; index < kBucketCount; ++index) {
    counts_.at(index) += other.counts_.at(index);
  }
  raise_maximum(maximum_, other.maximum_.load());
}

Duration LatencyHistogram::get_percentile(uint64_t count, uint64_t per_mille) const {
  const uint64_t rank = divide_rounding_up(count * per_mille, 1000);
  size_t index = 0;
  for (uint64_t cumulative_count = counts_[0]; cumulative_count < rank;) {
    cumulative_count += counts_.at(++index);
  }
  return std::min(get_bucket_limit(index), maximum_.load());
}

LatencySummary LatencyHistogram::summarize() const {
  uint64_t count = 0;
  for (const std::atomic<uint64_t>& bucket_count : counts_) {
    count += bucket_count;
  }
  return {.count = count,
          .p50 = get_percentile(count, 500),
          .p99 = get_percentile(count, 990),
          .p999 = get_percentile(count, 999),
          .maximum = maximum_};
}

}  // namespace rollfs
