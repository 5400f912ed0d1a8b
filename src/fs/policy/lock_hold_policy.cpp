#include "fs/policy/lock_hold_policy.h"

#include "base/scope_exit.h"
#include "fs/policy/hint.h"

namespace rollfs {
namespace {

// Several writers wait in alternating modes, so they never reach this count.
constexpr uint32_t kBusyGrantsBeforeHold = 3;
// The history of a lock is dropped when it has not been lost for one to two such periods.
constexpr Duration kHistoryPeriod = 250ms;

}  // namespace

void LockHoldPolicy::record_loss(RecordNumber number) {
  LostLock& lock = locks_[number];
  lock.last_use_time = lock.loss_time = volume_.get_loop().get_time();
  lock.is_lost = true;
  if (!is_cleaning_) {
    is_cleaning_ = true;
    tasks_.spawn(run_cleanup());
  }
}

Task<Result<LockGuard>> LockHoldPolicy::acquire_and_record(RecordNumber number, LockMode mode) {
  const auto found = locks_.find(number);
  if (found == locks_.end()) {
    return volume_.lock(type_, number, mode);
  }
  LostLock& lock = found->second;
  const TimePoint now = volume_.get_loop().get_time();
  const bool is_busy = now - std::exchange(lock.last_use_time, now) < kIdleTimeout;
  if (LockGuard guard = volume_.locks.acquire_if_cached(make_lock_name(type_, number), mode)) {
    return guard;
  }
  if (std::exchange(lock.awaited_mode, mode) != mode || !is_busy) {
    lock.busy_grant_count = 0;
    lock.pin.reset();  // It could delay a node that is ahead of this request.
  }
  return wait_and_hold(number, mode);
}

Task<Result<LockGuard>> LockHoldPolicy::wait_and_hold(RecordNumber number, LockMode mode) {
  // A caller that withdraws its request and repeats it is still busy.
  const ScopeExit record_use([&] {
    if (const auto found = locks_.find(number); found != locks_.end()) {
      found->second.last_use_time = volume_.get_loop().get_time();
    }
  });
  LockGuard guard = CO_TRY(co_await volume_.lock(type_, number, mode));
  // Local guards also cause waits, but only a loss lets the next hold start.
  if (const auto found = locks_.find(number);
      found != locks_.end() && std::exchange(found->second.is_lost, false) &&
      apply_hint(volume_, ++found->second.busy_grant_count >= kBusyGrantsBeforeHold)) {
    count_probe("fs.lock_held");
    found->second.pin = std::make_unique<LockPin>(guard);
    tasks_.spawn(run_hold(
        number, volume_.get_loop().get_time() +
                    (mode == LockMode::kExclusive ? kWriterHoldDuration : kReaderHoldDuration)));
  }
  co_return guard;
}

Task<> LockHoldPolicy::run_hold(RecordNumber number, TimePoint end_time) {
  for (auto found = locks_.find(number); found != locks_.end() && found->second.pin;
       found = locks_.find(number)) {
    const TimePoint expiry = std::min(end_time, found->second.last_use_time + kIdleTimeout);
    if (volume_.get_loop().get_time() < expiry) {
      co_await sleep_until(expiry);
    } else {
      found->second.pin.reset();
    }
  }
}

Task<> LockHoldPolicy::run_cleanup() {
  while (!locks_.empty()) {
    const TimePoint start_time = volume_.get_loop().get_time();
    co_await sleep_for(volume_.get_loop(), kHistoryPeriod);
    erase_if(locks_, [&](const auto& entry) { return entry.second.loss_time < start_time; });
  }
  is_cleaning_ = false;
}

}  // namespace rollfs
