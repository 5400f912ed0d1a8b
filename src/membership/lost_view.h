// Tells a damaged newest view record from a torn write, by the heartbeats that name its epoch.
#pragma once

#include "format/heartbeat.h"
#include "membership/view_store.h"

namespace rollfs {

// `view` is the newest intact view. Returns the heartbeats that show that a later one was
// committed; none if both records are intact.
Task<Result<std::vector<Heartbeat>>> read_heartbeats_of_lost_view(BlockDevice& disk,
                                                                  const Superblock& superblock,
                                                                  const View& view);

// For an unused volume. If a view after `view` is lost, returns `view` with an unused epoch, the
// lost one's version and a recovery for each node that it has admitted. `own_key` stands in for
// their keys. Fails with kErrorCorrupt if the protocol version of the lost view is unknown.
Task<Result<View>> include_lost_view(BlockDevice& disk, const Superblock& superblock, View view,
                                     ReservationKey own_key);

}  // namespace rollfs
