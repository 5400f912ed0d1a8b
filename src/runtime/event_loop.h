// The ready queue and the timers of one single-threaded process.
#pragma once

#include <boost/intrusive/list.hpp>
#include <boost/intrusive/set.hpp>
#include <coroutine>
#include <functional>
#include <optional>

#include "runtime/clock.h"

namespace rollfs {

class EventLoop;
class Suspension;

using AutoUnlinkMode = boost::intrusive::link_mode<boost::intrusive::auto_unlink>;
// Base class of an IntrusiveList element. Destruction removes the element from its list.
using ListHook = boost::intrusive::list_base_hook<AutoUnlinkMode>;
template <typename T>
using IntrusiveList = boost::intrusive::list<T, boost::intrusive::base_hook<ListHook>,
                                             boost::intrusive::constant_time_size<false>>;

// A suspended coroutine. It lives in the frame of that coroutine, so destroying the frame removes
// it from every queue. That is how tasks are cancelled.
class Waiter : public ListHook, public boost::intrusive::set_base_hook<AutoUnlinkMode> {
 public:
  template <typename Promise>
  void bind_coroutine(std::coroutine_handle<Promise> coroutine) {
    coroutine_ = coroutine;
    loop_ = coroutine.promise().loop;
  }

  // Also wakes the coroutine when the clock reaches `deadline`.
  void set_deadline(TimePoint deadline);
  // Moves the waiter from its list and from the timers to the ready queue. Never resumes inline.
  void wake();

  [[nodiscard]] bool has_timed_out() const { return has_timed_out_; }
  friend bool operator<(const Waiter& left, const Waiter& right) {
    return left.deadline_ < right.deadline_;
  }

 private:
  friend class EventLoop;

  std::coroutine_handle<> coroutine_;
  EventLoop* loop_ = nullptr;
  TimePoint deadline_;
  bool has_timed_out_ = false;
};

// Performs no I/O and never blocks. A driver (Reactor, or the simulator) calls run_ready().
class EventLoop {
 public:
  static constexpr size_t kMaxResumeCount = 1024;

  // Enables the slab allocator, for the coroutine frames and other small objects of this thread.
  explicit EventLoop(const Clock& clock);

  [[nodiscard]] TimePoint get_time() const { return clock_.get_time(); }
  [[nodiscard]] WallTime get_wall_time() const { return clock_.get_wall_time(); }

  // Expires timers, then resumes ready coroutines in FIFO order until none remains or
  // `max_resume_count` have run, then those that wait for the end of this iteration. Returns the
  // number resumed.
  size_t run_ready(size_t max_resume_count = kMaxResumeCount) {
    return run_ready(get_time(), max_resume_count);
  }
  // For a driver that has just read the clock.
  size_t run_ready(TimePoint now, size_t max_resume_count = kMaxResumeCount);
  // Resumes the caller after the other work of this iteration, for batching.
  Suspension wait_for_iteration_end();

  [[nodiscard]] bool has_ready_tasks() const { return !ready_.empty() || !deferred_.empty(); }
  [[nodiscard]] std::optional<TimePoint> get_next_deadline() const;
  // `callback` runs whenever a task becomes ready or a timer is set, so that a driver of many loops
  // need not poll them.
  void set_change_callback(std::function<void()> callback) { on_change_ = std::move(callback); }

 private:
  friend class Waiter;

  static size_t resume_waiters(IntrusiveList<Waiter>& waiters, size_t max_resume_count);
  void report_change() const {
    if (on_change_) {
      on_change_();
    }
  }

  const Clock& clock_;
  std::function<void()> on_change_;
  IntrusiveList<Waiter> ready_;
  IntrusiveList<Waiter> deferred_;
  boost::intrusive::multiset<Waiter, boost::intrusive::constant_time_size<false>> timers_;
};

// The awaitable behind every suspension. It joins `list` unless that is null, and yields false if
// `deadline` expired before a call of wake().
class [[nodiscard]] Suspension : private Waiter {
 public:
  Suspension(IntrusiveList<Waiter>* list, std::optional<TimePoint> deadline)
      : list_(list), optional_deadline_(deadline) {}

  static bool await_ready() { return false; }
  template <typename Promise>
  void await_suspend(std::coroutine_handle<Promise> coroutine) {
    bind_coroutine(coroutine);
    if (list_ != nullptr) {
      list_->push_back(*this);
    }
    if (optional_deadline_) {
      set_deadline(*optional_deadline_);
    } else if (list_ == nullptr) {
      wake();
    }
  }
  // NOLINTNEXTLINE(modernize-use-nodiscard): most waits have no deadline.
  bool await_resume() const { return !has_timed_out(); }

 private:
  IntrusiveList<Waiter>* list_;
  std::optional<TimePoint> optional_deadline_;
};

inline Suspension sleep_until(TimePoint deadline) { return {nullptr, deadline}; }

inline Suspension sleep_for(const EventLoop& loop, Duration duration) {
  return sleep_until(loop.get_time() + duration);
}

// Moves the caller to the end of the ready queue.
inline Suspension yield_to_loop() { return {nullptr, std::nullopt}; }

}  // namespace rollfs
