// The injected source of time.
#pragma once

#include "base/units.h"

namespace rollfs {

class Clock {
 public:
  virtual ~Clock() = default;

  // Monotonic, and advances while the process or the machine is suspended (CLOCK_BOOTTIME).
  [[nodiscard]] virtual TimePoint get_time() const = 0;
  // For timestamps only: it can jump, and differs between nodes.
  [[nodiscard]] virtual WallTime get_wall_time() const = 0;
};

}  // namespace rollfs
