// Decides which jobs of the MountWorker run. Makes no system call.
#pragma once

#include <deque>
#include <map>
#include <memory>

#include "fuse/host/worker_protocol.h"
#include "runtime/sync.h"

namespace rollfs {

// Returns how many jobs of `kind` can run at once.
constexpr size_t get_max_running_count(WorkerJobKind kind) {
  switch (kind) {
    case WorkerJobKind::kReadCachedAttributes:
    case WorkerJobKind::kSplicePages:
    case WorkerJobKind::kSelectDirtyPages:
    case WorkerJobKind::kCloseFile:
    case WorkerJobKind::kWriteBackPages:
    case WorkerJobKind::kWakeFutexes:
      return 4;
    case WorkerJobKind::kMoveDirectory:
      return 64;
    case WorkerJobKind::kHoldInodeLock:
      return 256;
    default:
      return 16;
  }
}

class WorkerJob {
 public:
  Task<WorkerResult> wait();
  // Returns false if `deadline` expired before the job finished.
  Task<bool> wait_until(TimePoint deadline);

  [[nodiscard]] WorkerJobKey get_key() const { return call_.key; }
  [[nodiscard]] const WorkerCall& get_call() const { return call_; }
  [[nodiscard]] bool is_started() const { return is_started_; }
  [[nodiscard]] bool is_finished() const { return is_finished_; }
  // Requires is_finished().
  [[nodiscard]] const WorkerResult& get_result() const { return result_; }

 private:
  friend class JobQueue;

  WorkerCall call_;
  bool is_started_ = false;
  bool is_finished_ = false;
  WorkerResult result_;
  WaitQueue finished_;
};

// Of the jobs with the same key and arguments, at most one is running and one is queued. The jobs
// of a kind start in FIFO order.
class JobQueue {
 public:
  // Returns the equal job that is queued, which gets the rest of `call`, or a new one.
  std::shared_ptr<WorkerJob> add_job(WorkerCall call);
  // Marks a job as started and returns it. Returns null if none may start.
  std::shared_ptr<WorkerJob> start_next_job();
  void finish_job(WorkerJob& job, const WorkerResult& result);

  [[nodiscard]] bool is_empty() const { return jobs_.empty(); }

 private:
  using JobIdentity = std::pair<WorkerJobKey, WorkerArguments>;

  struct JobPair {
    std::shared_ptr<WorkerJob> running;
    std::shared_ptr<WorkerJob> queued;
  };

  struct Pool {
    size_t running_count = 0;
    std::deque<JobPair*> ready_pairs;  // Those with a queued job and no running one.
  };

  std::map<JobIdentity, JobPair> jobs_;
  std::map<WorkerJobKind, Pool> pools_;
};

}  // namespace rollfs
