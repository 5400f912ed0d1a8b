// Runs blocking calls for a process without an event loop, also at a task limit.
#pragma once

#include <condition_variable>
#include <future>
#include <memory>
#include <mutex>

namespace rollfs {

// Keeps a few idle threads, and adds one for a task that finds none. The threads are detached,
// since a task can block until the connection is aborted. The caller bounds the unfinished tasks.
class ThreadLauncher {
 public:
  ThreadLauncher();
  ThreadLauncher(const ThreadLauncher&) = delete;
  ThreadLauncher& operator=(const ThreadLauncher&) = delete;
  ~ThreadLauncher();

  // Returns once a thread has taken `task`.
  void start_task(std::packaged_task<void()> task);

 private:
  struct State {
    std::mutex mutex;
    std::condition_variable changed;
    std::packaged_task<void()> next_task;
    size_t idle_thread_count = 0;
    bool is_stopping = false;
  };

  static void run_tasks(State& state);
  void add_thread();  // Requires the mutex. Does nothing at a task limit.

  std::shared_ptr<State> state_ = std::make_shared<State>();
};

}  // namespace rollfs
