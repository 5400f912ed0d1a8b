// Counters of the requests of the most recently active users and threads.
#pragma once

#include <algorithm>
#include <array>
#include <nlohmann/json_fwd.hpp>

#include "base/units.h"

namespace rollfs {

struct CallerActivity {
  uint32_t user_id = 0;
  uint32_t thread_id = 0;
  TimePoint time;  // Of the last request.
  uint64_t request_count = 0;
  uint64_t read_size = 0;
  uint64_t written_size = 0;
};

// Recording allocates nothing and makes no system call.
class CallerStatistics {
 public:
  void record_activity(CallerActivity activity) {
    add_to_set(thread_sets_[activity.thread_id % thread_sets_.size()], activity);
    activity.thread_id = 0;
    add_to_set(user_sets_[activity.user_id % user_sets_.size()], activity);
  }

  // Returns {users, threads}. Each is an object whose keys identify a set of cumulative counters:
  // uid, request_count, read_bytes and written_bytes. The threads that were active since
  // `start_time` and still exist also have pid and command, which are read from /proc.
  [[nodiscard]] nlohmann::json encode_counters(TimePoint start_time) const;

 private:
  struct Entry : CallerActivity {
    uint64_t serial_number = 0;  // 0 if the entry is unused.
  };
  using EntrySet = std::array<Entry, 4>;

  // A new caller replaces the least recently active one of its set.
  void add_to_set(EntrySet& set, const CallerActivity& activity) {
    auto* entry = std::ranges::find_if(set, [&](const Entry& candidate) {
      return candidate.thread_id == activity.thread_id && candidate.user_id == activity.user_id &&
             candidate.serial_number != 0;
    });
    if (entry == set.end()) {
      *std::ranges::min_element(set, {}, &Entry::time) = {activity, ++last_serial_number_};
      return;
    }
    entry->time = activity.time;
    entry->request_count += activity.request_count;
    entry->read_size += activity.read_size;
    entry->written_size += activity.written_size;
  }

  // The sizes are prime, so that identifiers with a regular distance use all sets.
  std::array<EntrySet, 127> thread_sets_{};
  std::array<EntrySet, 31> user_sets_{};
  uint64_t last_serial_number_ = 0;
};

}  // namespace rollfs
