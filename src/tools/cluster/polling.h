// Blocking waits for conditions that have no notification.
#pragma once

#include <thread>

#include "base/units.h"

namespace rollfs {

// Evaluates `condition` until it is true. Returns false if `timeout` expires first.
template <typename Condition>
[[nodiscard]] bool wait_until(Condition condition, Duration timeout) {
  constexpr Duration kPollInterval = 10ms;
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  while (!condition()) {
    if (std::chrono::steady_clock::now() >= deadline) {
      return false;
    }
    std::this_thread::sleep_for(kPollInterval);
  }
  return true;
}

}  // namespace rollfs
