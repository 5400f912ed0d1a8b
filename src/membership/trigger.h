// Wakes a periodic task early.
#pragma once

#include "runtime/sync.h"

namespace rollfs {

// An auto-reset event with one waiter. A signal is kept until that task next waits.
class Trigger {
 public:
  void signal() {
    is_signaled_ = true;
    waiter_.notify_all();
  }

  Task<> wait_until(TimePoint deadline) {
    if (!is_signaled_) {
      co_await waiter_.wait_until(deadline);
    }
    is_signaled_ = false;
  }

 private:
  bool is_signaled_ = false;
  WaitQueue waiter_;
};

}  // namespace rollfs
