// Limits the whole volume, and watches the quota table on the disk for a grant beyond that limit.
#pragma once

#include "node/workload.h"
#include "sim_cluster/simulated_cluster.h"
#include "support/probe_counter.h"

namespace rollfs {

class QuotaChecker {
 public:
  QuotaChecker(SimulatedCluster& cluster, Workload& workload)
      : cluster_(cluster), workload_(workload) {}

  // Leaves the tree `free_block_count` blocks, and its owner a few more. `node` is running.
  Result<> set_limits(SimulatedNode& node, int64_t free_block_count);

 private:
  Task<> watch_table(int64_t limit);

  SimulatedCluster& cluster_;
  Workload& workload_;
  ProbeCounter probes_;
  EventLoop& loop_ = cluster_.get_tool_process().get_environment().loop;
  TaskScope tasks_{loop_};
};

}  // namespace rollfs
