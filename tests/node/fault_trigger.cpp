#include "node/fault_trigger.h"

#include <algorithm>
#include <deque>

#include "support/probe_counter.h"

namespace rollfs {
namespace {

// `has_seen_recovery` is the state that kAdoption keeps for this node.
bool is_selected(FaultTrigger trigger, const NodeStatus& status, bool& has_seen_recovery) {
  if (!status.id) {
    return false;
  }
  const auto has_replayer = [&](NodeId id) {
    return std::ranges::count(status.view->recoveries, id, &PendingRecovery::replayer) > 0;
  };
  switch (trigger) {
    case FaultTrigger::kFencing:
      return status.is_coordinator && has_replayer(NodeId{});
    case FaultTrigger::kReplay:
      return has_replayer(*status.id);
    case FaultTrigger::kAdoption:
      return std::exchange(has_seen_recovery, !status.view->recoveries.empty()) &&
             status.view->recoveries.empty();
    case FaultTrigger::kJoin:
      return status.state == NodeState::kJoining;
    case FaultTrigger::kLeave:
      return status.state == NodeState::kLeaving;
    case FaultTrigger::kFullLog:
      break;
  }
  return false;
}

}  // namespace

std::string_view get_trigger_name(FaultTrigger trigger) {
  constexpr std::array<std::string_view, 6> kNames = {"fencing", "replay", "adoption",
                                                      "join",    "leave",  "full_log"};
  return kNames.at(static_cast<size_t>(trigger));
}

std::optional<size_t> wait_for_trigger(SimulatedCluster& cluster, FaultTrigger trigger,
                                       Duration timeout) {
  const ProbeCounter probes;
  std::deque<bool> has_seen_recovery(cluster.get_node_count());
  std::optional<size_t> selected_index;
  const auto select_node = [&] {
    if (trigger == FaultTrigger::kFullLog) {
      selected_index =
          probes.get_count("wal.log_full") > 0 ? std::optional<size_t>(0) : std::nullopt;
      return selected_index.has_value();
    }
    for (size_t index = 0; index < cluster.get_node_count() && !selected_index; ++index) {
      if (is_selected(trigger, cluster.get_node(index).get_status(), has_seen_recovery[index])) {
        selected_index = index;
      }
    }
    return selected_index.has_value();
  };
  cluster.get_simulator().run_until(select_node, timeout);
  return selected_index;
}

}  // namespace rollfs
