#include "node/lease_monitor.h"

#include "base/log.h"

namespace rollfs {
namespace {

constexpr Duration kLeasePollInterval = 100ms;

}  // namespace

Task<Result<>> monitor_lease(EventLoop& loop, Incarnation& incarnation, WaitQueue& lease_extended) {
  TimePoint announced_expiry;
  while (true) {
    CO_TRY(co_await incarnation.get_membership().wait_for_lease_renewal());
    const TimePoint expiry = incarnation.get_membership().get_lease_expiry();
    if (expiry > announced_expiry) {
      announced_expiry = expiry;
      lease_extended.notify_all();
    }
    co_await sleep_until(std::min(expiry, loop.get_time() + kLeasePollInterval));
    if (const Duration lapse = loop.get_time() - incarnation.get_lease_expiry();
        lapse >= 0s && incarnation.get_lease_expiry() == expiry) {
      log_warning(
          "the lease lapsed {} ms ago, so calls stall: the disk has not completed a heartbeat, "
          "or this process did not run",
          lapse / 1ms);
    }
  }
}

}  // namespace rollfs
