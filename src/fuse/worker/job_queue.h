// Decides which jobs of the MountWorker run. Makes no system call.
#pragma once

#include <deque>
#include <map>
#include <memory>

#include "fuse/worker/attribute_refetch.h"
#include "fuse/worker/worker_job.h"
#include "runtime/sync.h"

namespace rollfs {

// Returns how many jobs of `kind` can run at once.
constexpr size_t get_max_running_count(WorkerJobKind kind) {
  switch (kind) {
    case WorkerJobKind::kReadCachedAttributes:
      return 4;
    case WorkerJobKind::kHoldInodeLock:
      return 128;
    default:
      return 16;
  }
}

class WorkerJob {
 public:
  Task<WorkerResult> wait();
  // Returns false if `deadline` expired before the job finished.
  Task<bool> wait_until(TimePoint deadline);

  [[nodiscard]] WorkerJobKey get_key() const { return key_; }
  [[nodiscard]] const MountedFile& get_file() const { return file_; }
  [[nodiscard]] bool is_started() const { return is_started_; }
  [[nodiscard]] bool is_finished() const { return is_finished_; }
  // Requires is_finished().
  [[nodiscard]] const WorkerResult& get_result() const { return result_; }

 private:
  friend class JobQueue;

  WorkerJobKey key_;
  MountedFile file_;
  bool is_started_ = false;
  bool is_finished_ = false;
  WorkerResult result_;
  WaitQueue finished_;
};

// Each key has at most one running and one queued job. The jobs of a kind start in FIFO order.
class JobQueue {
 public:
  // Returns the queued job of `key`, which gets `file`, or a new one.
  std::shared_ptr<WorkerJob> add_job(WorkerJobKey key, MountedFile file);
  // Marks a job as started and returns it. Returns null if none may start.
  std::shared_ptr<WorkerJob> start_next_job();
  void finish_job(WorkerJob& job, const WorkerResult& result);

  [[nodiscard]] bool is_empty() const { return jobs_.empty(); }

 private:
  struct JobPair {
    std::shared_ptr<WorkerJob> running;
    std::shared_ptr<WorkerJob> queued;
  };

  struct Pool {
    size_t running_count = 0;
    std::deque<WorkerJobKey> ready_keys;  // Those with a queued job and no running one.
  };

  std::map<WorkerJobKey, JobPair> jobs_;
  std::map<WorkerJobKind, Pool> pools_;
};

}  // namespace rollfs
