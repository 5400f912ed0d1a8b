#include "runtime/thread_launcher.h"

#include "base/threads.h"

namespace rollfs {
namespace {

constexpr size_t kMaxIdleThreadCount = 2;

}  // namespace

ThreadLauncher::ThreadLauncher() {
  const std::scoped_lock lock(state_->mutex);
  for (size_t index = 0; index < kMaxIdleThreadCount; ++index) {
    add_thread();
  }
}

ThreadLauncher::~ThreadLauncher() {
  const std::scoped_lock lock(state_->mutex);
  state_->is_stopping = true;
  state_->changed.notify_all();
}

void ThreadLauncher::start_task(std::packaged_task<void()> task) {
  std::unique_lock lock(state_->mutex);
  state_->next_task = std::move(task);
  state_->changed.notify_all();
  while (state_->next_task.valid()) {
    if (state_->idle_thread_count == 0) {
      add_thread();
    }
    state_->changed.wait_for(lock, kTaskCreationRetryDelay);
  }
}

void ThreadLauncher::run_tasks(State& state) {
  std::unique_lock lock(state.mutex);
  while (true) {
    state.changed.wait(lock, [&] { return state.next_task.valid() || state.is_stopping; });
    if (state.is_stopping) {
      return;
    }
    std::packaged_task<void()> task = std::exchange(state.next_task, {});
    --state.idle_thread_count;
    state.changed.notify_all();
    lock.unlock();
    task();
    lock.lock();
    if (state.idle_thread_count >= kMaxIdleThreadCount) {
      return;
    }
    ++state.idle_thread_count;
  }
}

void ThreadLauncher::add_thread() {
  if (Result<std::jthread> thread = try_start_thread([state = state_] { run_tasks(*state); })) {
    thread->detach();
    ++state_->idle_thread_count;
  }
}

}  // namespace rollfs
