// Decides whether the kernel may have sent a write to the device more than once.
#pragma once

#include <functional>
#include <string>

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

  explicit RepetitionDetector(std::function<PathErrors()> read_errors)
      : read_errors_(std::move(read_errors)), counters_(read_errors_().counters) {}

  // For an attempt whose failure the kernel has reported. It may still execute.
  void record_failure(TimePoint now) { failure_time_ = now; }

  // For a write that was issued at `issue_time`, and has just completed.
  bool may_have_repeated(TimePoint issue_time, TimePoint now) {
    if (failure_time_ >= issue_time || now - issue_time < kMinFailoverTime) {
      return failure_time_ >= issue_time;
    }
    const PathErrors errors = read_errors_();
    if (errors.counters != counters_) {
      counters_ = errors.counters;
      record_failure(now);
      return true;
    }
    return now - issue_time >= errors.command_timeout;
  }

 private:
  std::function<PathErrors()> read_errors_;
  std::string counters_;
  TimePoint failure_time_ = TimePoint::min();
};

}  // namespace rollfs
