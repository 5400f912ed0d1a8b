// Cooperative cancellation, for a task that must not be destroyed while it is suspended.
#pragma once

#include "runtime/task.h"

namespace rollfs {

// `co_await UseCancellationFlag(flag)` gives `flag` to this task and to those that it awaits.
// Spawned tasks do not inherit it.
class UseCancellationFlag : public std::suspend_always {
 public:
  explicit UseCancellationFlag(const bool& flag) : flag_(&flag) {}

  template <typename Promise>
  bool await_suspend(std::coroutine_handle<Promise> coroutine) {
    coroutine.promise().cancellation_flag = flag_;
    return false;
  }

 private:
  const bool* flag_;
};

// `co_await IsCancelled()` yields true if the task has a flag that is set. It never suspends.
class IsCancelled : public std::suspend_always {
 public:
  template <typename Promise>
  bool await_suspend(std::coroutine_handle<Promise> coroutine) {
    flag_ = coroutine.promise().cancellation_flag;
    return false;
  }
  [[nodiscard]] bool await_resume() const { return flag_ != nullptr && *flag_; }

 private:
  const bool* flag_ = nullptr;
};

}  // namespace rollfs
