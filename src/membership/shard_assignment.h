// The choice of lock masters and of their shards.
#pragma once

#include "format/view.h"

namespace rollfs {

inline constexpr size_t kMaxMasterCount = 64;

// Sets `next.shards` for the members and the coordinator of `next`. The masters' shard counts
// differ by at most one, as few shards as possible change master, and those get `next.epoch`.
//
// Members with kPrefer are chosen first. Members with kNever, and the coordinator of a cluster
// with more than kMaxMasterCount members, are masters only if there is no other candidate.
void assign_shards(const View& previous, View& next);

// Returns the number of shards of each slot below `view.used_slot_count`.
std::vector<size_t> count_shards_by_slot(const View& view);

}  // namespace rollfs
