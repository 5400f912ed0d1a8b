// Lets a command end its faults before SIGINT or SIGTERM ends it.
#pragma once

#include <csignal>

#include "base/units.h"

namespace rollfs {

// Blocks the signals for the rest of the process. Create it before any thread.
class StopSignals {
 public:
  StopSignals() {
    sigemptyset(&signals_);
    for (const int signal : {SIGINT, SIGTERM}) {
      sigaddset(&signals_, signal);
    }
    sigprocmask(SIG_BLOCK, &signals_, nullptr);
  }

  // Returns false if `timeout` has expired first.
  [[nodiscard]] bool wait_for_signal(Duration timeout) const {
    const timespec interval{.tv_sec = timeout / 1s, .tv_nsec = (timeout % 1s).count()};
    return ::sigtimedwait(&signals_, nullptr, &interval) > 0;
  }

 private:
  sigset_t signals_{};
};

}  // namespace rollfs
