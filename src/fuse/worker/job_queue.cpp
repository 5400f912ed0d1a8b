#include "fuse/worker/job_queue.h"

namespace rollfs {

Task<WorkerResult> WorkerJob::wait() {
  while (!is_finished_) {
    co_await finished_.wait();
  }
  co_return result_;
}

Task<bool> WorkerJob::wait_until(TimePoint deadline) {
  if (!is_finished_) {
    co_await finished_.wait_until(deadline);
  }
  co_return is_finished_;
}

std::shared_ptr<WorkerJob> JobQueue::add_job(WorkerJobKey key, MountedFile file) {
  auto& [running, queued] = jobs_[key];
  if (!queued) {
    queued = std::make_shared<WorkerJob>();
    queued->key_ = key;
    if (!running) {
      pools_[key.kind].ready_keys.push_back(key);
    }
  }
  queued->file_ = std::move(file);
  return queued;
}

std::shared_ptr<WorkerJob> JobQueue::start_next_job() {
  for (auto& [kind, pool] : pools_) {
    if (!pool.ready_keys.empty() && pool.running_count < get_max_running_count(kind)) {
      auto& [running, queued] = jobs_.at(pool.ready_keys.front());
      pool.ready_keys.pop_front();
      ++pool.running_count;
      running = std::move(queued);
      running->is_started_ = true;
      return running;
    }
  }
  return nullptr;
}

void JobQueue::finish_job(WorkerJob& job, const WorkerResult& result) {
  job.result_ = result;
  job.is_finished_ = true;
  job.finished_.notify_all();
  const WorkerJobKey key = job.key_;
  Pool& pool = pools_.at(key.kind);
  --pool.running_count;
  if (JobPair& pair = jobs_.at(key); pair.queued) {
    pair.running.reset();
    pool.ready_keys.push_back(key);
  } else {
    jobs_.erase(key);
  }
}

}  // namespace rollfs
