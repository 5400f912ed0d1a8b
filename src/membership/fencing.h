// Persistent reservation operations: election, and the fencing that precedes a replay.
#pragma once

#include "membership/heartbeat_monitor.h"
#include "runtime/random.h"

namespace rollfs {

ReservationKey generate_reservation_key(Random& random);

// Tries to take the reservation from `holder`, or to create it if there is no holder. Returns true
// if `own_key` holds it afterward. Of several contenders for one holder, at most one succeeds.
Task<Result<bool>> acquire_reservation(BlockDevice& disk, ReservationKey own_key,
                                       std::optional<ReservationKey> holder);

// Returns once none of `victims` is registered. Fails with kErrorFenced if `own_key` is not.
Task<Result<>> preempt_keys(EventLoop& loop, BlockDevice& disk, ReservationKey own_key,
                            std::vector<ReservationKey> victims);

// Waits until the leases of the fenced `victims` have expired, even if clock rates differ by 12%.
// Keeps waiting if the disk still accepts their heartbeats.
Task<Result<>> wait_for_lease_expiry(EventLoop& loop, HeartbeatMonitor& monitor,
                                     std::vector<PendingRecovery> victims, Duration lease);

}  // namespace rollfs
