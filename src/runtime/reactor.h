// The production driver of an EventLoop: epoll, the system clock, TCP and secure randomness.
#pragma once

#include <functional>
#include <memory>

#include "runtime/environment.h"
#include "runtime/task_scope.h"

namespace rollfs {

// Edge-triggered readiness of one non-blocking descriptor: wait only after EAGAIN. Destroy it
// before closing the descriptor.
class DescriptorWatch {
 public:
  virtual ~DescriptorWatch() = default;

  WaitQueue readable;  // Also notified on an error or a hangup.
  WaitQueue writable;
};

// One per thread.
class Reactor {
 public:
  static Result<std::unique_ptr<Reactor>> create();
  virtual ~Reactor() = default;

  // Its network is TCP without an injected delay.
  virtual Environment get_environment() = 0;
  virtual Result<std::unique_ptr<DescriptorWatch>> watch_descriptor(int descriptor) = 0;
  // Runs `function` on the thread of the reactor. The only method that other threads may call.
  virtual void post(std::function<void()> function) = 0;
  // Drives the event loop until `task` returns.
  virtual Result<> run(Task<Result<>> task) = 0;
};

}  // namespace rollfs
