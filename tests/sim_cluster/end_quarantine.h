// What `rollfs node end-quarantine` does, which saves a test an hour of simulated time.
#pragma once

#include "node/incarnation.h"
#include "sim_cluster/simulated_node.h"

namespace rollfs {

inline Result<> end_quarantine(SimulatedNode& node) {
  return node.run_task(node.get_daemon().find_incarnation()->get_membership().end_quarantine());
}

}  // namespace rollfs
