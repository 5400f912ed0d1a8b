// Timeouts and parallel execution of tasks.
#pragma once

#include <vector>

#include "base/result.h"
#include "runtime/task_scope.h"

namespace rollfs {

// For spawning a task that has a result. `result` and `completed` must outlive the returned task.
template <typename T>
Task<> store_result(Task<T> task, std::optional<T>& result, WaitQueue& completed) {
  result.emplace(co_await task);
  completed.notify_all();
}

// Returns the result of `task`, or cancels it and fails with ETIMEDOUT after `timeout`.
template <typename T>
Task<Result<T>> run_with_timeout(EventLoop& loop, Duration timeout, Task<Result<T>> task) {
  const TimePoint deadline = loop.get_time() + timeout;
  std::optional<Result<T>> result;
  WaitQueue completed;
  TaskScope scope(loop);
  scope.spawn_inline(store_result(std::move(task), result, completed));
  if (!result) {
    co_await completed.wait_until(deadline);
  }
  if (!result) {
    co_return make_error(ETIMEDOUT);
  }
  co_return std::move(*result);
}

// Runs `tasks` to completion, in order and at most `max_concurrency` at a time. Returns the first
// error, after which no further task starts.
Task<Result<>> run_all(EventLoop& loop, std::vector<Task<Result<>>> tasks,
                       size_t max_concurrency = 128);

}  // namespace rollfs
