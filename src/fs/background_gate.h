// Suspends the changes that no call waits for, such as the reclaim of orphans, during a freeze.
#pragma once

#include <functional>

#include "base/scope_exit.h"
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

  // For the holder of one permit, between two steps and without such a lock. Gives the permit up
  // while the gate is closed or `is_blocked` returns true, whose end needs notify_change().
  Task<> yield_permit(std::function<bool()> is_blocked = [] { return false; }) {
    Releaser()(this);
    const ScopeExit restore_permit([this] { ++permit_count_; });
    while (is_closed_ || is_blocked()) {
      co_await state_changed_.wait();
    }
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
