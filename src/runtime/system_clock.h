// The production Clock.
#pragma once

#include <ctime>

#include "runtime/clock.h"

namespace rollfs {

// Usable from any thread.
class SystemClock final : public Clock {
 public:
  [[nodiscard]] TimePoint get_time() const override {
    timespec time{};
    read_clock_(CLOCK_BOOTTIME, &time);
    return TimePoint(std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec));
  }

  [[nodiscard]] WallTime get_wall_time() const override { return std::chrono::system_clock::now(); }

 private:
  using ClockReader = int (*)(clockid_t, timespec*);

  // Returns the function that clock_gettime() calls, or clock_gettime() itself.
  static ClockReader find_clock_reader();

  ClockReader read_clock_ = find_clock_reader();
};

}  // namespace rollfs
