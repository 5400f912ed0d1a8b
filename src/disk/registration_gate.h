// Decides whether a reservation conflict means that this host is fenced.
#pragma once

#include <functional>

#include "base/result.h"
#include "runtime/task_scope.h"

namespace rollfs {

// A write also conflicts if it takes a path that appeared after the registration. So a conflict
// closes the gate, and the registration is confirmed while no command is running. If that fails,
// every later command fails with kErrorFenced.
class RegistrationGate {
 public:
  using Operation = std::function<Task<Result<>>()>;

  // `confirm_registration` must first wait for the cancelled commands.
  RegistrationGate(EventLoop& loop, Operation confirm_registration)
      : confirm_registration_(std::move(confirm_registration)), tasks_(loop) {}

  // For a reservation change, whose conflicts are answers.
  Task<Result<>> run_command(Operation start_command);
  // Repeats the write if it conflicts and the registration is confirmed.
  Task<Result<>> run_write(Operation start_write);
  // Returns when no confirmation is in progress.
  Task<> wait_until_decided();

  [[nodiscard]] bool is_fenced() const { return is_fenced_; }
  void set_fenced(bool is_fenced) { is_fenced_ = is_fenced; }

 private:
  Task<> run_confirmation();

  Operation confirm_registration_;
  bool is_fenced_ = false;
  bool is_confirming_ = false;
  size_t running_count_ = 0;
  WaitQueue decided_;
  WaitQueue drained_;
  TaskScope tasks_;  // A confirmation outlives the write that started it.
};

}  // namespace rollfs
