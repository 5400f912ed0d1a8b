// Runs the kernel invalidations that block, so that the event loop never does.
#pragma once

#include <functional>
#include <list>
#include <memory>
#include <thread>

#include "runtime/reactor.h"

namespace rollfs {

// Each job gets its own thread: a job may stay blocked until a later one has finished, so a pool of
// fixed size could deadlock. Callers bound the number of jobs.
class WorkerThreads {
 public:
  class Job {
   public:
    Task<> wait();
    // Returns false if `deadline` expired before the job finished.
    Task<bool> wait_until(TimePoint deadline);

   private:
    friend class WorkerThreads;

    bool is_finished_ = false;
    WaitQueue finished_;
  };

  explicit WorkerThreads(Reactor& reactor) : reactor_(reactor) {}

  // `function` runs to its end even if nobody waits for the job.
  std::shared_ptr<Job> start_job(std::function<void()> function);
  // Returns when no job is running. The destructor blocks until then.
  Task<> join();

 private:
  struct Worker {
    std::shared_ptr<Job> job;
    std::jthread thread;
  };

  void join_finished_workers();

  Reactor& reactor_;
  std::list<Worker> workers_;
};

}  // namespace rollfs
