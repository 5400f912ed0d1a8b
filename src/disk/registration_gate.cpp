#include "disk/registration_gate.h"

#include "base/log.h"
#include "base/scope_exit.h"

namespace rollfs {
namespace {

// A write that still conflicts takes a path that cannot be registered.
constexpr int kMaxConfirmationCount = 3;

}  // namespace

Task<Result<>> RegistrationGate::run_command(Operation start_command) {
  co_await wait_until_decided();
  if (is_fenced_) {
    co_return make_error(kErrorFenced, "a write has ended in a reservation conflict");
  }
  ++running_count_;
  const ScopeExit finish([this] {
    --running_count_;
    drained_.notify_all();
  });
  co_return co_await start_command();
}

Task<Result<>> RegistrationGate::run_write(Operation start_write) {
  for (int confirmation_count = 0;; ++confirmation_count) {
    Result<> result = co_await run_command(start_write);
    if (result || result.error().code != kErrorFenced || is_fenced_) {
      co_return result;
    }
    if (confirmation_count == kMaxConfirmationCount) {
      is_fenced_ = true;
    } else if (!std::exchange(is_confirming_, true)) {
      tasks_.spawn(run_confirmation());
    }
  }
}

Task<> RegistrationGate::wait_until_decided() {
  while (is_confirming_) {
    co_await decided_.wait();
  }
}

Task<> RegistrationGate::run_confirmation() {
  while (running_count_ > 0) {
    co_await drained_.wait();
  }
  // Never repeated: a failed attempt can leave a path registered under a preempted key.
  if (const Result<> result = co_await confirm_registration_(); !result) {
    log_debug("the registration is not confirmed: {}", result.error().to_string());
    is_fenced_ = true;
  }
  is_confirming_ = false;
  decided_.notify_all();
}

}  // namespace rollfs
