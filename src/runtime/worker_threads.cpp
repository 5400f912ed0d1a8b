#include "runtime/worker_threads.h"

#include <unistd.h>

#include "base/probe.h"
#include "base/thread_log.h"
#include "base/threads.h"

namespace rollfs {
namespace {

// Keeps the table of the process on a kernel without close_range().
void isolate_descriptors(Reactor& reactor, int shared_descriptor) {
  const auto [low, high] = std::minmax({shared_descriptor, reactor.get_post_descriptor()});
  if (::close_range(high + 1, ~0U, CLOSE_RANGE_UNSHARE) != 0) {
    return;
  }
  ::close_range(STDERR_FILENO + 1, low - 1, 0);
  ::close_range(low + 1, high - 1, 0);
  // syslog() shares the number of its socket among all threads.
  redirect_thread_log([&reactor](LogLevel level, std::string message) {
    reactor.post([level, text = std::move(message)] {
      write_log(level, "{}", fmt::make_format_args(text));
    });
  });
}

}  // namespace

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

WorkerThreads::WorkerThreads(Reactor& reactor, std::optional<int> shared_descriptor)
    : reactor_(reactor),
      shared_descriptor_(shared_descriptor),
      stall_monitor_(reactor.get_environment().loop) {
  const std::scoped_lock lock(mutex_);
  add_thread();
}

WorkerThreads::~WorkerThreads() {
  {
    std::unique_lock lock(mutex_);
    is_stopping_ = true;
    while (lacks_thread()) {
      if (!add_thread()) {
        job_queued_.wait_for(lock, kTaskCreationRetryDelay);
      }
    }
  }
  job_queued_.notify_all();
  threads_.clear();
  exited_threads_.clear();
}

std::shared_ptr<WorkerThreads::Job> WorkerThreads::start_job(std::function<void()> function) {
  return queue_job(std::move(function), /*is_unblocking=*/false);
}

std::shared_ptr<WorkerThreads::Job> WorkerThreads::start_unblocking_job(
    std::function<void()> function) {
  return queue_job(std::move(function), /*is_unblocking=*/true);
}

std::shared_ptr<WorkerThreads::Job> WorkerThreads::queue_job(std::function<void()> function,
                                                             bool is_unblocking) {
  std::erase_if(unfinished_jobs_, [](const auto& other) { return other->is_finished_; });
  std::shared_ptr<Job> job = unfinished_jobs_.emplace_back(std::make_shared<Job>());
  std::unique_lock lock(mutex_);
  exited_threads_.clear();
  queue_.insert(is_unblocking ? queue_.begin() : queue_.end(),
                {job, std::move(function), is_unblocking});
  if (lacks_thread() && threads_.size() < kBaseThreadCount) {
    add_thread();
  }
  if (lacks_thread() && stall_monitor_.get_task_count() == 0) {
    stall_monitor_.spawn(monitor_stalls());
  }
  lock.unlock();
  job_queued_.notify_one();
  return job;
}

Task<> WorkerThreads::join() {
  while (!unfinished_jobs_.empty()) {
    const std::shared_ptr<Job> job = unfinished_jobs_.front();
    co_await job->wait();
    std::erase(unfinished_jobs_, job);
  }
}

size_t WorkerThreads::get_thread_count() {
  const std::scoped_lock lock(mutex_);
  return threads_.size();
}

bool WorkerThreads::add_thread() {
  const auto entry = threads_.emplace(threads_.end());
  Result<std::jthread> thread = try_start_thread([this, entry] { run_jobs(entry); });
  if (!thread) {
    threads_.erase(entry);
    return false;
  }
  count_probe("runtime.worker_thread_created");
  *entry = std::move(*thread);
  ++idle_thread_count_;
  return true;
}

void WorkerThreads::run_jobs(ThreadList::iterator thread) {
  if (shared_descriptor_) {
    isolate_descriptors(reactor_, *shared_descriptor_);
  }
  std::unique_lock lock(mutex_);
  while (true) {
    job_queued_.wait(lock, [&] { return !queue_.empty() || is_stopping_; });
    --idle_thread_count_;
    if (queue_.empty()) {
      return;
    }
    auto [job, function, is_unblocking] = std::move(queue_.front());
    queue_.pop_front();
    ++started_job_count_;
    lock.unlock();
    std::exchange(function, nullptr)();
    lock.lock();
    reactor_.post([finished = std::move(job)] {
      finished->is_finished_ = true;
      finished->finished_.notify_all();
    });
    if (!is_stopping_ && !lacks_thread() && threads_.size() > kBaseThreadCount) {
      exited_threads_.splice(exited_threads_.end(), threads_, thread);
      return;
    }
    ++idle_thread_count_;
  }
}

Task<> WorkerThreads::monitor_stalls() {
  for (std::optional<uint64_t> previous_count;;) {
    {
      const std::scoped_lock lock(mutex_);
      if (!lacks_thread()) {
        co_return;
      }
      const size_t max_count =
          kMaxThreadCount - (queue_.front().is_unblocking ? 0 : kReservedThreadCount);
      if (previous_count == started_job_count_ && threads_.size() < max_count) {
        add_thread();
      }
      previous_count = started_job_count_;
    }
    co_await sleep_for(reactor_.get_environment().loop, kStallTimeout);
  }
}

}  // namespace rollfs
