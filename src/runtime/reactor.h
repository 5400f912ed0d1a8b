// The production driver of an EventLoop: epoll, the system clock, TCP and secure randomness.
#pragma once

#include <functional>
#include <memory>

#include "base/file_descriptor.h"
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
  // Set with each notification of `readable`. A reader may clear it once it has drained the
  // descriptor, to avoid the read that would fail with EAGAIN.
  bool may_be_readable = true;
  bool has_hangup = false;  // Or an error. No further notification follows.
};

// One per thread. It must outlive its watches, listeners and connections.
class Reactor {
 public:
  // Also raises the soft limit on open descriptors to the hard limit.
  static Result<std::unique_ptr<Reactor>> create();
  virtual ~Reactor() = default;

  // Its network is TCP without an injected delay.
  virtual Environment get_environment() = 0;
  // Lets run() poll instead of sleeping when PollPolicy says so.
  virtual void enable_polling() = 0;
  // Notifies only `readable`. A descriptor that is always writable, such as /dev/fuse, would
  // otherwise end a poll for input that has already been read.
  virtual Result<std::unique_ptr<DescriptorWatch>> watch_descriptor(int descriptor) = 0;
  // Also notifies `writable`.
  virtual Result<std::unique_ptr<DescriptorWatch>> watch_socket(int descriptor) = 0;
  // Takes over the result of TcpConnection::release_socket() from another reactor.
  virtual Result<std::unique_ptr<Connection>> adopt_socket(FileDescriptor socket) = 0;
  // Ends every TCP connection at once, without its queued frames. All descriptors stay valid.
  virtual void shut_down_connections() = 0;
  // Runs `function` on the thread of the reactor. The only method that other threads may call.
  virtual void post(std::function<void()> function) = 0;
  // Returns the only descriptor that post() uses.
  [[nodiscard]] virtual int get_post_descriptor() const = 0;
  // Drives the event loop until `task` returns.
  virtual Result<> run(Task<Result<>> task) = 0;

  // As run(), for a task that returns a value.
  template <typename T>
  Result<T> run_for_result(Task<Result<T>> task) {
    std::optional<Result<T>> result;
    TRY(run(capture_result(std::move(task), result)));
    return std::move(*result);
  }

 private:
  template <typename T>
  static Task<Result<>> capture_result(Task<T> task, std::optional<T>& result) {
    result.emplace(co_await task);
    co_return {};
  }
};

}  // namespace rollfs
