#include "node/snapshot_diff_checker.h"

#include "base/probe.h"
#include "disk/open_device.h"
#include "fsck/snapshot_diff.h"
#include "sim_cluster/snapshot_calls.h"

namespace rollfs {
namespace {

Result<SnapshotDiff> compute_diff(SimulatedCluster& cluster, const DiffQuery& query) {
  SimulatedProcess& process = cluster.get_tool_process();
  const Environment environment = process.get_environment();
  const std::unique_ptr<BlockDevice> disk = TRY(cluster.get_simulator().run_task(
      process, open_block_device(environment, cluster.get_disk().get_url(), {})));
  return cluster.get_simulator().run_task(process,
                                          compare_snapshots(environment.loop, *disk, query));
}

Result<> check_diff(SimulatedCluster& cluster, Epoch old_snapshot, Epoch new_snapshot) {
  const SnapshotDiff expected = TRY(compute_diff(cluster, {old_snapshot, new_snapshot}));
  if (!expected.damaged_paths.empty()) {
    return make_error(EILSEQ, "{} is damaged", *expected.damaged_paths.begin());
  }
  SimulatedNode& node = cluster.get_node(0);
  const auto records = node.run_task(list_changed_records(node, old_snapshot, new_snapshot));
  if (!records) {  // After these errors, the command compares all files.
    const int code = records.error().code;
    return code == ENOSPC || code == kErrorCorrupt ? Result<>() : Failure(records.error());
  }
  const SnapshotDiff actual = TRY(compute_diff(cluster, {old_snapshot, new_snapshot, *records}));
  if (actual.changes != expected.changes) {
    return make_error(EILSEQ, "the dead lists give {} changes, and all files {}",
                      actual.changes.size(), expected.changes.size());
  }
  count_probe("workload.snapshot_diff_verified");
  return {};
}

}  // namespace

Result<> check_snapshot_diffs(SimulatedCluster& cluster) {
  SnapshotTable table = TRY(cluster.get_node(0).run_task(read_snapshot_table(cluster.get_node(0))));
  std::erase_if(table.entries, std::not_fn(&SnapshotEntry::is_complete));
  for (size_t index = 1; index < table.entries.size(); ++index) {
    const SnapshotEntry& older = table.entries[index - 1];
    if (const Result<> result = check_diff(cluster, older.epoch, table.entries[index].epoch);
        !result) {
      return add_context(result.error(), "diff from " + older.name);
    }
  }
  return {};
}

}  // namespace rollfs
