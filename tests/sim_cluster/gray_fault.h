// Faults under which a node keeps working, but badly.
#pragma once

#include "sim_cluster/simulated_cluster.h"

namespace rollfs {

enum class GrayFaultKind : uint8_t { kSlowDisk, kPeriodicPause, kFlappingLink };

struct GrayFault {
  GrayFaultKind kind = GrayFaultKind::kSlowDisk;
  Duration duration{};  // The latency, or the length of each pause or isolation.
  Duration gap{};       // Between two of the latter.
};

// Also returns faults that are close to a threshold.
GrayFault draw_gray_fault(Random& random);

// Applies `fault` to a node until the task is cancelled. Run it on the tool process.
Task<> run_gray_fault(SimulatedCluster& cluster, size_t node_index, GrayFault fault);

}  // namespace rollfs
