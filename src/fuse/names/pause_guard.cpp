#include "fuse/names/pause_guard.h"

#include <unistd.h>

#include <csignal>

#include "base/check.h"
#include "runtime/system_clock.h"

namespace rollfs {

Result<std::unique_ptr<PauseGuard>> PauseGuard::create() {
  std::unique_ptr<PauseGuard> guard(new PauseGuard);
  struct sigaction action{};
  action.sa_flags = SA_SIGINFO | SA_RESTART;
  action.sa_sigaction = [](int, siginfo_t* information, void*) {
    if (information->si_code == SI_TIMER) {
      static_cast<PauseGuard*>(information->si_value.sival_ptr)->handle_expiry();
    }
  };
  sigevent event{};
  event.sigev_notify = SIGEV_THREAD_ID;
  event.sigev_signo = SIGRTMIN;
  event.sigev_value.sival_ptr = guard.get();
  event._sigev_un._tid = ::gettid();
  timer_t timer{};
  if (::sigaction(SIGRTMIN, &action, nullptr) != 0 ||
      ::timer_create(CLOCK_BOOTTIME, &event, &timer) != 0) {
    return make_system_error("cannot create the timer that guards kernel cache timeouts");
  }
  guard->timer_ = timer;
  sigset_t signals;
  ::sigemptyset(&signals);
  ::sigaddset(&signals, SIGRTMIN);
  CHECK(::pthread_sigmask(SIG_UNBLOCK, &signals, nullptr) == 0);
  return guard;
}

PauseGuard::~PauseGuard() {
  if (timer_) {
    ::timer_delete(*timer_);
  }
}

TimePoint PauseGuard::get_send_deadline() {
  if (has_expired_) {
    has_expired_ = false;
    deadline_ = SystemClock().get_time() + kSendInterval;
    const Duration time = deadline_.time_since_epoch();
    const itimerspec setting{.it_value = {.tv_sec = time / 1s, .tv_nsec = (time % 1s).count()}};
    CHECK(timer_ && ::timer_settime(*timer_, TIMER_ABSTIME, &setting, nullptr) == 0);
  }
  return deadline_;
}

void PauseGuard::begin_send(uint32_t& timeout, uint32_t* second_timeout) {
  timeout_pair_ = {&timeout, second_timeout};
  begin_send(std::span(timeout_pair_).first(second_timeout != nullptr ? 2 : 1));
}

void PauseGuard::begin_send(std::span<uint32_t* const> timeouts) {
  guarded_timeouts_ = timeouts.data();
  guarded_timeout_count_ = timeouts.size();
  if (has_expired_) {
    handle_expiry();
  }
}

void PauseGuard::end_send() { guarded_timeout_count_ = 0; }

void PauseGuard::handle_expiry() {
  has_expired_ = true;
  for (uint32_t* timeout : std::span(guarded_timeouts_.load(), guarded_timeout_count_.load())) {
    std::atomic_ref(*timeout).store(0);
  }
}

}  // namespace rollfs
