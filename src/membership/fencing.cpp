#include "membership/fencing.h"

#include <algorithm>

#include "base/log.h"
#include "runtime/combinators.h"

namespace rollfs {
namespace {

// The disk reports an absent victim as it reports a fenced caller; read_keys() tells them apart.
Result<> ignore_conflict(Result<> result) {
  return result || result.error().code == kErrorFenced ? Result<>() : std::move(result);
}

Task<Result<>> preempt_if_registered(BlockDevice& disk, ReservationKey victim) {
  co_return ignore_conflict(co_await disk.preempt_and_abort(victim));
}

}  // namespace

ReservationKey generate_reservation_key(Random& random) {
  return random.generate_below(UINT64_MAX) + 1;
}

Task<Result<bool>> acquire_reservation(BlockDevice& disk, ReservationKey own_key,
                                       std::optional<ReservationKey> holder) {
  if (!holder) {
    CO_TRY(ignore_conflict(co_await disk.reserve()));
  } else if (*holder != own_key) {
    CO_TRY(co_await preempt_if_registered(disk, *holder));
  }
  holder = CO_TRY(co_await disk.read_reservation());
  co_return holder == own_key;
}

Task<Result<>> preempt_keys(EventLoop& loop, BlockDevice& disk, ReservationKey own_key,
                            std::vector<ReservationKey> victims) {
  // Leaves room in the command queue for this node's own heartbeat.
  constexpr size_t kMaxConcurrency = 16;
  std::erase(victims, own_key);
  if (victims.empty()) {
    co_return {};
  }
  std::vector<Task<Result<>>> preemptions;
  preemptions.reserve(victims.size());
  for (const ReservationKey victim : victims) {
    preemptions.push_back(preempt_if_registered(disk, victim));
  }
  CO_TRY(co_await run_all(loop, std::move(preemptions), kMaxConcurrency));

  std::vector<ReservationKey> keys = CO_TRY(co_await disk.read_keys());
  std::ranges::sort(keys);
  if (!std::ranges::binary_search(keys, own_key)) {
    co_return make_error(kErrorFenced, "reservation key {:#x} was preempted", own_key);
  }
  for (const ReservationKey victim : victims) {
    if (std::ranges::binary_search(keys, victim)) {
      co_return make_error(EIO, "reservation key {:#x} is registered after its preemption", victim);
    }
  }
  co_return {};
}

Task<Result<>> wait_for_lease_expiry(EventLoop& loop, HeartbeatMonitor& monitor,
                                     std::vector<PendingRecovery> victims, Duration lease) {
  std::vector<NodeId> ids;
  ids.reserve(victims.size());
  for (const PendingRecovery& victim : victims) {
    ids.push_back(victim.id);
  }
  // A victim can have renewed its lease between the last observation and the preemption.
  CO_TRY(co_await monitor.read_heartbeats(ids));
  while (true) {
    TimePoint expiry = loop.get_time();
    for (const NodeId id : ids) {
      expiry = std::max(expiry, monitor.get_lease_bound(id, lease));
    }
    co_await sleep_until(expiry);
    const bool has_changed = CO_TRY(co_await monitor.read_heartbeats(ids));
    if (!has_changed) {
      co_return {};
    }
    log_error(
        "the disk accepts heartbeats of a fenced node, so its replay waits; check that no two "
        "hosts have the same initiator name");
  }
}

}  // namespace rollfs
