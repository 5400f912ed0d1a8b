#include "sim_cluster/gray_fault.h"

#include "base/scope_exit.h"

namespace rollfs {

GrayFault draw_gray_fault(Random& random) {
  const auto draw_duration = [&] {
    const uint64_t limit_ms = 4800U >> (2 * random.generate_below(4));
    return Duration(1ms * (1 + random.generate_below(limit_ms)));
  };
  const auto kind = static_cast<GrayFaultKind>(random.generate_below(3));
  return {kind, draw_duration(), kind == GrayFaultKind::kSlowDisk ? 0s : draw_duration() / 4};
}

Task<> run_gray_fault(SimulatedCluster& cluster, size_t node_index, GrayFault fault) {
  const auto set_fault = [&](bool is_faulty) {
    SimulatedNode& node = cluster.get_node(node_index);
    switch (fault.kind) {
      case GrayFaultKind::kSlowDisk:
        cluster.get_disk().set_path_latency(is_faulty ? fault.duration : 0s, node.get_host());
        break;
      case GrayFaultKind::kPeriodicPause:
        node.set_paused(is_faulty);
        break;
      case GrayFaultKind::kFlappingLink:
        cluster.set_node_isolated(node_index, is_faulty);
        break;
    }
  };
  const ScopeExit end_fault([&] { set_fault(false); });
  const EventLoop& loop = cluster.get_tool_process().get_environment().loop;
  while (true) {
    set_fault(true);
    co_await sleep_for(loop, fault.duration);
    if (fault.gap > 0s) {
      set_fault(false);
      co_await sleep_for(loop, fault.gap);
    }
  }
}

}  // namespace rollfs
