#include "disk/registration_gate.h"

#include "base/log.h"

namespace rollfs {
namespace {

// A write that still conflicts takes a path that cannot be registered.
constexpr int kMaxConfirmationCount = 3;

}  // namespace

Task<Result<>> RegistrationGate::run_command(Operation start_command) {
  return run_read(run_unless_fenced(std::move(start_command)));
}

Task<Result<>> RegistrationGate::run_write(Operation start_write) {
  return repeat_after_conflict(
      std::bind_front(&RegistrationGate::run_command, this, std::move(start_write)));
}

Task<Result<>> RegistrationGate::run_slow_write(Operation start_write) {
  return repeat_after_conflict(
      std::bind_front(&RegistrationGate::run_slow_command, this, std::move(start_write)));
}

// The holder of `closing_mutex_` must not wait for a pending confirmation, which needs that mutex.
Task<Result<>> RegistrationGate::run_slow_command(Operation start_command) {
  while (true) {
    {
      const Mutex::Guard guard = co_await closing_mutex_.lock();
      if (!is_confirmation_pending_) {
        co_return co_await run_unless_fenced(std::move(start_command));
      }
    }
    co_await opened_.wait();
  }
}

Task<Result<>> RegistrationGate::repeat_after_conflict(Operation start_attempt) {
  for (int confirmation_count = 0;; ++confirmation_count) {
    Result<> result = co_await start_attempt();
    if (result || result.error().code != kErrorFenced || is_fenced_) {
      co_return result;
    }
    if (confirmation_count == kMaxConfirmationCount) {
      is_fenced_ = true;
    } else if (!std::exchange(is_confirmation_pending_, true)) {
      tasks_.spawn(run_and_confirm(nullptr, nullptr));
    }
  }
}

Task<Result<>> RegistrationGate::run_exclusively(Operation operation) {
  const auto result = std::make_shared<Completion<Result<>>>();
  tasks_.spawn(run_and_confirm(std::move(operation), result));
  co_return co_await result->take_value();
}

Task<Result<>> RegistrationGate::run_unless_fenced(Operation operation) const {
  if (is_fenced_) {
    co_return make_error(kErrorFenced, "this host has lost its registration");
  }
  co_return co_await operation();
}

Task<> RegistrationGate::run_and_confirm(Operation operation,
                                         std::shared_ptr<Completion<Result<>>> result) {
  const Mutex::Guard guard = co_await closing_mutex_.lock();
  is_closed_ = true;
  while (running_count_ > 0) {
    co_await drained_.wait();
  }
  Result<> outcome;
  if (operation) {
    outcome = co_await run_unless_fenced(std::move(operation));
  }
  // Never repeated: a failed attempt can leave a path registered under a preempted key.
  if (const Result<> confirmation = co_await run_unless_fenced(confirm_registration_);
      !confirmation) {
    log_debug("the registration is not confirmed: {}", confirmation.error().to_string());
    is_fenced_ = true;
  }
  if (result) {
    result->set_value(std::move(outcome));
  }
  is_closed_ = is_confirmation_pending_ = false;
  opened_.notify_all();  // Before the unlock, so that a heartbeat passes between two preemptions.
}

}  // namespace rollfs
