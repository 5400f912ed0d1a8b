// Ownership of concurrent tasks.
#pragma once

#include "runtime/event_loop.h"
#include "runtime/sync.h"
#include "runtime/task.h"

namespace rollfs {

// Runs tasks concurrently and cancels the unfinished ones when destroyed. Declare it after the
// members that its tasks use. A task must not destroy or cancel its own scope.
class TaskScope {
 public:
  explicit TaskScope(EventLoop& loop) : loop_(loop) {}
  TaskScope(const TaskScope&) = delete;
  TaskScope& operator=(const TaskScope&) = delete;
  ~TaskScope() { cancel_all(); }

  // Starts `task` from the ready queue.
  void spawn(Task<> task);
  // Runs `task` now, up to its first suspension.
  void spawn_inline(Task<> task);

  // Destroys every task, including any that a destructor spawns meanwhile.
  void cancel_all();
  // Returns when no task remains.
  Task<> join();

  [[nodiscard]] size_t get_task_count() const { return task_count_; }

 private:
  struct Root;
  struct RootPromise : ListHook, CountedFrame {
    RootPromise(TaskScope& owner, Task<>& task);
    RootPromise(const RootPromise&) = delete;
    RootPromise& operator=(const RootPromise&) = delete;
    ~RootPromise();

    Root get_return_object();
    static std::suspend_always initial_suspend() { return {}; }
    static std::suspend_never final_suspend() noexcept { return {}; }
    static void unhandled_exception() { std::terminate(); }
    void return_void() {}

    TaskScope& scope;
    EventLoop* loop;
    Waiter start_waiter;
  };

  static Root run_root(TaskScope& scope, Task<> task);

  EventLoop& loop_;
  IntrusiveList<RootPromise> roots_;
  size_t task_count_ = 0;
  WaitQueue emptied_;
};

}  // namespace rollfs
