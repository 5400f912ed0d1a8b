#include "fuse/worker_threads.h"

namespace rollfs {

Task<> WorkerThreads::Job::wait() {
  while (!is_finished_) {
    co_await finished_.wait();
  }
}

Task<bool> WorkerThreads::Job::wait_until(TimePoint deadline) {
  if (!is_finished_) {
    co_await finished_.wait_until(deadline);
  }
  co_return is_finished_;
}

std::shared_ptr<WorkerThreads::Job> WorkerThreads::start_job(std::function<void()> function) {
  join_finished_workers();
  auto job = std::make_shared<Job>();
  std::jthread thread([&reactor = reactor_, job, function = std::move(function)] {
    function();
    reactor.post([job] {
      job->is_finished_ = true;
      job->finished_.notify_all();
    });
  });
  workers_.push_back({job, std::move(thread)});
  return job;
}

Task<> WorkerThreads::join() {
  while (!workers_.empty()) {
    const std::shared_ptr<Job> job = workers_.front().job;
    co_await job->wait();
    join_finished_workers();
  }
}

void WorkerThreads::join_finished_workers() {
  workers_.remove_if([](const Worker& worker) { return worker.job->is_finished_; });
}

}  // namespace rollfs
