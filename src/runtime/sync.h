// Synchronization between the coroutines of one thread.
#pragma once

#include <memory>

#include "runtime/event_loop.h"
#include "runtime/task.h"

namespace rollfs {

// A condition variable: `while (!condition) { co_await queue.wait(); }`.
class WaitQueue {
 public:
  Suspension wait() { return {&waiters_, std::nullopt}; }
  // Yields false if `deadline` expired first.
  Suspension wait_until(TimePoint deadline) { return {&waiters_, deadline}; }

  void notify_all() {
    while (!waiters_.empty()) {
      waiters_.front().wake();
    }
  }

  [[nodiscard]] bool has_waiters() const { return !waiters_.empty(); }

 private:
  IntrusiveList<Waiter> waiters_;
};

// A value that is set once and taken by one coroutine.
template <typename T>
class Completion {
 public:
  void set_value(T value) {
    value_.emplace(std::move(value));
    completed_.notify_all();
  }

  Task<T> take_value() {
    while (!value_) {
      co_await completed_.wait();
    }
    co_return std::move(*value_);
  }

  [[nodiscard]] bool has_value() const { return value_.has_value(); }

 private:
  std::optional<T> value_;
  WaitQueue completed_;
};

// Mutual exclusion across suspension points, in the order of arrival. An unlock wakes one waiter.
class Mutex {
  struct Unlocker {
    void operator()(Mutex* mutex) const {
      mutex->is_locked_ = false;
      mutex->wake_first_waiter();
    }
  };

 public:
  using Guard = std::unique_ptr<Mutex, Unlocker>;

  Task<Guard> lock() {
    Ticket ticket(*this);
    while (is_locked_ || &tickets_.front() != &ticket) {
      co_await ticket.turn.wait();
    }
    is_locked_ = true;
    co_return Guard(this);
  }

 private:
  struct Ticket : ListHook {
    explicit Ticket(Mutex& owner) : mutex(owner) { mutex.tickets_.push_back(*this); }
    // A waiter that is cancelled after its wakeup passes the wakeup on.
    ~Ticket() {
      if (is_linked()) {
        unlink();
        mutex.wake_first_waiter();
      }
    }

    Mutex& mutex;
    WaitQueue turn;
  };

  void wake_first_waiter() {
    if (!is_locked_ && !tickets_.empty()) {
      tickets_.front().turn.notify_all();
    }
  }

  bool is_locked_ = false;
  IntrusiveList<Ticket> tickets_;
};

}  // namespace rollfs
