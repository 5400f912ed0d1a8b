// A token bucket, for log messages that another party can cause at any rate.
#pragma once

#include <algorithm>

#include "base/units.h"

namespace rollfs {

// Permits one event per `interval` on average, and `burst_count` at once.
class RateLimit {
 public:
  RateLimit(Duration interval, int burst_count) : interval_(interval), burst_count_(burst_count) {}

  bool try_acquire(TimePoint now) {
    const TimePoint next_full_time = std::max(full_time_, now) + interval_;
    if (next_full_time > now + (burst_count_ * interval_)) {
      return false;
    }
    full_time_ = next_full_time;
    return true;
  }

 private:
  Duration interval_;
  int burst_count_;
  TimePoint full_time_;  // When the bucket is full again.
};

}  // namespace rollfs
