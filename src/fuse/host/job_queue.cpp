#include "fuse/host/job_queue.h"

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

std::shared_ptr<WorkerJob> JobQueue::add_job(WorkerCall call) {
  JobPair& pair = jobs_[{call.key, call.arguments}];
  if (!pair.queued) {
    pair.queued = std::make_shared<WorkerJob>();
    if (!pair.running) {
      pools_[call.key.kind].ready_pairs.push_back(&pair);
    }
  }
  pair.queued->call_ = std::move(call);
  return pair.queued;
}

std::shared_ptr<WorkerJob> JobQueue::start_next_job() {
  for (auto& [kind, pool] : pools_) {
    if (!pool.ready_pairs.empty() && pool.running_count < get_max_running_count(kind)) {
      auto& [running, queued] = *pool.ready_pairs.front();
      pool.ready_pairs.pop_front();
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
  Pool& pool = pools_.at(job.call_.key.kind);
  --pool.running_count;
  const auto found = jobs_.find({job.call_.key, job.call_.arguments});
  if (JobPair& pair = found->second; pair.queued) {
    pair.running.reset();
    pool.ready_pairs.push_back(&pair);
  } else {
    jobs_.erase(found);
  }
}

}  // namespace rollfs
