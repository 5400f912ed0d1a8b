// Checks that a single fault evicts only the nodes that the eviction policy allows, given the
// faults that preceded it.
#pragma once

#include "node/fault_injector.h"

namespace rollfs {

class EvictionChecker {
 public:
  explicit EvictionChecker(SimulatedCluster& cluster)
      : cluster_(cluster), deadlines_(cluster.get_node_count()) {}

  // Records the incarnations that check_members() expects. Requires a stable cluster.
  void record_members();
  // Call these when the fault, or the last of several, has just been healed.
  void record_single_fault(Fault fault, size_t node_index, Duration duration);
  void record_compound_fault(Duration duration);

  // Fails if a node has a new incarnation that no fault explains.
  [[nodiscard]] Result<> check_members() const;
  // True if an earlier fault could still evict the node at `time`.
  [[nodiscard]] bool is_eviction_allowed(size_t node_index, Duration time) const {
    return time < deadlines_.at(node_index);
  }

 private:
  void allow_eviction(size_t node_index);
  // Records that the coordinator may have seen a failure for `duration` from `start_time` on.
  // Returns true if that and the earlier ones can add up to an eviction.
  bool accumulate_failure(Duration start_time, Duration duration);

  SimulatedCluster& cluster_;
  std::vector<std::optional<NodeId>> expected_ids_;  // Empty where any incarnation is valid.
  std::vector<Duration> deadlines_;
  // Upper bounds of what the coordinator has added up by `failure_end_time_`.
  Duration failure_end_time_{};
  Duration outage_duration_{};
  Duration accumulated_duration_{};
};

}  // namespace rollfs
