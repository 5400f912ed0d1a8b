// Decides when the daemon of a mount is replaced after a crash.
#pragma once

#include <algorithm>
#include <optional>

#include "base/units.h"

namespace rollfs {

// A new daemon starts almost at once, because it answers write-backs and enforces the timeout of
// waiting calls. Only its join backs off, since each eviction stalls the other nodes.
class RestartPolicy {
 public:
  static constexpr Duration kMinStartInterval = 1s;
  // After this many daemons in a row have died within kMinStartInterval, none follows.
  static constexpr int kMaxFailedStartCount = 30;
  static constexpr Duration kMinJoinDelay = 1s;
  static constexpr Duration kMaxJoinDelay = 16s;
  // A daemon that runs for this long resets the backoff.
  static constexpr Duration kStableDuration = 60s;
  // The published lease can be one renewal old.
  static constexpr Duration kLeaseMargin = 1s;

  struct Schedule {
    TimePoint start_time;
    TimePoint join_time;
  };

  // Returns the schedule of the next daemon, if there is to be one. It joins after the lease of the
  // crashed one, until whose end another node can apply a write that was forwarded to it.
  std::optional<Schedule> record_crash(TimePoint now, TimePoint lease_expiry) {
    const Duration lifetime = last_ ? now - last_->start_time : kStableDuration;
    failed_start_count_ = lifetime < kMinStartInterval ? failed_start_count_ + 1 : 0;
    if (failed_start_count_ == kMaxFailedStartCount) {
      return std::nullopt;
    }
    join_delay_ = lifetime >= kStableDuration
                      ? 0s
                      : std::clamp(2 * join_delay_, kMinJoinDelay, kMaxJoinDelay);
    lease_end_ = std::max(lease_end_, lease_expiry + kLeaseMargin);
    last_ = {.start_time = now + std::max<Duration>(kMinStartInterval - lifetime, 0s),
             .join_time = std::max(lease_end_, now + join_delay_)};
    return last_;
  }

  // True if the crashes have followed each other so often that the backoff is at its maximum.
  [[nodiscard]] bool is_in_crash_loop() const { return join_delay_ == kMaxJoinDelay; }

 private:
  std::optional<Schedule> last_;
  int failed_start_count_ = 0;
  Duration join_delay_{0};
  TimePoint lease_end_;
};

}  // namespace rollfs
