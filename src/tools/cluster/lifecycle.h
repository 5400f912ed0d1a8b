// Starting and stopping the processes of a local cluster.
#pragma once

#include <functional>

#include "disk/port_limits.h"
#include "tools/cluster/cluster_directory.h"

namespace rollfs {

struct NodeStartOptions {
  std::string binary;  // Empty selects the default.
  std::string mount_options;
};

struct ClusterOptions {
  size_t node_count = 0;
  std::optional<uint64_t> volume_size;  // By default that of the existing volume, or 200 TiB.
  bool has_acls = false;                // Applies to a new volume.
  std::optional<uint32_t> format;       // Of a new volume. By default that of mkfs.
  Duration disk_latency = 500us;
  std::optional<uint32_t> disk_port_count;  // By default that of the existing volume, or 1.
  PortLimits disk_limits;                   // They apply once the nodes are mounted.
  Duration network_round_trip = 200us;
  std::string remote_disk_url;  // Of a running stand-in with a volume. Empty starts one.
  size_t first_node = 0;        // Distinguishes the names of the nodes of several machines.
  NodeStartOptions nodes;       // The default binary is the running executable.
};

// Starts the disk, formats it unless it holds a volume, and returns when every node is mounted.
// Fails with EBUSY if a node is running. After any other failure nothing is left running.
Result<> start_cluster(const std::filesystem::path& path, const ClusterOptions& options);

// Ends every injected fault, unmounts the nodes and stops the disk. Kills a process that does not
// exit in time, with a warning.
Result<> stop_cluster(const ClusterDirectory& cluster);

// Calls `function` with the URL of the disk, which runs only for this call unless it already runs.
// Fails with EBUSY if a node is running.
Result<> run_with_idle_disk(const ClusterDirectory& cluster,
                            const std::function<Result<>(const std::string& url)>& function);

// Returns when all are mounted, or kills them on a failure. The default binary is that of the
// cluster, and the mount options follow those of the cluster.
Result<> start_nodes(const ClusterDirectory& cluster, const NodeIndexes& indexes,
                     const NodeStartOptions& options);

// Unmounts the nodes, also if they are busy, and returns when their processes have exited. Kills
// them and fails if that takes too long.
Result<> stop_nodes(const ClusterDirectory& cluster, const NodeIndexes& indexes);

// Returns when the processes have exited. Their mounts remain and fail every call, so that no
// application writes to the directory below.
Result<> kill_nodes(const ClusterDirectory& cluster, const NodeIndexes& indexes);

}  // namespace rollfs
