// Decides whether the kernel may have sent a write to the device more than once.
#pragma once

#include <functional>
#include <string>
#include <utility>

#include "base/units.h"

namespace rollfs {

// What the kernel has recorded about the failed commands of a device.
struct PathErrors {
  std::string counters;  // Changes with each command that fails on a path, and with the paths.
  // A command that takes this long may have been repeated without a change of `counters`.
  Duration command_timeout{};
};

// dm-multipath, the SCSI layer and NVMe repeat a command without telling its issuer.
class RepetitionDetector {
 public:
  // No transport gives up a command sooner, so a faster write needs no look at the counters.
  static constexpr Duration kMinFailoverTime = 100ms;
  // The counters also count harmless commands, such as a reservation conflict. Fast writes, which
  // include the heartbeats, read them at this interval, so that no later write is blamed for those.
  static constexpr Duration kSampleInterval = 250ms;

  explicit RepetitionDetector(std::function<PathErrors()> read_errors)
      : read_errors_(std::move(read_errors)), errors_(read_errors_()) {}

  // For an attempt whose failure the kernel has reported. It may still execute.
  void record_failure(TimePoint now) { failure_time_ = now; }

  // For a write that was issued at `issue_time`, and has just completed.
  bool may_have_repeated(TimePoint issue_time, TimePoint now) {
    const Duration duration = now - issue_time;
    const bool is_slow = duration >= kMinFailoverTime;
    if (is_slow || now >= next_sample_time_) {
      sample_errors(now);
    }
    return failure_time_ >= issue_time ||
           (is_slow && (change_time_ >= issue_time || duration >= errors_.command_timeout));
  }

 private:
  void sample_errors(TimePoint now) {
    const PathErrors previous_errors = std::exchange(errors_, read_errors_());
    if (previous_errors.counters != errors_.counters) {
      change_time_ = now;
    }
    next_sample_time_ = now + kSampleInterval;
  }

  std::function<PathErrors()> read_errors_;
  PathErrors errors_;
  TimePoint next_sample_time_ = TimePoint::min();
  TimePoint change_time_ = TimePoint::min();  // Of the last sample with other counters.
  TimePoint failure_time_ = TimePoint::min();
};

}  // namespace rollfs
