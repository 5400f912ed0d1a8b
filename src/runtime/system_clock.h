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
    ::clock_gettime(CLOCK_BOOTTIME, &time);
    return TimePoint(std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec));
  }

  [[nodiscard]] WallTime get_wall_time() const override { return std::chrono::system_clock::now(); }
};

}  // namespace rollfs
