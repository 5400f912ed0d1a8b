#include "sim_cluster/interrupted_repair.h"

namespace rollfs {

bool interrupt_repair(SimulatedCluster& cluster, uint64_t write_count,
                      ReportLineHandler handle_line) {
  SimulatedProcess& process = cluster.get_tool_process();
  SimulatedDisk& disk = cluster.get_disk();
  const auto device = disk.open_device(process);
  const uint64_t last_count = disk.get_statistics().write_count + write_count;
  std::optional<Result<RepairReport>> result;
  WaitQueue finished;
  TaskScope scope(process.get_environment().loop);
  scope.spawn(
      store_result(repair_volume(process.get_environment(), *device, {}, std::move(handle_line)),
                   result, finished));
  cluster.get_simulator().run_until(
      [&] { return result || disk.get_statistics().write_count >= last_count; }, 120s);
  scope.cancel_all();
  disk.inject_power_loss();
  return !result;
}

}  // namespace rollfs
