// What the lock manager reports to an operator.
#pragma once

#include <map>
#include <vector>

#include "base/node_id.h"
#include "base/units.h"
#include "dlm/lock_types.h"

namespace rollfs {

// A suspended acquisition of this node.
struct LockWait {
  LockName name;
  LockMode mode = LockMode::kNull;
  TimePoint start_time;
};

// What one node knows of a lock.
struct LockInspection {
  // The master knows all holders, including evicted ones. Another node knows only itself.
  std::map<NodeId, LockMode> holders;
  // The master grants nothing until these nodes have reported their locks or are recovered.
  std::vector<NodeId> unreported_nodes;
};

}  // namespace rollfs
