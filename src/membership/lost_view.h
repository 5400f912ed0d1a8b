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

// Returns the active version of the newest view that `heartbeats` name, if one of them states it
// and that view is later than `known_epoch`. Ignores an unknown version, which would block the
// repair.
std::optional<ProtocolVersion> find_later_version(const std::vector<Heartbeat>& heartbeats,
                                                  uint64_t known_epoch);

// For an unused volume. If a view after `view` is lost, returns `view` with an unused epoch, the
// lost one's version and a recovery for each node that it has admitted. `own_key` stands in for
// their keys. Fails with kErrorCorrupt if the protocol version of the lost view is unknown.
Task<Result<View>> include_lost_view(BlockDevice& disk, const Superblock& superblock, View view,
                                     ReservationKey own_key);

// Fails with kErrorCorrupt if both copies of the record of `view` are intact, but one of
// `heartbeats` states a later view, as after late writes to both. `view` must have been the newest
// one when `heartbeats` were read.
Task<Result<>> check_view_not_reverted(ViewStore& store, const View& view,
                                       const std::vector<Heartbeat>& heartbeats);

}  // namespace rollfs
