// Runs the history workloads on the mounts of this machine and records their calls.
#pragma once

#include <atomic>
#include <functional>

#include "tools/history/history_event.h"

namespace rollfs {

struct HistoryOptions {
  std::vector<std::string> mountpoints;
  Duration duration = 60s;
  Duration step_interval = 20ms;  // The mean pause of a client between steps.
  uint64_t seed = 0;
  std::set<HistoryWorkload> skipped_workloads;
  // Unless empty, `skipped_workloads` are only suspended, while this file exists.
  std::filesystem::path skip_marker_path;
  std::filesystem::path record_path;  // Written during the run, unless empty.
  uint64_t space_tolerance = 16 * kMiB;
  uint64_t large_orphan_size = 32 * kMiB;
  // Exceeds the 10 s after which rollfs lets the kernel cache the entries of a directory.
  Duration name_change_interval = 12s;

  // A run can span processes that share `tree_name` and `node_count`. The process with node 0
  // creates the tree, waits for the others at the end, reads the final state and removes the tree.
  std::string tree_name;    // Empty for a new random name.
  uint32_t first_node = 0;  // The node number of the first mountpoint.
  uint32_t node_count = 0;  // 0 for the number of mountpoints.

  std::function<void(std::string_view)> report_progress;  // May be empty.
  const std::atomic<bool>* is_interrupted = nullptr;      // Ends `duration` early.

  // False if other processes have mounts in the same run.
  [[nodiscard]] bool has_all_nodes() const {
    return node_count == 0 || node_count == mountpoints.size();
  }
};

// Faults may begin after the progress message "recording". Ends the process if a mount hangs.
Result<History> record_history(const HistoryOptions& options);

}  // namespace rollfs
