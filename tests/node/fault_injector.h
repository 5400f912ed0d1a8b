// The faults of a whole-cluster simulation.
#pragma once

#include <deque>
#include <functional>

#include "node/loaded_node.h"
#include "sim_cluster/gray_fault.h"

namespace rollfs {

enum class Fault : uint8_t {
  kRestartNode,  // A clean stop.
  kKillNode,
  kCrashHost,  // A kill that no peer is told of.
  kKillAllNodes,
  kPauseNode,
  kIsolateNode,
  kCutOffNode,  // From its peers and from the disk.
  kPartition,
  kOneWayPartition,
  kResetConnections,
  kPauseDisk,
  kPauseDiskOfNode,
  kLoseDiskOfNode,
  kDiskErrors,
  kDiskPowerLoss,
  kSitePowerLoss,  // Of the disk and of all nodes.
  kRepeatWrite,    // The disk holds its first copy.
  kHoldWrite,      // The node loses the disk, which holds its last write.
  kClockDrift,
  kGrayFault,  // Only in run_gray_simulation(), and not part of kFaultCount.
};
inline constexpr size_t kFaultCount = static_cast<size_t>(Fault::kClockDrift) + 1;
inline constexpr Duration kMaxDiskPause = 20s;  // Limits the duration of kPauseDisk.

std::string_view get_fault_name(Fault fault);

class FaultInjector {
 public:
  FaultInjector(SimulatedCluster& cluster, std::deque<LoadedNode>& nodes, Workload& workload)
      : cluster_(cluster), nodes_(nodes), workload_(workload) {}

  // A fault that ends by itself lasts for `duration`. Any other lasts until heal_faults().
  void inject_fault(Fault fault, size_t node_index, Duration duration);
  // Also starts the nodes that are down.
  void heal_faults();
  // Without this call, the disk holds no write. It executes each one within `max_delay`.
  void enable_late_writes(Duration max_delay);

 private:
  void crash_host(size_t node_index);
  void partition_network(size_t node_index, bool is_one_way);
  void block_link(const std::string& source_host, const std::string& target_host);
  void kill_all_nodes();
  void start_gray_fault(size_t node_index);
  void hold_write(size_t node_index, PathFailure failure);
  Task<> release_writes_after(Duration delay);

  SimulatedCluster& cluster_;
  std::deque<LoadedNode>& nodes_;
  Workload& workload_;
  std::vector<std::function<void()>> repairs_;
  Duration max_write_delay_{};
  std::optional<TaskScope> releases_;
};

}  // namespace rollfs
