// Checks that a single fault evicts only the nodes that the eviction policy allows, given the
// faults that preceded it.
#pragma once

#include <map>

#include "node/fault_injector.h"

namespace rollfs {

struct InjectedFault {
  Fault fault;
  size_t node_index;
  Duration duration;
};

class EvictionChecker {
 public:
  explicit EvictionChecker(SimulatedCluster& cluster);

  // Records the incarnations that check_members() expects. Requires a stable cluster.
  void record_members();
  // Call these when the fault, or the last of several, has just been healed.
  void record_single_fault(Fault fault, size_t node_index, Duration duration);
  void record_compound_fault(const std::vector<InjectedFault>& faults, Duration duration);

  // Fails if a node has a new incarnation that no fault explains.
  [[nodiscard]] Result<> check_members() const;
  // True if an earlier fault could still evict the node at `time`.
  [[nodiscard]] bool is_eviction_allowed(size_t node_index, Duration time) const {
    return time < deadlines_.at(node_index);
  }

 private:
  // Two node indexes, the lower first. The heartbeat of a node is its link to itself.
  using Link = std::pair<size_t, size_t>;

  // An upper bound of what the coordinator has added up by `end_time`.
  struct FailureSum {
    Duration end_time{};
    Duration duration{};
  };

  Task<> sample_recoveries(EventLoop& loop);
  void allow_eviction(size_t node_index);
  void extend_outage(Duration start_time, Duration duration);
  // Returns the links that `fault` can fail, or all links without a fault.
  [[nodiscard]] std::vector<Link> list_links(std::optional<Fault> fault, size_t node_index) const;
  // Records that the coordinator may have seen `links` fail for `duration` from `start_time` on.
  // Returns true if that and the earlier failures can add up to an eviction.
  bool accumulate_failure(const std::vector<Link>& links, Duration start_time, Duration duration);

  SimulatedCluster& cluster_;
  std::vector<std::optional<NodeId>> expected_ids_;  // Empty where any incarnation is valid.
  std::vector<Duration> deadlines_;
  std::vector<Duration> recovery_times_;  // The samples with a recovery since `record_time_`.
  Duration record_time_{};
  FailureSum outage_;
  bool has_recovery_in_outage_ = false;
  std::map<Link, FailureSum> link_sums_;
  std::map<size_t, FailureSum> disk_lag_sums_;  // By node, of failures in close succession.
  std::optional<TaskScope> sampler_;
};

}  // namespace rollfs
