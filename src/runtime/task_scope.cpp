#include "runtime/task_scope.h"

namespace rollfs {

struct TaskScope::Root {
  using promise_type = RootPromise;  // NOLINT(readability-identifier-naming)

  std::coroutine_handle<RootPromise> coroutine;
};

TaskScope::RootPromise::RootPromise(TaskScope& owner, Task<>& /*task*/)
    : scope(owner), loop(&owner.loop_) {
  scope.roots_.push_back(*this);
  ++scope.task_count_;
}

TaskScope::RootPromise::~RootPromise() {
  if (--scope.task_count_ == 0) {
    scope.emptied_.notify_all();
  }
}

TaskScope::Root TaskScope::RootPromise::get_return_object() {
  return {std::coroutine_handle<RootPromise>::from_promise(*this)};
}

// NOLINTNEXTLINE(performance-unnecessary-value-param): the frame owns the task.
TaskScope::Root TaskScope::run_root(TaskScope& /*scope*/, Task<> task) { co_await task; }

void TaskScope::spawn(Task<> task) {
  const Root root = run_root(*this, std::move(task));
  Waiter& waiter = root.coroutine.promise().start_waiter;
  waiter.bind_coroutine(root.coroutine);
  waiter.wake();
}

void TaskScope::spawn_inline(Task<> task) {
  if (!task.is_ready()) {
    run_root(*this, std::move(task)).coroutine.resume();
  }
}

void TaskScope::cancel_all() {
  while (!roots_.empty()) {
    std::coroutine_handle<RootPromise>::from_promise(roots_.back()).destroy();
  }
}

Task<> TaskScope::join() {
  while (task_count_ > 0) {
    co_await emptied_.wait();
  }
}

}  // namespace rollfs
