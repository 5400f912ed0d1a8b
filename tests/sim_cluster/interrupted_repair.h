// A repair that a power loss ends.
#pragma once

#include "fsck/repair.h"
#include "sim_cluster/simulated_cluster.h"

namespace rollfs {

// Cuts the power after `write_count` disk writes. Returns false if the repair has ended before.
bool interrupt_repair(SimulatedCluster& cluster, uint64_t write_count,
                      ReportLineHandler handle_line = {});

}  // namespace rollfs
