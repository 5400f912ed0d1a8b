// Admits the commands of a kernel device, and holds them back while its registration is in doubt.
#pragma once

#include <functional>

#include "base/result.h"
#include "base/scope_exit.h"
#include "runtime/task_scope.h"

namespace rollfs {

// A write also conflicts if it takes a path that appeared after the registration. So a conflict
// closes the gate, and the registration is confirmed while no command is running. If that fails,
// everything but a read fails with kErrorFenced from then on.
class RegistrationGate {
 public:
  using Operation = std::function<Task<Result<>>()>;

  // An exclusive operation, such as `confirm_registration`, must first wait for the cancelled
  // commands.
  RegistrationGate(EventLoop& loop, Operation confirm_registration)
      : confirm_registration_(std::move(confirm_registration)), tasks_(loop) {}

  template <typename T>
  Task<T> run_read(Task<T> read) {
    while (is_closed_ || is_confirmation_pending_) {
      co_await opened_.wait();
    }
    ++running_count_;
    const ScopeExit finish([this] {
      --running_count_;
      drained_.notify_all();
    });
    co_return co_await read;
  }
  // For a reservation change, whose conflicts are answers.
  Task<Result<>> run_command(Operation start_command);
  // Repeats the write if it conflicts and the registration is confirmed.
  Task<Result<>> run_write(Operation start_write);
  // The same for a discard, which has no time bound. An exclusive operation waits for it before it
  // closes the gate, so that heartbeats pass meanwhile.
  Task<Result<>> run_slow_write(Operation start_write);
  // Runs `operation` while no command is running, to its end even if the caller is cancelled. The
  // registration is confirmed afterward.
  Task<Result<>> run_exclusively(Operation operation);
  // Returns when no exclusive operation is pending.
  Task<> wait_until_open() { return tasks_.join(); }

  [[nodiscard]] bool is_fenced() const { return is_fenced_; }
  void set_fenced(bool is_fenced) { is_fenced_ = is_fenced; }

 private:
  Task<Result<>> run_unless_fenced(Operation operation) const;
  Task<Result<>> run_slow_command(Operation start_command);
  // `start_attempt` passes the gate itself.
  Task<Result<>> repeat_after_conflict(Operation start_attempt);
  // `operation` and `result` may both be null.
  Task<> run_and_confirm(Operation operation, std::shared_ptr<Completion<Result<>>> result);

  Operation confirm_registration_;
  bool is_fenced_ = false;
  bool is_closed_ = false;
  bool is_confirmation_pending_ = false;
  size_t running_count_ = 0;
  Mutex closing_mutex_;
  WaitQueue opened_;
  WaitQueue drained_;
  TaskScope tasks_;
};

}  // namespace rollfs
