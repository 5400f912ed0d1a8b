// A moving average of the time between events.
#pragma once

#include <algorithm>
#include <utility>

#include "base/units.h"

namespace rollfs {

class MeanInterval {
 public:
  // The initial mean. A longer interval counts as this one.
  static constexpr Duration kMaxInterval = 100ms;

  [[nodiscard]] Duration get_mean() const { return mean_; }
  void record_event(TimePoint now) {
    const TimePoint start_time = std::max(std::exchange(last_time_, now), now - kMaxInterval);
    mean_ += (now - start_time - mean_) / kWindowSize;
  }

 private:
  static constexpr int kWindowSize = 16;

  TimePoint last_time_ = TimePoint::min();
  Duration mean_ = kMaxInterval;
};

}  // namespace rollfs
