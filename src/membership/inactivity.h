// How a non-member proves that no node uses a volume.
#pragma once

#include "membership/heartbeat_monitor.h"
#include "membership/view_store.h"

namespace rollfs {

// Read-only. Returns true at once if `view` records a clean shutdown by `holder`, and otherwise
// once the view, the holder and every member's heartbeat have been unchanged for the silence
// timeout. Returns false as soon as it sees a change. Read `holder` after `view`.
// If a later view is lost, it also watches the heartbeats that name that one.
Task<Result<bool>> verify_inactivity(EventLoop& loop, BlockDevice& disk,
                                     const Superblock& superblock, ViewStore& store,
                                     HeartbeatMonitor& monitor, const View& view,
                                     std::optional<ReservationKey> holder);

}  // namespace rollfs
