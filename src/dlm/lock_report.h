// The sending of lock reports to the masters of moved shards.
#pragma once

#include <functional>

#include "dlm/lock_router.h"

namespace rollfs {

// Returns the locks of one node in a shard.
using ShardLockSource = std::function<std::vector<ReportedLock>(ShardIndex)>;

// Sends one report, in chunks, for each master and epoch of `shard_indexes`. `represented_node` is
// NodeId{} for the sender's own locks. Skips the shards in which no report is required.
void send_lock_reports(LockRouter& router, NodeId represented_node,
                       const std::vector<ShardIndex>& shard_indexes,
                       const ShardLockSource& list_locks);

}  // namespace rollfs
