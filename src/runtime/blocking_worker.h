// Runs blocking system calls outside the event loop.
#pragma once

#include <atomic>
#include <functional>
#include <memory>

#include "runtime/reactor.h"

namespace rollfs {

// Runs one function at a time, each on a detached thread. A function that has started runs to its
// end even if its caller is cancelled or the worker is destroyed, so it must own what it uses.
class BlockingWorker {
 public:
  static Result<std::unique_ptr<BlockingWorker>> create(Reactor& reactor);
  explicit BlockingWorker(EventLoop& loop) : loop_(loop) {}

  // Starts `function` once the previous one has returned and been destroyed.
  template <typename T>
  Task<T> run_function(std::function<T()> function) {
    const auto result = std::make_shared<std::optional<T>>();
    co_await run_job([result, function = std::move(function)] { result->emplace(function()); });
    co_return std::move(**result);
  }

  // Returns when no function is running.
  Task<> wait_until_idle();

 private:
  struct SharedState {
    FileDescriptor finish_event;
    std::atomic<bool> is_running = false;
  };

  Task<> run_job(std::function<void()> job);
  // Returns false at a task limit.
  bool start_job(const std::shared_ptr<std::function<void()>>& job);

  EventLoop& loop_;
  std::shared_ptr<SharedState> state_ = std::make_shared<SharedState>();
  std::unique_ptr<DescriptorWatch> finish_watch_;
  Mutex mutex_;
};

}  // namespace rollfs
