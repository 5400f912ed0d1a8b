// The calls of SnapshotService, through SimulatedNode::run_command().
#pragma once

#include "format/dead_list.h"
#include "fs/snapshot/snapshot_creation.h"
#include "sim_cluster/simulated_node.h"

namespace rollfs {

Task<Result<SnapshotCreation>> create_snapshot(SimulatedNode& node, std::string name);
Task<Result<>> destroy_snapshot(SimulatedNode& node, std::string name);
Task<Result<>> wait_for_snapshot_cleanup(SimulatedNode& node);
Task<Result<>> set_snapshot_schedule(SimulatedNode& node, SnapshotSchedule schedule);
Task<Result<SnapshotTable>> read_snapshot_table(SimulatedNode& node);
Task<Result<DeadListIndex>> read_dead_lists(SimulatedNode& node);
Task<Result<std::vector<RecordNumber>>> list_changed_records(SimulatedNode& node,
                                                             Epoch old_snapshot,
                                                             Epoch new_snapshot);

}  // namespace rollfs
