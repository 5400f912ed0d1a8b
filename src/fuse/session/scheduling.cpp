// Decides when a request starts, is repeated or fails.
#include "base/probe.h"
#include "fuse/session/kernel_session.h"

namespace rollfs {
namespace {

constexpr Duration kLeasePollInterval = 500ms;
constexpr Duration kTimeoutPollInterval = 100ms;

}  // namespace

void KernelSession::try_start_request(RequestIterator request) {
  if (is_stopping_) {
    send_error(*request, ENOTCONN);
    requests_.erase(request);
  } else if (mode_ == Mode::kServing && can_serve()) {
    request->state = RequestState::kRunning;
    running_requests_.spawn_inline(run_request(request));
  }
}

void KernelSession::start_waiting_requests() {
  for (auto next = requests_.begin(); next != requests_.end();) {
    if (const RequestIterator request = next++; request->state == RequestState::kWaiting) {
      try_start_request(request);
    }
  }
}

void KernelSession::reset_cancelled_request(RequestIterator request) {
  if (request->state == RequestState::kAbandoned) {
    erase_request(request);
  } else if (request->state == RequestState::kRunning) {
    if (Operations::find_handler(request->header.opcode).is_repeatable && !is_stopping_) {
      count_probe("fuse.request_repeated");
      undo_lookup(*request);
      request->state = RequestState::kWaiting;
    } else {
      count_probe("fuse.request_outcome_unknown");
      send_error(*request, EIO);
      erase_request(request);
    }
  }
}

void KernelSession::erase_request(RequestIterator request) {
  undo_lookup(*request);
  if (request->state == RequestState::kAbandoned) {
    references_.resume_forgets();
  }
  requests_.erase(request);
}

Task<> KernelSession::monitor_lease() {
  co_await wait_until_resumed();  // Until then, the lease of the predecessor stays published.
  while (true) {
    const TimePoint expiry = backend_->get_lease_expiry();
    shared_state_.lease_expiry = expiry;
    if (const TimePoint now = loop_.get_time(); now < expiry) {
      start_waiting_requests();
      co_await sleep_until(std::min(expiry, now + kLeasePollInterval));
    } else {
      pages_.start_invalidating_all();
      co_await wait_for_lease();
    }
  }
}

Task<> KernelSession::expire_requests(Duration timeout) {
  while (true) {
    const TimePoint now = loop_.get_time();
    for (auto next = requests_.begin();
         next != requests_.end() && next->arrival_time + timeout <= now && !can_serve();) {
      expire_request(next++);
    }
    const TimePoint oldest_arrival =
        requests_.begin() == requests_.end() ? now : requests_.begin()->arrival_time;
    co_await sleep_until(std::max(oldest_arrival + timeout, now + kTimeoutPollInterval));
  }
}

void KernelSession::expire_request(RequestIterator request) {
  if (request->state == RequestState::kAbandoned || request->state == RequestState::kDeferred) {
    return;
  }
  count_probe("fuse.request_expired");
  send_error(*request, EIO);
  if (request->state == RequestState::kWaiting) {
    requests_.erase(request);
  } else {
    // A call may be cancelled only together with its filesystem.
    request->state = RequestState::kAbandoned;
    // The kernel no longer keeps the inodes of the request, whose task still uses them.
    references_.defer_forgets();
  }
}

bool KernelSession::has_lease() const {
  const TimePoint expiry = backend_->get_lease_expiry();
  return loop_.get_time() < expiry;
}

bool KernelSession::can_serve() const { return operations_ && has_lease(); }

Task<> KernelSession::wait_for_lease() {
  while (!has_lease()) {
    co_await backend_->wait_for_lease_renewal();
  }
}

}  // namespace rollfs
