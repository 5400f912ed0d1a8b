#include "runtime/event_loop.h"

#include "base/slab_allocator.h"

namespace rollfs {

void Waiter::set_deadline(TimePoint deadline) {
  deadline_ = deadline;
  loop_->timers_.insert(*this);
  loop_->report_change();
}

void Waiter::wake() {
  ListHook::unlink();
  set_base_hook::unlink();
  loop_->ready_.push_back(*this);
  loop_->report_change();
}

EventLoop::EventLoop(const Clock& clock) : clock_(clock) { enable_slab_allocator(); }

size_t EventLoop::run_ready(TimePoint now, size_t max_resume_count) {
  while (!timers_.empty() && timers_.begin()->deadline_ <= now) {
    timers_.begin()->has_timed_out_ = true;
    timers_.begin()->wake();
  }
  const size_t resume_count = resume_waiters(ready_, max_resume_count);
  IntrusiveList<Waiter> deferred = std::move(deferred_);
  const size_t deferred_count = resume_waiters(deferred, SIZE_MAX);
  // Saves an iteration for the tasks that those have woken.
  return resume_count + deferred_count + resume_waiters(ready_, max_resume_count - resume_count);
}

Suspension EventLoop::wait_for_iteration_end() {
  report_change();
  return {&deferred_, std::nullopt};
}

size_t EventLoop::resume_waiters(IntrusiveList<Waiter>& waiters, size_t max_resume_count) {
  size_t resume_count = 0;
  for (; resume_count < max_resume_count && !waiters.empty(); ++resume_count) {
    const std::coroutine_handle<> coroutine = waiters.front().coroutine_;
    waiters.pop_front();
    coroutine.resume();
  }
  return resume_count;
}

std::optional<TimePoint> EventLoop::get_next_deadline() const {
  if (timers_.empty()) {
    return std::nullopt;
  }
  return timers_.begin()->deadline_;
}

}  // namespace rollfs
