// Sizes, times and the arithmetic on them.
#pragma once

#include <chrono>
#include <cstdint>

namespace rollfs {

using namespace std::chrono_literals;

inline constexpr uint64_t kKiB = 1024;
inline constexpr uint64_t kMiB = 1024 * kKiB;
inline constexpr uint64_t kGiB = 1024 * kMiB;
inline constexpr uint64_t kTiB = 1024 * kGiB;

using Duration = std::chrono::nanoseconds;
// A reading of one node's monotonic clock. Not comparable between nodes.
using TimePoint = std::chrono::time_point<std::chrono::steady_clock, Duration>;
using WallTime = std::chrono::sys_time<Duration>;

constexpr uint64_t divide_rounding_up(uint64_t value, uint64_t divisor) {
  return (value + divisor - 1) / divisor;
}

constexpr uint64_t round_up(uint64_t value, uint64_t alignment) {
  return divide_rounding_up(value, alignment) * alignment;
}

}  // namespace rollfs
