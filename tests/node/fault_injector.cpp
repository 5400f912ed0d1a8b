#include "node/fault_injector.h"

#include "base/probe.h"

namespace rollfs {
namespace {

constexpr double kMaxClockDrift = 0.005;

}  // namespace

std::string_view get_fault_name(Fault fault) {
  constexpr std::array<std::string_view, kFaultCount + 1> kNames = {
      "restart_node",      "kill_node",         "crash_host",      "kill_all_nodes",
      "pause_node",        "isolate_node",      "cut_off_node",    "partition",
      "one_way_partition", "reset_connections", "pause_disk",      "pause_disk_of_node",
      "lose_disk_of_node", "disk_errors",       "disk_power_loss", "site_power_loss",
      "repeat_write",      "hold_write",        "clock_drift",     "gray_fault"};
  return kNames.at(static_cast<size_t>(fault));
}

void FaultInjector::inject_fault(Fault fault, size_t node_index, Duration duration) {
  count_probe(fmt::format("fault.{}", get_fault_name(fault)));
  SimulatedNode& node = cluster_.get_node(node_index);
  for (size_t index = 0; index < nodes_.size(); ++index) {
    if (const HandoverStep step = cluster_.get_node(index).get_handover_step();
        step != HandoverStep::kNone) {
      count_probe(fmt::format("upgrade.step_{}.fault_on_{}", static_cast<int>(step),
                              index == node_index ? "itself" : "peer"));
    }
  }
  SimulatedDisk& disk = cluster_.get_disk();
  Random& random = cluster_.get_simulator().get_random();
  switch (fault) {
    case Fault::kRestartNode:
      nodes_[node_index].request_stop();
      workload_.start_burst(workload_.get_remaining_burst());
      break;
    case Fault::kKillNode:
      nodes_[node_index].kill();
      break;
    case Fault::kCrashHost:
      crash_host(node_index);
      break;
    case Fault::kKillAllNodes:
      kill_all_nodes();
      break;
    case Fault::kPauseNode:
      node.set_paused(true);
      repairs_.emplace_back([&node] { node.set_paused(false); });
      break;
    case Fault::kCutOffNode:
      block_link(node.get_host(), disk.get_host());
      [[fallthrough]];
    case Fault::kIsolateNode:
      cluster_.set_node_isolated(node_index, true);
      repairs_.emplace_back([this, node_index] { cluster_.set_node_isolated(node_index, false); });
      break;
    case Fault::kPartition:
    case Fault::kOneWayPartition:
      partition_network(node_index, fault == Fault::kOneWayPartition);
      break;
    case Fault::kResetConnections:
      cluster_.get_simulator().reset_connections(node.get_host(), disk.get_host());
      for (size_t peer = 0; peer < nodes_.size(); ++peer) {
        cluster_.get_simulator().reset_connections(node.get_host(),
                                                   cluster_.get_node(peer).get_host());
      }
      break;
    case Fault::kPauseDisk:
      disk.pause_commands(std::min(duration, kMaxDiskPause));
      break;
    case Fault::kPauseDiskOfNode:
      disk.pause_commands(duration, node.get_host());
      break;
    case Fault::kLoseDiskOfNode:
      disk.set_disk_lost(true, node.get_host());
      repairs_.emplace_back([&] { disk.set_disk_lost(false, node.get_host()); });
      break;
    case Fault::kDiskErrors:
      disk.set_error_rate(random.generate_below(2) == 0 ? 0.05 : 0.7, node.get_host());
      workload_.may_have_disk_errors = true;
      repairs_.emplace_back([&] { disk.set_error_rate(0, node.get_host()); });
      break;
    case Fault::kSitePowerLoss:
      kill_all_nodes();
      [[fallthrough]];
    case Fault::kDiskPowerLoss:
      disk.inject_power_loss();
      break;
    case Fault::kRepeatWrite:
      hold_write(node_index, PathFailure::kFailover);
      break;
    case Fault::kHoldWrite:
      hold_write(node_index, PathFailure::kDiskLoss);
      break;
    case Fault::kGrayFault:
      start_gray_fault(node_index);
      break;
    case Fault::kClockDrift:
      node.get_process().set_clock_rate(random.generate_below(2) == 0 ? 1 - kMaxClockDrift
                                                                      : 1 + kMaxClockDrift);
      break;
  }
}

void FaultInjector::heal_faults() {
  for (const std::function<void()>& repair : std::exchange(repairs_, {})) {
    repair();
  }
  for (LoadedNode& node : nodes_) {
    node.request_start();
  }
}

void FaultInjector::enable_late_writes(Duration max_delay) {
  max_write_delay_ = max_delay;
  releases_.emplace(cluster_.get_tool_process().get_environment().loop);
}

void FaultInjector::hold_write(size_t node_index, PathFailure failure) {
  if (!releases_) {
    return;
  }
  SimulatedDisk& disk = cluster_.get_disk();
  Random& random = cluster_.get_simulator().get_random();
  const std::string& host = cluster_.get_node(node_index).get_host();
  disk.hold_write(host, {failure, [&random](uint64_t /*offset*/, ByteSpan /*data*/) {
                           return random.generate_below(8) == 0;
                         }});
  repairs_.emplace_back([&] { disk.set_disk_lost(false, host); });
  releases_->spawn(release_writes_after(Duration(random.generate_below(max_write_delay_.count()))));
}

Task<> FaultInjector::release_writes_after(Duration delay) {
  co_await sleep_for(cluster_.get_tool_process().get_environment().loop, delay);
  cluster_.get_disk().release_writes();
}

// The frames that the host had sent, including disk writes, arrive when the fault is healed.
void FaultInjector::crash_host(size_t node_index) {
  const std::string& host = cluster_.get_node(node_index).get_host();
  block_link(host, cluster_.get_disk().get_host());
  for (size_t peer = 0; peer < nodes_.size(); ++peer) {
    if (peer != node_index) {
      block_link(host, cluster_.get_node(peer).get_host());
    }
  }
  nodes_[node_index].kill();
}

void FaultInjector::partition_network(size_t node_index, bool is_one_way) {
  std::array<std::vector<std::string>, 2> sides;
  for (size_t index = 0; index < nodes_.size(); ++index) {
    const uint64_t side = index == node_index ? 0
                          : index == (node_index + 1) % nodes_.size()
                              ? 1
                              : cluster_.get_simulator().get_random().generate_below(2);
    sides.at(side).push_back(cluster_.get_node(index).get_host());
  }
  for (const std::string& first_host : sides[0]) {
    for (const std::string& second_host : sides[1]) {
      block_link(first_host, second_host);
      if (!is_one_way) {
        block_link(second_host, first_host);
      }
    }
  }
}

void FaultInjector::block_link(const std::string& source_host, const std::string& target_host) {
  Simulator& simulator = cluster_.get_simulator();
  simulator.set_link_blocked(source_host, target_host, true);
  repairs_.emplace_back([&simulator, source_host, target_host] {
    simulator.set_link_blocked(source_host, target_host, false);
  });
}

void FaultInjector::start_gray_fault(size_t node_index) {
  const auto scope =
      std::make_shared<TaskScope>(cluster_.get_tool_process().get_environment().loop);
  scope->spawn_inline(
      run_gray_fault(cluster_, node_index, draw_gray_fault(cluster_.get_simulator().get_random())));
  repairs_.emplace_back([scope] { scope->cancel_all(); });
}

void FaultInjector::kill_all_nodes() {
  for (LoadedNode& node : nodes_) {
    node.kill();
  }
}

}  // namespace rollfs
