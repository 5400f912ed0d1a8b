// The files that other nodes write at the same time as this one.
#pragma once

#include "fs/policy/expiring_set.h"

namespace rollfs {

// Only a hint: it decides whether a write is forwarded, and both ways are always correct.
class WriteContention {
 public:
  // A file is contended if its lock is taken away this soon after a write.
  static constexpr Duration kMaxRevocationDelay = 100ms;
  static constexpr Duration kMarkDuration = 1s;

  explicit WriteContention(EventLoop& loop)
      : loop_(loop), files_(loop, kMarkDuration), unread_files_(loop, kMarkDuration) {}

  void mark_file(RecordNumber number) {
    files_.insert(number);
    unread_files_.insert(number);
  }

  // Call it when this node gives up the lock of a file completely.
  void record_revocation(RecordNumber number, TimePoint last_write_time) {
    if (loop_.get_time() < last_write_time + kMaxRevocationDelay) {
      mark_file(number);
    }
  }

  // The read of a read-modify-write has fetched the lock already, so only appends stay forwarded.
  void record_read(RecordNumber number) { unread_files_.erase(number); }

  [[nodiscard]] bool is_contended(RecordNumber number, bool is_append) const {
    return (is_append ? files_ : unread_files_).contains(number);
  }

 private:
  EventLoop& loop_;
  ExpiringSet files_;
  ExpiringSet unread_files_;  // Those of `files_` that this node has not read since their mark.
};

}  // namespace rollfs
