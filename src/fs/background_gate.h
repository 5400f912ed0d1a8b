// Suspends the changes that no call waits for, such as the reclaim of orphans, during a freeze.
#pragma once

#include "runtime/sync.h"

namespace rollfs {

class BackgroundGate {
  struct Releaser {
    void operator()(BackgroundGate* gate) const {
      --gate->permit_count_;
      gate->state_changed_.notify_all();
    }
  };

 public:
  // Covers one step of a background task. Its holder must not acquire a second one.
  using Permit = std::unique_ptr<BackgroundGate, Releaser>;

  // Returns null while the gate is closed.
  Permit try_acquire_permit() {
    permit_count_ += is_closed_ ? 0 : 1;
    return Permit(is_closed_ ? nullptr : this);
  }

  // The caller must hold no lock that a reading call can need.
  Task<Permit> acquire_permit() {
    while (is_closed_) {
      co_await state_changed_.wait();
    }
    co_return try_acquire_permit();
  }

  // Returns when no permit remains.
  Task<> close() {
    is_closed_ = true;
    while (permit_count_ > 0) {
      co_await state_changed_.wait();
    }
  }

  void open() {
    is_closed_ = false;
    state_changed_.notify_all();
  }

  // Wakes when the gate opens, when a permit ends, and on notify_change().
  Suspension wait_for_change() { return state_changed_.wait(); }
  void notify_change() { state_changed_.notify_all(); }

  [[nodiscard]] bool is_closed() const { return is_closed_; }

 private:
  bool is_closed_ = false;
  size_t permit_count_ = 0;
  WaitQueue state_changed_;
};

}  // namespace rollfs
