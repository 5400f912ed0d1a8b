// The first-in, first-out queue of a port with limited capacity.
#pragma once

#include <algorithm>
#include <mutex>

#include "base/units.h"
#include "disk/port_limits.h"

namespace rollfs {

// Stores only the time at which the port becomes idle. An idle port saves no capacity for later.
class PortQueue {
 public:
  // Empties the queue. Must not run concurrently with append_command().
  void reset(PortLimits limits) {
    limits_ = limits;
    idle_time_ = {};
  }

  // Returns when the port has transferred the command. Thread-safe.
  TimePoint append_command(uint64_t transfer_size, TimePoint now) {
    if (limits_.is_unlimited()) {
      return now;
    }
    const Duration duration = std::max(compute_duration(transfer_size, limits_.byte_count),
                                       compute_duration(1, limits_.command_count));
    const std::scoped_lock lock(mutex_);
    idle_time_ = std::max(idle_time_, now) + duration;
    return idle_time_;
  }

 private:
  static Duration compute_duration(uint64_t amount, uint64_t rate) {
    return Duration(rate == 0 ? 0 : amount * Duration(1s).count() / rate);
  }

  PortLimits limits_;
  std::mutex mutex_;
  TimePoint idle_time_;
};

}  // namespace rollfs
