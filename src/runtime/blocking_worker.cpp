#include "runtime/blocking_worker.h"

#include <sys/eventfd.h>

#include "base/threads.h"

namespace rollfs {

Result<std::unique_ptr<BlockingWorker>> BlockingWorker::create(Reactor& reactor) {
  auto worker = std::make_unique<BlockingWorker>(reactor.get_environment().loop);
  FileDescriptor& event = worker->state_->finish_event;
  event = FileDescriptor(::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  if (!event.is_valid()) {
    return make_system_error("eventfd");
  }
  worker->finish_watch_ = TRY(reactor.watch_descriptor(event.get()));
  return worker;
}

Task<> BlockingWorker::wait_until_idle() {
  while (state_->is_running) {
    co_await finish_watch_->readable.wait();
  }
}

Task<> BlockingWorker::run_job(std::function<void()> job) {
  const Mutex::Guard guard = co_await mutex_.lock();
  co_await wait_until_idle();  // The caller of the previous job may have been cancelled.
  const auto shared_job = std::make_shared<std::function<void()>>(std::move(job));
  while (!start_job(shared_job)) {
    co_await sleep_for(loop_, kTaskCreationRetryDelay);
  }
  co_await wait_until_idle();
}

bool BlockingWorker::start_job(const std::shared_ptr<std::function<void()>>& job) {
  state_->is_running = true;
  Result<std::jthread> thread = try_start_thread([state = state_, job] {
    std::exchange(*job, nullptr)();
    state->is_running = false;
    // Each write is an edge, so the counter is never read.
    CHECK(::eventfd_write(state->finish_event.get(), 1) == 0);
  });
  if (!thread) {
    state_->is_running = false;
    return false;
  }
  thread->detach();
  return true;
}

}  // namespace rollfs
