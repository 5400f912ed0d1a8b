// Real nodes and the real disk server in the deterministic simulator.
#pragma once

#include <memory>
#include <vector>

#include "format/superblock.h"
#include "fsck/fsck.h"
#include "sim_cluster/simulated_node.h"
#include "sim_disk/simulated_disk.h"

namespace rollfs {

struct SimulatedClusterOptions {
  size_t node_count = 3;
  uint64_t seed = 1;
  SimulatedDiskOptions disk;
  MountOptions mount;
  LockManagerOptions locks;
  SimulatedMountOptions frontend;
  bool has_acls = false;
  std::optional<ProtocolVersion> initial_protocol;  // The default is the newest.
  std::optional<uint32_t> format;                   // A volume of format 1 is converted at once.
};

class SimulatedCluster {
 public:
  // Formats the volume. No node runs yet.
  explicit SimulatedCluster(const SimulatedClusterOptions& options = {});
  ~SimulatedCluster();

  // Start every node that is not running, and stop every node that is, in index order.
  Result<> start_all_nodes();
  Result<> stop_all_nodes();
  void kill_all_nodes();

  // Blocks the links between this node and all others. The disk stays reachable.
  void set_node_isolated(size_t index, bool is_isolated);
  // Blocks the links from each of `sources` to each of `targets`, in that direction only.
  void set_links_blocked(const std::vector<size_t>& sources, const std::vector<size_t>& targets,
                         bool is_blocked);
  // Pauses the node until another one has evicted it and replayed its log. It stays paused.
  Result<> fence_node(size_t index);
  // True if every running node serves under one view, which lists exactly those nodes and no
  // recovery.
  [[nodiscard]] bool is_stable() const;
  Result<> wait_until_stable(Duration timeout = 120s);

  void advance_clock(Duration duration) { simulator_->run_for(duration); }
  // Tests `condition` every 10 simulated milliseconds. It may make blocking calls of the nodes.
  bool wait_until(const std::function<bool()>& condition, Duration timeout);

  // Requires that no node runs.
  Result<FsckReport> check_volume();
  // Stops the running nodes, then fails with the text of the report unless it is clean.
  Result<> run_fsck();

  [[nodiscard]] size_t get_node_count() const { return nodes_.size(); }
  SimulatedNode& get_node(size_t index) { return *nodes_.at(index); }
  Simulator& get_simulator() { return *simulator_; }
  SimulatedDisk& get_disk() { return disk_; }
  // The process on which mkfs and fsck run.
  SimulatedProcess& get_tool_process() { return tool_process_; }
  [[nodiscard]] const Superblock& get_superblock() const { return superblock_; }

 private:
  std::unique_ptr<Simulator> simulator_;
  SimulatedDisk disk_;
  SimulatedProcess& tool_process_;
  Superblock superblock_;
  std::vector<std::unique_ptr<SimulatedNode>> nodes_;
};

}  // namespace rollfs
