// Runs the calls that block, such as kernel invalidations, so that the event loop never does.
#pragma once

#include <algorithm>
#include <condition_variable>
#include <deque>
#include <functional>
#include <list>
#include <memory>
#include <mutex>
#include <optional>
#include <thread>

#include "runtime/reactor.h"

namespace rollfs {

// A pool of kBaseThreadCount threads. A job may stay blocked until a later one has
// finished, so the pool grows by one thread whenever a job has waited kStallTimeout without any
// job starting. It shrinks again as the blocked jobs finish. At its bound or a task limit, jobs
// wait for the existing threads, of which the first starts in advance.
class WorkerThreads {
 public:
  static constexpr size_t kBaseThreadCount = 16;
  static constexpr size_t kMaxThreadCount = 1024;
  // Only start_unblocking_job() can add the last threads.
  static constexpr size_t kReservedThreadCount = 256;
  static constexpr Duration kStallTimeout = 2ms;

  class Job {
   public:
    Task<> wait();
    // Returns false if `deadline` expired before the job finished.
    Task<bool> wait_until(TimePoint deadline);
    [[nodiscard]] bool is_finished() const { return is_finished_; }

   private:
    friend class WorkerThreads;

    bool is_finished_ = false;
    WaitQueue finished_;
  };

  // With `shared_descriptor`, each thread has its own descriptor table, in which jobs find only
  // that descriptor and the standard streams. A thread that outlasts SIGKILL then keeps no other
  // open.
  explicit WorkerThreads(Reactor& reactor, std::optional<int> shared_descriptor = std::nullopt);
  WorkerThreads(const WorkerThreads&) = delete;
  WorkerThreads& operator=(const WorkerThreads&) = delete;
  // Blocks until every job has run.
  ~WorkerThreads();

  // `function` runs to its end even if nobody waits for the job.
  std::shared_ptr<Job> start_job(std::function<void()> function);
  // The same for a job that blocked ones wait for. It precedes the queued jobs.
  std::shared_ptr<Job> start_unblocking_job(std::function<void()> function);
  // Returns when no job is queued or running.
  Task<> join();

  [[nodiscard]] bool has_unfinished_job() const {
    return !std::ranges::all_of(unfinished_jobs_, &Job::is_finished);
  }
  [[nodiscard]] size_t get_thread_count();
  [[nodiscard]] Reactor& get_reactor() const { return reactor_; }

 private:
  using ThreadList = std::list<std::jthread>;

  struct QueuedJob {
    std::shared_ptr<Job> job;
    std::function<void()> function;
    bool is_unblocking = false;
  };

  std::shared_ptr<Job> queue_job(std::function<void()> function, bool is_unblocking);

  // These require `mutex_`.
  [[nodiscard]] bool lacks_thread() const { return queue_.size() > idle_thread_count_; }
  bool add_thread();  // Returns false at a task limit.

  void run_jobs(ThreadList::iterator thread);
  Task<> monitor_stalls();

  Reactor& reactor_;
  std::optional<int> shared_descriptor_;
  std::deque<std::shared_ptr<Job>> unfinished_jobs_;  // May include finished ones.

  std::mutex mutex_;  // Guards the members up to `is_stopping_`.
  std::condition_variable job_queued_;
  std::deque<QueuedJob> queue_;
  ThreadList threads_;
  ThreadList exited_threads_;
  size_t idle_thread_count_ = 0;
  uint64_t started_job_count_ = 0;
  bool is_stopping_ = false;

  TaskScope stall_monitor_;
};

}  // namespace rollfs
