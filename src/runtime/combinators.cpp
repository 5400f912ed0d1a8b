#include "runtime/combinators.h"

#include <span>

namespace rollfs {
namespace {

Task<> run_remaining(std::span<Task<Result<>>>& remaining, Result<>& first_error) {
  while (first_error && !remaining.empty()) {
    Task<Result<>> task = std::move(remaining.front());
    remaining = remaining.subspan(1);
    Result<> result = co_await task;
    if (first_error && !result) {
      first_error = std::move(result);
    }
  }
}

}  // namespace

Task<Result<>> run_all(EventLoop& loop, std::vector<Task<Result<>>> tasks, size_t max_concurrency) {
  if (tasks.size() == 1) {
    co_return co_await Task<Result<>>(std::move(tasks.front()));
  }
  std::span remaining(tasks);
  Result<> first_error;
  TaskScope scope(loop);
  while (first_error && !remaining.empty() && scope.get_task_count() < max_concurrency) {
    scope.spawn_inline(run_remaining(remaining, first_error));
  }
  co_await scope.join();
  co_return first_error;
}

}  // namespace rollfs
