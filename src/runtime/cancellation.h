// Cooperative cancellation, for a task that must not be destroyed while it is suspended.
#pragma once

#include "runtime/task.h"

namespace rollfs {

class CancellationFlag {
 public:
  CancellationFlag() = default;
  CancellationFlag(const CancellationFlag&) = delete;
  CancellationFlag& operator=(const CancellationFlag&) = delete;
  ~CancellationFlag() { clear(); }

  void set() { set_count_ += std::exchange(is_set_, true) ? 0 : 1; }
  void clear() { set_count_ -= std::exchange(is_set_, false) ? 1 : 0; }
  [[nodiscard]] bool is_set() const { return is_set_; }

  // Only an awaited coroutine can find its flag. Other code may skip the check if this is false.
  [[nodiscard]] static bool is_any_set() { return set_count_ > 0; }

 private:
  static inline constinit thread_local size_t set_count_ = 0;  // NOLINT(*-identifier-naming)

  bool is_set_ = false;
};

// `co_await UseCancellationFlag(flag)` gives `flag` to this task and to those that it awaits.
// Spawned tasks do not inherit it.
class UseCancellationFlag : public std::suspend_always {
 public:
  explicit UseCancellationFlag(const CancellationFlag& flag) : flag_(&flag) {}

  template <typename Promise>
  bool await_suspend(std::coroutine_handle<Promise> coroutine) {
    coroutine.promise().cancellation_flag = flag_;
    return false;
  }

 private:
  const CancellationFlag* flag_;
};

// `co_await IsCancelled()` yields true if the task has a flag that is set. It never suspends.
class IsCancelled {
 public:
  static bool await_ready() { return !CancellationFlag::is_any_set(); }
  template <typename Promise>
  bool await_suspend(std::coroutine_handle<Promise> coroutine) {
    for (const detail::TaskPromiseBase* promise = &coroutine.promise();
         promise != nullptr && flag_ == nullptr; promise = promise->caller) {
      flag_ = promise->cancellation_flag;
    }
    return false;
  }
  [[nodiscard]] bool await_resume() const { return flag_ != nullptr && flag_->is_set(); }

 private:
  const CancellationFlag* flag_ = nullptr;
};

}  // namespace rollfs
