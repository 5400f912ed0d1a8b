#include "sim_cluster/snapshot_calls.h"

#include "fs/snapshot/snapshot_service.h"

namespace rollfs {
namespace {

template <typename T>
Task<Result<>> store_value(Task<Result<T>> task, Result<T>& result) {
  result = co_await task;
  co_return {};
}

template <typename T, typename... Parameters, typename... Arguments>
Task<Result<T>> call_service(SimulatedNode& node,
                             Task<Result<T>> (SnapshotService::*method)(Parameters...),
                             Arguments... arguments) {
  Result<T> result;
  CO_TRY(co_await node.run_command([&](ClusterFilesystem& filesystem) {
    return store_value((filesystem.get_snapshots().*method)(arguments...), result);
  }));
  co_return result;
}

}  // namespace

Task<Result<SnapshotCreation>> create_snapshot(SimulatedNode& node, std::string name) {
  return call_service(node, &SnapshotService::create_snapshot, std::move(name), false,
                      std::optional<Timestamp>());
}

Task<Result<>> destroy_snapshot(SimulatedNode& node, std::string name) {
  return call_service(node, &SnapshotService::destroy_snapshot, std::move(name));
}

Task<Result<>> wait_for_snapshot_cleanup(SimulatedNode& node) {
  return call_service(node, &SnapshotService::wait_for_cleanup);
}

Task<Result<>> set_snapshot_schedule(SimulatedNode& node, SnapshotSchedule schedule) {
  return call_service(node, &SnapshotService::set_schedule, schedule);
}

Task<Result<SnapshotTable>> read_snapshot_table(SimulatedNode& node) {
  return call_service(node, &SnapshotService::read_table);
}

Task<Result<DeadListIndex>> read_dead_lists(SimulatedNode& node) {
  return call_service(node, &SnapshotService::read_dead_lists);
}

Task<Result<std::vector<RecordNumber>>> list_changed_records(SimulatedNode& node,
                                                             Epoch old_snapshot,
                                                             Epoch new_snapshot) {
  return call_service(node, &SnapshotService::list_changed_records, old_snapshot, new_snapshot);
}

}  // namespace rollfs
