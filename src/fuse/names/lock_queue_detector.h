// Detects that threads queue for the kernel's lock on one directory. No result depends on it.
#pragma once

#include <algorithm>
#include <utility>

#include "base/units.h"

namespace rollfs {

class LockQueueDetector {
 public:
  // Call for a LOOKUP of an absent name, with which an open() that creates a file begins its hold.
  void record_acquisition(uint32_t thread_id, TimePoint time) {
    if (thread_id != last_thread_id_ && time - kMaxHandoffDelay < last_release_time_) {
      credit_ = std::min(credit_ + kCreditPerHandoff, kMaxCredit);
    }
  }
  // Call for the reply to a CREATE or an UNLINK.
  void record_release(uint32_t thread_id, TimePoint now) {
    last_thread_id_ = thread_id;
    last_release_time_ = now;
  }
  // Call once per CREATE. True if another thread will probably wait for its reply.
  bool predict_waiter() { return std::exchange(credit_, std::max(credit_ - 1, 0)) > 0; }

 private:
  static constexpr Duration kMaxHandoffDelay = 2ms;
  static constexpr int kCreditPerHandoff = 4;
  static constexpr int kMaxCredit = 32;

  TimePoint last_release_time_ = TimePoint::min();
  uint32_t last_thread_id_ = 0;
  int credit_ = 0;
};

}  // namespace rollfs
