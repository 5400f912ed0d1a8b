// The lazy coroutine type.
#pragma once

#include <coroutine>
#include <exception>
#include <optional>
#include <utility>

#include "runtime/frame_pool.h"

namespace rollfs {

class EventLoop;

namespace detail {

struct TaskPromiseBase : PooledFrame {
  struct FinalAwaiter : std::suspend_always {
    template <typename Promise>
    std::coroutine_handle<> await_suspend(std::coroutine_handle<Promise> coroutine) noexcept {
      return coroutine.promise().continuation;
    }
  };

  static std::suspend_always initial_suspend() { return {}; }
  static FinalAwaiter final_suspend() noexcept { return {}; }
  static void unhandled_exception() { std::terminate(); }

  std::coroutine_handle<> continuation;
  // These are inherited from the awaiting coroutine.
  EventLoop* loop = nullptr;
  const bool* cancellation_flag = nullptr;  // See cancellation.h.
};

template <typename T>
struct TaskPromise : TaskPromiseBase {
  void return_value(T result) { value.emplace(std::move(result)); }
  // NOLINTNEXTLINE(bugprone-unchecked-optional-access): set by co_return.
  T take_value() { return std::move(*value); }

  std::optional<T> value;
};

template <>
struct TaskPromise<void> : TaskPromiseBase {
  void return_void() {}
  void take_value() {}
};

}  // namespace detail

// Starts when awaited, and returns to its caller without passing through the event loop.
//
// Destroying a suspended Task cancels it: its local variables are destroyed, and so is the task it
// awaits. Any state that a coroutine must restore therefore belongs in a destructor.
template <typename T = void>
class [[nodiscard]] Task {
 public:
  struct promise_type : detail::TaskPromise<T> {  // NOLINT(readability-identifier-naming)
    Task get_return_object() { return Task(Handle::from_promise(*this)); }
  };

  Task(Task&& other) noexcept : coroutine_(std::exchange(other.coroutine_, nullptr)) {}
  Task& operator=(Task&& other) noexcept {
    std::swap(coroutine_, other.coroutine_);
    return *this;
  }
  ~Task() {
    if (coroutine_) {
      coroutine_.destroy();
    }
  }

  static bool await_ready() { return false; }
  template <typename Promise>
  std::coroutine_handle<> await_suspend(std::coroutine_handle<Promise> caller) {
    coroutine_.promise().continuation = caller;
    coroutine_.promise().loop = caller.promise().loop;
    if constexpr (std::is_base_of_v<detail::TaskPromiseBase, Promise>) {
      coroutine_.promise().cancellation_flag = caller.promise().cancellation_flag;
    }
    return coroutine_;
  }
  T await_resume() { return coroutine_.promise().take_value(); }

 private:
  using Handle = std::coroutine_handle<promise_type>;

  explicit Task(Handle coroutine) : coroutine_(coroutine) {}

  Handle coroutine_;
};

}  // namespace rollfs
