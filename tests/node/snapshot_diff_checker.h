// Compares the diffs that the dead lists give with those of a comparison of all files.
#pragma once

#include "sim_cluster/simulated_cluster.h"

namespace rollfs {

// Checks each snapshot against the next one. Requires node 0 to run, and no snapshot to change.
Result<> check_snapshot_diffs(SimulatedCluster& cluster);

}  // namespace rollfs
