// `rollfs orphans`: the unlinked files that are not freed yet, and what keeps each of them.
#pragma once

#include "monitor/cluster_query.h"

namespace rollfs {

// Lists the oldest orphans of all members. docs/monitoring.md describes the result.
nlohmann::json list_cluster_orphans(ClusterQuery& cluster);

std::string format_orphan_listing(const nlohmann::json& listing);

}  // namespace rollfs
