// Chains a function to a task, and starts a coroutine only if that task is not ready.
//
// An operation whose inputs are cached thus runs as ordinary calls, and is still written once:
//   return and_then(lock_inode(id), [](LockedInode inode) { return inode->get_size(); });
// The function may run after its caller has returned, so it captures locals by value. A task that
// it returns may outlive it, and must not refer to its captures.
#pragma once

#include "base/result.h"
#include "runtime/cancellation.h"
#include "runtime/task.h"

namespace rollfs {
namespace detail {

template <typename T>
struct TaskValue {
  using Type = T;
};

template <typename T>
struct TaskValue<Task<T>> {
  using Type = T;
};

template <typename T>
struct AsResult {
  using Type = Result<T>;
};

template <typename T>
struct AsResult<Result<T>> {
  using Type = Result<T>;
};

template <typename T, typename Function>
struct CallResult : std::invoke_result<Function&, T> {};

template <typename Function>
struct CallResult<void, Function> : std::invoke_result<Function&> {};

template <typename T, typename Function>
using Continued = TaskValue<typename CallResult<T, Function>::type>;

// Awaits a task, and leaves its value in it.
template <typename T>
struct TaskCompletion {
  [[nodiscard]] bool await_ready() const { return task.is_ready(); }
  void await_resume() const {}
  auto await_suspend(auto caller) { return task.await_suspend(caller); }

  Task<T>& task;
};

// Calls `function` with the value of the finished `task`, and returns the outcome as a task.
template <typename Output, typename T, typename Function>
Task<Output> call_with_value(Task<T>& task, Function& function) {
  const auto call = [&] {
    if constexpr (std::is_void_v<T>) {
      return function();
    } else {
      return function(std::move(task.get_value()));
    }
  };
  if constexpr (std::is_void_v<decltype(call())>) {
    call();
    return {};
  } else {
    return call();
  }
}

// A cancellation destroys `task` before the captures of `function`, which it may use.
// The finished `task` can still own lock guards, so it ends before the next task starts.
template <typename Output, typename T, typename Function>
[[gnu::noinline]] Task<Output> await_and_call(Function function, Task<T> task) {
  co_await TaskCompletion<T>{task};
  Task<Output> next = [&] {
    Task<T> finished = std::move(task);
    return call_with_value<Output>(finished, function);
  }();
  co_return co_await next;
}

}  // namespace detail

// Runs `task` up to its first suspension, so that its callers need no coroutine if it has none.
// Await the result before the next suspension, which connects it to the cancellation flag.
template <typename T>
Task<T>&& start_task(EventLoop& loop, Task<T>&& task) {
  if (!task.has_started() && !CancellationFlag::is_any_set()) {
    task.start(loop);
  }
  return std::move(task);
}

// Returns the value of `task` if it is ready and has not failed, and otherwise null.
template <typename T>
T* find_ready_value(Task<Result<T>>& task) {
  return task.is_ready() && task.get_value() ? &*task.get_value() : nullptr;
}

// Passes the value of `task` to `function`, which returns a value, a task or nothing.
template <typename T, typename Function>
auto then(Task<T>&& task, Function function) {
  using Output = typename detail::Continued<T, Function>::Type;
  if (task.is_ready()) [[likely]] {
    return detail::call_with_value<Output>(task, function);
  }
  return detail::await_and_call<Output>(std::move(function), std::move(task));
}

// The same, but passes on an error instead, and always yields a Result.
template <typename T, typename Function>
auto and_then(Task<Result<T>>&& task, Function function) {
  using Output = typename detail::AsResult<typename detail::Continued<T, Function>::Type>::Type;
  return then(std::move(task),
              [call = std::move(function)](Result<T>&& result) mutable -> Task<Output> {
                if (!result) [[unlikely]] {
                  return Failure(std::move(result.error()));
                }
                if constexpr (std::is_void_v<T>) {
                  return call();
                } else {
                  return call(std::move(*result));
                }
              });
}

}  // namespace rollfs
