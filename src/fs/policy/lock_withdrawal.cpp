#include "fs/policy/lock_withdrawal.h"

#include "base/probe.h"
#include "runtime/combinators.h"

namespace rollfs {
namespace {

// A request is queued for this long, which doubles with each retry, and then withdrawn for a
// multiple of it.
constexpr Duration kMinRequestDuration = 50ms;
constexpr Duration kMaxRequestDuration = 400ms;
constexpr int kWithdrawalFactor = 8;

Task<Result<LockGuard>> request_repeatedly(const Volume& volume, LockName name, LockMode mode) {
  EventLoop& loop = volume.get_loop();
  for (Duration duration = kMinRequestDuration;;
       duration = std::min(2 * duration, kMaxRequestDuration)) {
    std::optional<Result<LockGuard>> result;
    WaitQueue request_completed;
    TaskScope scope(loop);
    scope.spawn_inline(store_result(volume.locks.acquire(name, mode), result, request_completed));
    while (!result) {
      co_await request_completed.wait_until(loop.get_time() + duration);
      if (volume.view->has_unreachable_node()) {
        break;
      }
    }
    if (result) {
      co_return std::move(*result);
    }
    scope.cancel_all();
    count_probe("fs.lock_request_deferred");
    const TimePoint retry_time = loop.get_time() + (kWithdrawalFactor * duration);
    while (loop.get_time() < retry_time && volume.view->has_unreachable_node()) {
      co_await sleep_for(loop, kMinRequestDuration);
    }
  }
}

}  // namespace

Task<Result<LockGuard>> acquire_with_withdrawals(const Volume& volume, LockName name,
                                                 LockMode mode) {
  if (LockGuard guard = volume.locks.acquire_if_cached(name, mode)) {
    return guard;
  }
  return request_repeatedly(volume, name, mode);
}

}  // namespace rollfs
