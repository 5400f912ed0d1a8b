#include "dlm/cached_lock.h"

#include <algorithm>

#include "base/check.h"
#include "base/probe.h"

namespace rollfs {
namespace {

constexpr size_t to_index(auto enumerator) { return static_cast<size_t>(enumerator); }

constexpr bool is_write_mode(LockMode mode) { return !is_covering(LockMode::kProtectedRead, mode); }

}  // namespace

bool CachedLock::can_issue_guard(LockMode mode) const {
  LockMode excluding_mode = join_modes(guard_mode_, get_preferred_remote_mode());
  for (const LockWaiter& waiter : waiters_) {
    if (waiter.queueing == LockQueueing::kFair) {
      excluding_mode = join_modes(excluding_mode, waiter.mode);
    }
  }
  return phase_ != Phase::kFailed && is_covering(get_usable_mode(), mode) &&
         are_compatible(mode, excluding_mode);
}

void CachedLock::add_guard(LockMode mode) {
  ++guard_counts_[to_index(mode)];
  guard_mode_ = join_modes(guard_mode_, mode);
  range_membership_.was_written |= is_write_mode(mode);
}

void CachedLock::remove_guard(LockMode mode) {
  if (--guard_counts_[to_index(mode)] > 0) {
    return;
  }
  // Guards are mutually compatible, so they are ordered and the strongest one is their join.
  size_t index = to_index(guard_mode_);
  while (index > 0 && guard_counts_[index] == 0) {
    --index;
  }
  guard_mode_ = static_cast<LockMode>(index);
}

void CachedLock::add_pin() {
  ++pin_count_;
  undelivered_conflicts_ = conflicts_;
}

LockMode CachedLock::get_preferred_remote_mode() const {
  return pin_count_ > 0 ? LockMode::kNull : conflicts_.fair_mode;
}

void CachedLock::remove_waiter(LockWaiter& waiter) {
  if (waiter.is_linked()) {
    waiter.unlink();
  } else {
    --woken_waiter_count_;
  }
}

void CachedLock::request_prefetch(LockMode mode) {
  if (!is_covering(usable_mode_, mode)) {
    prefetch_mode_ = join_modes(prefetch_mode_, mode);
  }
}

void CachedLock::set_failed(int error_code) {
  phase_ = Phase::kFailed;
  error_code_ = error_code;
  prefetch_mode_ = LockMode::kNull;
  serve_waiters(false);
}

LockMode CachedLock::get_awaited_mode() const {
  LockMode mode = prefetch_mode_;
  for (const LockWaiter& waiter : waiters_) {
    mode = join_modes(mode, waiter.mode);
  }
  return mode;
}

bool CachedLock::awaits_only_read_mode() const {
  return held_mode_ == LockMode::kNull && get_awaited_mode() == LockMode::kProtectedRead;
}

bool CachedLock::holds_or_awaits_write_mode() const {
  return is_write_mode(held_mode_) || is_write_mode(get_awaited_mode());
}

bool CachedLock::is_blank() const {
  return phase_ == Phase::kStable && held_mode_ == LockMode::kNull &&
         requested_modes_ == decltype(requested_modes_){};
}

void CachedLock::imply() {
  is_implied_ = true;
  held_mode_ = LockMode::kProtectedRead;
  value_ = {};
  activate_grant();
}

void CachedLock::set_write_blocked(bool is_blocked) {
  const bool was_blocked = is_write_blocked_;
  is_write_blocked_ = is_blocked;
  if (was_blocked && !is_blocked && phase_ == Phase::kStable && is_write_mode(held_mode_)) {
    activate_grant();
  }
}

void CachedLock::apply_grant(const LockGrant& grant) {
  is_implied_ = needs_registration_ = false;
  held_mode_ = grant.mode;
  if (!can_write_value(grant.previous_mode)) {
    value_ = grant.value;
  }
  if (accepts_read_mode_ && grant.mode == LockMode::kProtectedRead) {
    requested_modes_[to_index(LockQueueing::kFair)] = LockMode::kNull;
    for (LockWaiter& waiter : waiters_) {
      waiter.mode = waiter.accepts_read_mode ? LockMode::kProtectedRead : waiter.mode;
    }
  }
  accepts_read_mode_ = false;
  for (LockMode& requested_mode : requested_modes_) {
    if (is_covering(held_mode_, requested_mode)) {
      requested_mode = LockMode::kNull;
    }
  }
  apply_conflicts(grant.conflicts);
  if (phase_ == Phase::kStable) {
    activate_grant();
  }
}

void CachedLock::activate_grant() {
  usable_mode_ = held_mode_;
  if (is_covering(usable_mode_, prefetch_mode_)) {
    prefetch_mode_ = LockMode::kNull;
  }
  for (LockWaiter& waiter : waiters_) {
    if (waiter.queueing != LockQueueing::kFair) {
      continue;
    }
    if (!is_covering(get_usable_mode(), waiter.mode)) {
      break;  // Later waiters depend on another grant, which may require a downconversion first.
    }
    waiter.has_priority = true;
  }
  serve_waiters(true);
}

void CachedLock::apply_denial(LockMode mode) {
  requested_modes_[to_index(LockQueueing::kTry)] = LockMode::kNull;
  for (auto position = waiters_.begin(); position != waiters_.end();) {
    LockWaiter& waiter = *position++;
    if (waiter.queueing == LockQueueing::kTry && is_covering(waiter.mode, mode)) {
      complete_waiter(waiter, EAGAIN);
    }
  }
}

void CachedLock::apply_conflicts(LockConflicts conflicts) {
  conflicts.remove_compatible(get_registered_mode());  // The message may have crossed a release.
  for (const auto field : {&LockConflicts::fair_mode, &LockConflicts::yielding_mode}) {
    if (conflicts.*field != conflicts_.*field) {
      undelivered_conflicts_.*field = conflicts.*field;
    }
  }
  conflicts_ = conflicts;
}

void CachedLock::reset_master_state() {
  requested_modes_ = {};
  apply_conflicts({});
}

void CachedLock::advance_state() {
  if (!waiters_.empty()) {
    serve_waiters(false);
  }
  if (phase_ != Phase::kStable || (conflicts_ == LockConflicts{} && !is_release_requested_)) {
    return;
  }
  if (const LockMode target_mode = join_modes(choose_target_mode(), get_minimum_mode());
      target_mode != held_mode_) {
    begin_downconversion(target_mode);
  }
}

// Try and yielding waiters must not delay other nodes, so they take precedence over a conflict only
// at the moment of a grant.
void CachedLock::serve_waiters(bool is_new_grant) {
  LockMode awaited_mode = LockMode::kNull;  // The join of the blocked fair waiters so far.
  for (auto position = waiters_.begin(); position != waiters_.end();) {
    LockWaiter& waiter = *position++;
    const bool is_fair = waiter.queueing == LockQueueing::kFair;
    const bool has_priority = is_fair ? waiter.has_priority : is_new_grant;
    const bool is_excluded =
        !are_compatible(waiter.mode, join_modes(guard_mode_, awaited_mode)) ||
        (!has_priority && !are_compatible(waiter.mode, get_preferred_remote_mode()));
    if (phase_ == Phase::kFailed) {
      complete_waiter(waiter, error_code_);
    } else if (!is_excluded && is_covering(get_usable_mode(), waiter.mode)) {
      complete_waiter(waiter, 0);
    } else if (is_fair && (pin_count_ == 0 || is_covering(held_mode_, waiter.mode))) {
      awaited_mode = join_modes(awaited_mode, waiter.mode);
    } else if (is_excluded && waiter.queueing == LockQueueing::kTry) {
      complete_waiter(waiter, EAGAIN);
    }
  }
}

void CachedLock::complete_waiter(LockWaiter& waiter, int error_code) {
  waiter.unlink();
  waiter.error_code = error_code;
  if (error_code == 0) {
    add_guard(waiter.mode);
    waiter.guard = LockGuard(*this, waiter.mode);
    undelivered_conflicts_ = conflicts_;  // The user may keep the new guard until it is notified.
  }
  ++woken_waiter_count_;
  waiter.completed.notify_all();
}

LockMode CachedLock::choose_target_mode() const {
  if (pin_count_ > 0) {
    return held_mode_;
  }
  if (is_release_requested_ && guard_mode_ == LockMode::kNull && waiters_.empty()) {
    return LockMode::kNull;
  }
  const LockWaiter* first_waiter = find_first_waiter(LockQueueing::kFair);
  if (first_waiter != nullptr && first_waiter->has_priority) {
    return held_mode_;
  }
  LockMode target_mode = held_mode_;
  const LockMode yielding_mode = is_yielding_deferred_ ? LockMode::kNull : conflicts_.yielding_mode;
  for (const LockMode awaited_mode : {conflicts_.fair_mode, yielding_mode}) {
    if (are_compatible(guard_mode_, awaited_mode)) {
      target_mode = meet_modes(target_mode, get_strongest_compatible_mode(awaited_mode));
    }
  }
  return target_mode;
}

bool CachedLock::can_downconvert(LockMode target_mode) const {
  return phase_ == Phase::kStable && held_mode_ != target_mode && pin_count_ == 0 &&
         is_covering(held_mode_, target_mode) &&
         is_covering(target_mode, join_modes(guard_mode_, get_minimum_mode())) &&
         waiters_.empty() && prefetch_mode_ == LockMode::kNull;
}

void CachedLock::begin_downconversion(LockMode target_mode) {
  phase_ = Phase::kHookPending;
  source_mode_ = held_mode_;
  usable_mode_ = target_mode;
}

void CachedLock::retain_ownership() {
  CHECK(phase_ == Phase::kHookRunning && source_mode_ == LockMode::kExclusive);
  retains_ownership_ = true;
}

std::optional<LockRelease> CachedLock::finish_downconversion() {
  phase_ = Phase::kStable;
  if (held_mode_ != source_mode_) {
    count_probe("dlm.grant_during_downconversion");
    activate_grant();
    return std::nullopt;
  }
  if (retains_ownership_) {
    retains_ownership_ = false;
    held_mode_ = usable_mode_ = LockMode::kProtectedWrite;
    apply_conflicts({});  // The master announces again those that the value does not resolve.
    return LockRelease{name_, source_mode_, held_mode_, value_};
  }
  held_mode_ = usable_mode_;
  is_release_requested_ = is_release_requested_ && held_mode_ != LockMode::kNull;
  apply_conflicts(conflicts_);
  if (is_implied_) {
    is_implied_ = needs_registration_ = false;
    return std::nullopt;
  }
  const bool is_value_returned = can_write_value(source_mode_) && !can_write_value(held_mode_);
  return LockRelease{name_, source_mode_, held_mode_, is_value_returned ? value_ : LockValue{}};
}

bool CachedLock::is_idle() const {
  return phase_ == Phase::kStable && held_mode_ != LockMode::kNull &&
         guard_mode_ == LockMode::kNull && pin_count_ == 0 && retained_mode_ == LockMode::kNull &&
         std::ranges::all_of(waiters_, [](const LockWaiter& waiter) {
           return waiter.queueing == LockQueueing::kYielding;
         });
}

bool CachedLock::is_unused() const {
  return held_mode_ == LockMode::kNull && prefetch_mode_ == LockMode::kNull &&
         retained_mode_ == LockMode::kNull && guard_counts_[to_index(LockMode::kNull)] == 0 &&
         waiters_.empty() && woken_waiter_count_ == 0 &&
         requested_modes_ == decltype(requested_modes_){};
}

bool CachedLock::has_actions() const {
  return phase_ == Phase::kHookPending || has_deliverable_conflict() || find_request().has_value();
}

// A woken waiter resumes first, so that its guard is where handle_conflict() can find it.
bool CachedLock::has_deliverable_conflict() const {
  return undelivered_conflicts_ != LockConflicts{} && woken_waiter_count_ == 0;
}

std::optional<LockMode> CachedLock::take_conflict() {
  if (!has_deliverable_conflict()) {
    return std::nullopt;
  }
  LockConflicts& conflicts = undelivered_conflicts_;
  return std::exchange(
      conflicts.fair_mode != LockMode::kNull ? conflicts.fair_mode : conflicts.yielding_mode,
      LockMode::kNull);
}

std::optional<CachedLock::Downconversion> CachedLock::take_downconversion() {
  if (phase_ != Phase::kHookPending) {
    return std::nullopt;
  }
  phase_ = Phase::kHookRunning;
  return Downconversion{source_mode_, usable_mode_};
}

std::optional<LockRequest> CachedLock::take_request() {
  std::optional<LockRequest> request = find_request();
  if (!request) {
    return std::nullopt;
  }
  requested_modes_[to_index(request->queueing)] = request->mode;
  if (request->queueing == LockQueueing::kFair) {
    const LockWaiter* waiter = find_first_waiter(LockQueueing::kFair);
    request->accepts_read_mode = accepts_read_mode_ =
        waiter != nullptr && waiter->accepts_read_mode && held_mode_ == LockMode::kNull;
  }
  return request;
}

const LockWaiter* CachedLock::find_first_waiter(LockQueueing queueing) const {
  const auto waiter = std::ranges::find(waiters_, queueing, &LockWaiter::queueing);
  return waiter == waiters_.end() ? nullptr : &*waiter;
}

// Returns the mode that the master should have in its queue for `queueing`, or kNull.
LockMode CachedLock::get_required_mode(LockQueueing queueing) const {
  const LockMode requested_mode = requested_modes_[to_index(queueing)];
  const LockWaiter* waiter = find_first_waiter(queueing);
  LockMode mode = waiter != nullptr ? waiter->mode : LockMode::kNull;
  switch (queueing) {
    case LockQueueing::kFair:
      mode = join_modes(mode, prefetch_mode_);
      break;
    case LockQueueing::kTry:
      // Never replaced, so that a denial always refers to the outstanding request.
      mode = requested_mode != LockMode::kNull ? requested_mode : mode;
      break;
    case LockQueueing::kYielding:
      mode = mode == requested_mode || are_compatible(mode, guard_mode_) ? mode : LockMode::kNull;
      break;
  }
  if (is_covering(held_mode_, mode)) {
    return LockMode::kNull;
  }
  if (!is_write_blocked_ || !is_write_mode(mode)) {
    return mode;
  }
  // The registration of a range reader, for which this node waits, would queue behind that request.
  const bool must_withdraw = queueing != LockQueueing::kTry && is_write_mode(requested_mode);
  return must_withdraw ? LockMode::kNull : requested_mode;
}

std::optional<LockRequest> CachedLock::find_request() const {
  // A writer of the range waits for this, so it must wait for neither a hook nor a write mode.
  if (needs_registration_) {
    return requested_modes_[to_index(LockQueueing::kFair)] == LockMode::kProtectedRead
               ? std::nullopt
               : std::optional(LockRequest{name_, LockMode::kProtectedRead, LockQueueing::kFair});
  }
  // A request follows the release of a running downconversion, or the master could take it for
  // covered by the old mode.
  if (phase_ == Phase::kHookPending || phase_ == Phase::kHookRunning) {
    return std::nullopt;
  }
  if (waiters_.empty() && prefetch_mode_ == LockMode::kNull &&
      requested_modes_ == decltype(requested_modes_){}) {
    return std::nullopt;
  }
  for (const LockQueueing queueing :
       {LockQueueing::kFair, LockQueueing::kTry, LockQueueing::kYielding}) {
    const LockMode mode = get_required_mode(queueing);
    if (mode != requested_modes_[to_index(queueing)]) {
      return LockRequest{name_, mode, queueing};
    }
  }
  return std::nullopt;
}

// A writer updates its value from cached data, which the restored lock will not have.
void CachedLock::save_state(StateWriter& writer) const {
  writer.write(held_mode_, requested_modes_, conflicts_, is_release_requested_);
  write_lock_value(writer, can_write_value(held_mode_) ? LockValue{} : value_);
}

void CachedLock::restore_state(StateReader& reader) {
  reader.read_into(held_mode_, requested_modes_, conflicts_, is_release_requested_);
  value_ = read_lock_value(reader);
  usable_mode_ = held_mode_;
  undelivered_conflicts_ = conflicts_;
  // A try request cannot be withdrawn, and no other try request would recall its unused grant.
  is_release_requested_ |= requested_modes_[to_index(LockQueueing::kTry)] != LockMode::kNull;
}

}  // namespace rollfs
