// The choice of lock masters and of their shards.
#pragma once

#include "format/view.h"

namespace rollfs {

inline constexpr size_t kMaxMasterCount = 64;

// True if `id` coordinates at least three members. It is then neither a master nor a backup, so
// that no lock waits for the takeover after its failure.
bool is_dedicated_coordinator(const View& view, NodeId id);

// Sets `next.shards` and `next.backups` for the members and the coordinator of `next`. The masters'
// shard counts differ by at most one, as few shards as possible move, and those get `next.epoch`.
//
// Members with kPrefer are chosen first. A dedicated coordinator, members with kNever and suspects,
// in that order, are masters only if there is no other candidate. Among equals, the masters are
// spread evenly over the failure domains, and within each over its hosts.
void assign_shards(const View& previous, View& next);

// Returns the number of shards of each slot below `view.used_slot_count`.
std::vector<size_t> count_shards_by_slot(const View& view);

}  // namespace rollfs
