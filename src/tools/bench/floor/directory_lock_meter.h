// Estimates from the requests of one mount how long the kernel locks directories for scratch files.
#pragma once

#include <atomic>
#include <boost/unordered/unordered_flat_map.hpp>

#include "base/units.h"

namespace rollfs {

// A hold counts from the first request under the lock to the next request of that thread outside
// it, so it includes the wakeups of the caller. If that thread then waits for the lock, another one
// holds it, so overlapping intervals of one directory count once.
class DirectoryLockMeter {
 public:
  // `total_nanoseconds` accumulates the hold times of all directories.
  explicit DirectoryLockMeter(std::atomic<int64_t>& total_nanoseconds)
      : total_nanoseconds_(total_nanoseconds) {}

  // `directory` is the one that the thread has locked for its request, or 0.
  void record_request(uint32_t thread_id, uint64_t directory, TimePoint now) {
    if (const auto hold = locked_directories_.find(thread_id); hold != locked_directories_.end()) {
      State& state = states_[hold->second];
      --state.holder_count;
      total_nanoseconds_ += (now - std::exchange(state.start_time, now)).count();
      locked_directories_.erase(hold);
    }
    if (directory != 0) {
      locked_directories_[thread_id] = directory;
      if (State& state = states_[directory]; state.holder_count++ == 0) {
        state.start_time = now;
      }
    }
  }

 private:
  struct State {
    size_t holder_count = 0;
    TimePoint start_time;  // Of the interval that the total lacks.
  };

  std::atomic<int64_t>& total_nanoseconds_;
  boost::unordered_flat_map<uint32_t, uint64_t> locked_directories_;  // By thread.
  boost::unordered_flat_map<uint64_t, State> states_;                 // By directory.
};

}  // namespace rollfs
