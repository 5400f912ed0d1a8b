#include "node/frontend/request_scheduler.h"

#include <algorithm>

#include "base/probe.h"

namespace rollfs {
namespace {

constexpr Duration kTimeoutPollInterval = 100ms;
// Lets the requests be submitted that arrived long ago, and have waited for the memory of others.
constexpr Duration kBacklogDelay = 10ms;

}  // namespace

Task<> RequestScheduler::supervise_requests() {
  TaskScope scope(loop_);
  scope.spawn(expire_requests());
  while (true) {
    while (!needs_lease_) {
      co_await lease_needed_.wait();
    }
    co_await wait_for_lease();
    needs_lease_ = false;
    start_waiting_requests();
  }
}

void RequestScheduler::submit_request(ScheduledRequest& request) {
  request.state = RequestState::kWaiting;
  requests_.push_back(request);
  try_start_request(request);
}

void RequestScheduler::try_start_request(ScheduledRequest& request) {
  const ChangePolicy policy = request.is_change ? change_policy_ : ChangePolicy::kStart;
  const bool is_paused = is_paused_ || policy == ChangePolicy::kWait;
  if (is_stopped_) {
    fail_request(request, ENOTCONN);
  } else if (policy == ChangePolicy::kFail) {
    fail_request(request, EROFS);
  } else if (!is_attached_ || (is_paused && !executor_.must_start_during_pause(request))) {
    return;
  } else if (has_lease()) {
    request.state = RequestState::kRunning;
    if (Task<> execution = executor_.execute_request(request); execution.is_ready()) {
      release_request(request);
    } else {
      tasks_.spawn_inline(await_request(request, std::move(execution)));
    }
  } else {
    needs_lease_ = true;
    lease_needed_.notify_all();
  }
}

void RequestScheduler::start_waiting_requests() {
  for (auto next = requests_.begin(); next != requests_.end();) {
    if (ScheduledRequest& request = *next++; request.state == RequestState::kWaiting) {
      try_start_request(request);
    }
  }
}

Task<> RequestScheduler::await_request(ScheduledRequest& request, Task<> execution) {
  co_await UseCancellationFlag(request.cancellation);
  co_await Task<>(std::move(execution));  // Its frame ends before `request` does.
  release_request(request);
  if (is_paused_) {  // Its reply can have changed the results of must_start_during_pause().
    needs_lease_ = true;
    lease_needed_.notify_all();
  }
}

// A cancelled change either holds its locks already, so that it precedes every later call on any
// node, or has no effect. Only a write that was forwarded to another node can still be applied,
// until the current lease ends. So can the kernel use the names that the change replaces.
void RequestScheduler::try_abandon_request(ScheduledRequest& request, int error_code) {
  if (request.state == RequestState::kWaiting) {
    fail_request(request, error_code);
  } else if (request.state == RequestState::kRunning) {
    if (!request.cancellation.is_set()) {
      request.cancellation.set();
      request.abandon_time = request.is_repeatable ? TimePoint() : backend_->get_lease_expiry();
    }
    if (loop_.get_time() >= request.abandon_time || !has_lease()) {
      count_probe("frontend.request_abandoned");
      request.state = RequestState::kAbandoned;
      executor_.fail_request(request, error_code);
    }
  }
}

void RequestScheduler::fail_request(ScheduledRequest& request, int error_code) {
  executor_.fail_request(request, error_code);
  release_request(request);
}

void RequestScheduler::release_request(ScheduledRequest& request) {
  request.unlink();
  request.cancellation.clear();
  executor_.discard_result(request);
  executor_.release_request(request);
}

// The timeout restarts for as long as the whole disk is unavailable, so that a node which must
// rejoin after the outage has the full time for it.
bool RequestScheduler::has_timed_out(TimePoint arrival_time) {
  const TimePoint now = loop_.get_time();
  if (!options_.timeout || now < arrival_time + *options_.timeout || is_paused_) {
    return false;
  }
  if (can_serve()) {
    return backend_->has_damaged_log();
  }
  if (backend_->is_waiting_for_disk()) {
    disk_outage_time_ = now;
  }
  return now >= disk_outage_time_ + *options_.timeout;
}

Task<> RequestScheduler::expire_requests() {
  while (true) {
    while (!options_.timeout) {
      co_await timeout_changed_.wait();
    }
    const Duration timeout = *options_.timeout;
    const bool had_requests = !requests_.empty();
    for (auto next = requests_.begin();
         next != requests_.end() && has_timed_out(next->arrival_time);) {
      if (ScheduledRequest& request = *next++;
          request.state != RequestState::kAbandoned && !request.ignores_timeout) {
        count_probe("frontend.request_expired");
        try_abandon_request(request, EIO);
      }
    }
    if (had_requests && requests_.empty()) {
      co_await sleep_for(loop_, kBacklogDelay);
      continue;
    }
    const TimePoint now = loop_.get_time();
    const TimePoint oldest_arrival = requests_.empty() ? now : requests_.front().arrival_time;
    co_await timeout_changed_.wait_until(
        std::max(oldest_arrival + timeout, now + kTimeoutPollInterval));
  }
}

Task<bool> RequestScheduler::confirm_lease() {
  return has_lease() ? Task<bool>(true) : wait_for_expired_lease();
}

Task<bool> RequestScheduler::wait_for_expired_lease() {
  count_probe("frontend.reply_waited_for_lease");
  co_await wait_for_lease();
  co_return false;
}

bool RequestScheduler::has_lease() const {
  const TimePoint expiry = backend_->get_lease_expiry();
  return loop_.get_time() < expiry;
}

Task<> RequestScheduler::wait_for_lease() {
  while (!has_lease()) {
    co_await backend_->wait_for_lease_renewal();
  }
}

void RequestScheduler::attach_filesystem() {
  is_attached_ = true;
  start_waiting_requests();
}

void RequestScheduler::detach_filesystem() {
  is_attached_ = false;
  tasks_.cancel_all();
}

void RequestScheduler::reset_requests() {
  for (auto next = requests_.begin(); next != requests_.end();) {
    ScheduledRequest& request = *next++;
    if (request.state == RequestState::kAbandoned) {
      release_request(request);
    } else if (request.state == RequestState::kRunning &&
               (request.is_repeatable || request.receipt != nullptr) && !is_stopped_) {
      count_probe("frontend.request_repeated");
      executor_.discard_result(request);
      request.state = RequestState::kWaiting;
    } else if (request.state == RequestState::kRunning) {
      count_probe("frontend.request_outcome_unknown");
      fail_request(request, options_.unknown_outcome_code);
    }
  }
}

void RequestScheduler::set_paused(bool is_paused) {
  is_paused_ = is_paused;
  start_waiting_requests();
}

void RequestScheduler::set_timeout(std::optional<Duration> timeout) {
  options_.timeout = timeout;
  timeout_changed_.notify_all();
}

void RequestScheduler::set_change_policy(ChangePolicy policy) {
  change_policy_ = policy;
  start_waiting_requests();
}

bool RequestScheduler::has_running_changes() const {
  return std::ranges::any_of(requests_, [](const ScheduledRequest& request) {
    return request.is_change && request.state != RequestState::kWaiting;
  });
}

bool RequestScheduler::has_interrupted_changes() const {
  return std::ranges::any_of(requests_, [](const ScheduledRequest& request) {
    return request.state == RequestState::kWaiting && may_have_effect(request.receipt);
  });
}

void RequestScheduler::stop() {
  is_stopped_ = true;
  start_waiting_requests();
}

void RequestScheduler::abort_requests() {
  stop();
  for (ScheduledRequest& request : requests_) {
    if (request.is_change && !request.cancellation.is_set()) {
      request.cancellation.set();
    }
  }
}

}  // namespace rollfs
