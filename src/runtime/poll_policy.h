// Decides whether an idle reactor polls for the next event instead of sleeping.
#pragma once

#include <functional>

#include "base/units.h"

namespace rollfs {

// True if the other runnable threads of the machine fit half of the CPUs that this one may use.
bool has_spare_cpu();

// Waking a sleeping thread is half of the latency of a cached FUSE request. Polling saves that for
// a program that makes one call after the other, and wastes CPU time otherwise, so it starts only
// after a long series of mostly short waits. See journal/polling.md.
class PollPolicy {
 public:
  static constexpr Duration kMaxPollDuration = 75us;

  explicit PollPolicy(std::function<bool()> check_spare_cpu = has_spare_cpu)
      : check_spare_cpu_(std::move(check_spare_cpu)) {}

  // True if the next wait is to begin by polling for kMaxPollDuration.
  [[nodiscard]] bool should_poll() const;
  // Call after each wait for an event. `duration` includes the polling.
  void record_wait(Duration duration);

 private:
  std::function<bool()> check_spare_cpu_;
  int credit_ = 0;
  int waits_until_cpu_check_ = 0;
};

}  // namespace rollfs
