// `rollfs locks`: the holders and the waiters of locks, merged from all members.
#pragma once

#include "monitor/cluster_query.h"

namespace rollfs {

// Lists the locks that any member waits for and, unless `is_blocked_only`, those that the local
// node holds. docs/monitoring.md describes the result.
Result<nlohmann::json> list_locks(ClusterQuery& cluster, bool is_blocked_only);

// True if `holder` prevents the grant to `waiter`. Both are entries of a lock_states answer.
bool is_blocking(const nlohmann::json& holder, const nlohmann::json& waiter);

std::string format_lock_listing(const nlohmann::json& listing);

}  // namespace rollfs
