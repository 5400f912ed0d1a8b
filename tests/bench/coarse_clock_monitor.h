// Measures the lag of the coarse clock, from which a local filesystem takes the times of files.
#pragma once

#include <algorithm>
#include <ctime>
#include <mutex>
#include <thread>

#include "base/units.h"

namespace rollfs {

// That clock stops while a hypervisor does not run the CPU that advances it.
class CoarseClockMonitor {
 public:
  // Returns an upper bound of the lag at any time since the construction.
  Duration update_max_lag() {
    const std::scoped_lock lock(mutex_);
    const Duration previous_time = std::exchange(coarse_time_, read_clock(CLOCK_REALTIME_COARSE));
    max_lag_ = std::max(max_lag_, read_clock(CLOCK_REALTIME) - previous_time);
    return max_lag_;
  }

 private:
  static Duration read_clock(clockid_t clock) {
    timespec time{};
    ::clock_gettime(clock, &time);
    return (time.tv_sec * 1s) + (time.tv_nsec * 1ns);
  }

  std::mutex mutex_;
  Duration coarse_time_ = read_clock(CLOCK_REALTIME_COARSE);
  Duration max_lag_{};
  std::jthread sampler_{[this](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) {
      update_max_lag();
      std::this_thread::sleep_for(1ms);
    }
  }};
};

}  // namespace rollfs
