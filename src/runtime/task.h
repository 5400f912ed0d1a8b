// The lazy coroutine type.
#pragma once

#include <coroutine>
#include <exception>
#include <memory>
#include <optional>
#include <type_traits>
#include <utility>

#include "runtime/counted_frame.h"

namespace rollfs {

class CancellationFlag;
class EventLoop;

namespace detail {

struct TaskPromiseBase : CountedFrame {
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
  EventLoop* loop = nullptr;                // Set when the coroutine starts.
  const TaskPromiseBase* caller = nullptr;  // Null unless a Task awaits this one.
  const CancellationFlag* cancellation_flag = nullptr;
};

template <typename T>
struct TaskPromise : TaskPromiseBase {
  void return_value(T result) { output->emplace(std::move(result)); }

  std::optional<T>* output = nullptr;  // In the Task, once the coroutine has started.
};

template <>
struct TaskPromise<void> : TaskPromiseBase {
  void return_void() {}
};

struct NoValue {};

}  // namespace detail

// Starts when awaited, and returns to its caller without passing through the event loop.
//
// Destroying a suspended Task cancels it: its local variables are destroyed, and so is the task it
// awaits. Any state that a coroutine must restore therefore belongs in a destructor.
//
// A task can also be ready from the start, with a value and no coroutine. A plain function returns
// one if it need not wait, and otherwise the task of a coroutine (see continuation.h). Such a
// function takes effect when it is called, not when its task is awaited.
template <typename T = void>
class [[nodiscard]] Task {
 public:
  struct promise_type : detail::TaskPromise<T> {  // NOLINT(readability-identifier-naming)
    Task get_return_object() { return Task(Handle::from_promise(*this)); }
  };

  // Makes a ready task.
  Task()
    requires std::is_void_v<T>
  = default;
  template <typename Value>
    requires(!std::is_same_v<std::remove_cvref_t<Value>, Task> && std::is_convertible_v<Value, T>)
  Task(Value&& value)  // NOLINT(*-explicit-*, bugprone-forwarding-reference-overload)
      : value_(std::in_place, std::forward<Value>(value)) {}

  Task(Task&& other) noexcept
      : coroutine_(std::exchange(other.coroutine_, nullptr)), value_(std::move(other.value_)) {
    if (coroutine_) {
      bind_output();
    }
  }
  Task& operator=(Task&& other) noexcept {
    if (this != &other) {
      std::destroy_at(this);
      std::construct_at(this, std::move(other));
    }
    return *this;
  }
  ~Task() {
    if (coroutine_) {
      coroutine_.destroy();
    }
  }

  // Runs a task that has not started up to its first suspension. It is ready if it has finished.
  // Use start_task() of continuation.h.
  void start(EventLoop& loop) {
    coroutine_.promise().loop = &loop;
    coroutine_.promise().continuation = std::noop_coroutine();
    bind_output();
    coroutine_.resume();
    if (coroutine_.done()) {
      std::exchange(coroutine_, nullptr).destroy();
    }
  }

  [[nodiscard]] bool has_started() const { return !coroutine_ || coroutine_.promise().loop; }
  [[nodiscard]] bool is_ready() const { return !coroutine_ || coroutine_.done(); }
  // Requires is_ready().
  auto& get_value() { return *value_; }  // NOLINT(bugprone-unchecked-optional-access)

  [[nodiscard]] bool await_ready() const { return is_ready(); }
  template <typename Promise>
  std::coroutine_handle<> await_suspend(std::coroutine_handle<Promise> caller) {
    coroutine_.promise().continuation = caller;
    if constexpr (std::is_base_of_v<detail::TaskPromiseBase, Promise>) {
      coroutine_.promise().caller = &caller.promise();
    }
    if (std::exchange(coroutine_.promise().loop, caller.promise().loop) != nullptr) {
      return std::noop_coroutine();
    }
    bind_output();
    return coroutine_;
  }
  T await_resume() {
    if constexpr (!std::is_void_v<T>) {
      return std::move(get_value());
    }
  }

 private:
  using Handle = std::coroutine_handle<promise_type>;

  explicit Task(Handle coroutine) : coroutine_(coroutine) {}

  void bind_output() {
    if constexpr (!std::is_void_v<T>) {
      coroutine_.promise().output = &value_;
    }
  }

  Handle coroutine_;
  [[no_unique_address]] std::conditional_t<std::is_void_v<T>, detail::NoValue, std::optional<T>>
      value_;
};

}  // namespace rollfs
