// Injection of faults into a running local cluster. Each call returns once the fault is in effect.
#pragma once

#include "disk/port_limits.h"
#include "disk/protocol.h"
#include "tools/cluster/cluster_directory.h"

namespace rollfs {

// SIGSTOP or SIGCONT for all processes of the node.
Result<> set_node_paused(const ClusterDirectory& cluster, NodeIndex index, bool is_paused);
// SIGKILL to the daemon of the node only. Returns once its replacement reports its status.
Result<> crash_daemon(const ClusterDirectory& cluster, NodeIndex index);
// Blocks or restores all peer traffic of the node. The disk stays reachable.
Result<> set_node_isolated(const ClusterDirectory& cluster, NodeIndex index, bool is_isolated);
// Blocks the traffic from `side` to the other nodes, and in the opposite direction unless
// `is_one_way`. Replaces earlier partitions and isolations. Nodes that are paused or not members
// are on neither side.
Result<> partition_network(const ClusterDirectory& cluster, const NodeIndexes& side,
                           bool is_one_way);

// These affect every node if `index` is empty.
Result<> pause_disk(const ClusterDirectory& cluster, std::optional<NodeIndex> index,
                    Duration duration);
Result<> set_disk_error_rate(const ClusterDirectory& cluster, std::optional<NodeIndex> index,
                             double error_rate);
Result<> set_disk_path_latency(const ClusterDirectory& cluster, std::optional<NodeIndex> index,
                               Duration latency);

Result<> set_disk_disconnected(const ClusterDirectory& cluster, NodeIndex index,
                               bool is_disconnected);
// Loses, reorders and tears the writes that are not durable.
Result<> power_cycle_disk(const ClusterDirectory& cluster);
// Fails the path of the node at a write that is neither a view nor a heartbeat, after `skip_count`
// such writes. The disk holds the writes on that path, also through an eviction of the node.
Result<> hold_write(const ClusterDirectory& cluster, NodeIndex index, PathFailure failure,
                    uint64_t skip_count);
// Executes the held writes, and returns their number.
Result<uint64_t> release_writes(const ClusterDirectory& cluster);
// See DiskControlClient.
Result<> add_unreadable_sector(const ClusterDirectory& cluster, uint64_t offset);
Result<> drop_writes(const ClusterDirectory& cluster, uint64_t offset, uint64_t write_count);
// True if the volume has the disk format that makes held writes harmless.
Result<bool> tolerates_late_writes(const ClusterDirectory& cluster);
// Enlarges the disk, but not the volume on it.
Result<> grow_disk(ClusterDirectory& cluster, uint64_t size);

// Ends every fault above. Neither starts nodes that were stopped or killed, nor releases writes.
Result<> heal_cluster(const ClusterDirectory& cluster);

Result<> set_disk_limits(const ClusterDirectory& cluster, PortLimits limits);
Result<DiskStatistics> get_disk_statistics(const ClusterDirectory& cluster);

}  // namespace rollfs
