// The files that other nodes write at the same time as this one.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "format/file_types.h"
#include "runtime/event_loop.h"

namespace rollfs {

// Only a hint: it decides whether a write is forwarded, and both ways are always correct.
class WriteContention {
 public:
  // A file is contended if its lock is taken away this soon after a write.
  static constexpr Duration kMaxRevocationDelay = 100ms;
  static constexpr Duration kMarkDuration = 1s;

  explicit WriteContention(EventLoop& loop) : loop_(loop) {}

  void mark_file(RecordNumber number) {
    const TimePoint now = loop_.get_time();
    if (now >= next_sweep_time_) {
      erase_if(expiry_times_, [&](const auto& entry) { return entry.second <= now; });
      next_sweep_time_ = now + kMarkDuration;
    }
    expiry_times_[number] = now + kMarkDuration;
  }

  // Call it when this node gives up the lock of a file completely.
  void record_revocation(RecordNumber number, TimePoint last_write_time) {
    if (loop_.get_time() < last_write_time + kMaxRevocationDelay) {
      mark_file(number);
    }
  }

  void clear_mark(RecordNumber number) { expiry_times_.erase(number); }

  [[nodiscard]] bool is_contended(RecordNumber number) const {
    const auto entry = expiry_times_.find(number);
    return entry != expiry_times_.end() && loop_.get_time() < entry->second;
  }

 private:
  EventLoop& loop_;
  boost::unordered_flat_map<RecordNumber, TimePoint> expiry_times_;
  TimePoint next_sweep_time_;
};

}  // namespace rollfs
