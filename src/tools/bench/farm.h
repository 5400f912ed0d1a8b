// The render farm workload. docs/development/bench.md describes its parts and its report.
#pragma once

#include "tools/bench/node_sampler.h"
#include "tools/bench/open_loop.h"
#include "tools/bench/process_group.h"
#include "tools/bench/scratch_form.h"

namespace rollfs {

struct FarmOptions {
  std::vector<std::string> mountpoints;
  double rate = 5000;  // Scratch files per second; the first rate of a capacity search.
  Duration duration = 300s;
  double scale = 1;  // In [0, 1]. Shrinks every part but the scratch files; 0 omits those parts.
  // The rates of background calls and frames are those of 64 nodes, times the mounts over 64.
  bool scales_with_nodes = false;
  ScratchForm scratch_form = ScratchForm::kUnlinkFirst;
  uint64_t seed = 0;
  bool syncs_scratch_files = false;
  bool finds_capacity = false;
  Duration warm_up_duration{};  // Of a first trial at `rate`, unless it is 0.
  Duration short_trial_duration = 15s;
  // When the window of the counters starts in each trial, in whole seconds. Default: at its half.
  std::optional<Duration> counter_start;
  Duration drain_timeout = 5s;
  bool keeps_files = false;
  bool tolerates_node_failures = false;
  ProcessGroup group;  // Each process runs an equal share of the load on its own mounts.
  NodeCounterReader read_node_counters;                   // May be empty.
  std::function<void(std::string_view)> report_progress;  // May be empty. Must be thread-safe.
  const std::atomic<bool>* is_interrupted = nullptr;
  // Ends each trial at its next full second. Unlike an interruption, this is no failure.
  const std::atomic<bool>* is_end_requested = nullptr;
};

// The work of the daemons in the last part of a trial.
struct CounterWindow {
  Duration start_time{};  // Both count from the start of the trial.
  Duration end_time{};
  CounterRates counter_rates;
  std::array<double, kFarmPartNames.size()> completion_rates{};  // Indexed by FarmPart.
};

// One measurement at a constant rate.
struct FarmTrial {
  double rate = 0;
  Duration duration{};
  OpenLoopMeasurement measurement;
  std::optional<NodeMeasurement> nodes;  // Absent on other filesystems.
  std::optional<CounterWindow> window;   // Also absent if the trial ended before it.

  // Absent on other filesystems and for very short trials.
  [[nodiscard]] std::optional<bool> has_flat_backlog() const;
  // Describes each criterion of the scratch capacity that the trial missed.
  [[nodiscard]] std::vector<std::string> get_missed_criteria() const;
};

struct FarmReport {
  uint64_t asset_count = 0;
  uint64_t asset_size = 0;
  Duration setup_time{};
  std::vector<FarmTrial> trials;   // The last one is the result.
  std::optional<double> capacity;  // Present after a complete search.
  std::vector<std::vector<CallErrorInterval>> errors_by_mount;
  // Wrong data (kErrorWrongData), a failed call that was not tolerated, or an interruption.
  Result<> outcome;
};

// Creates a tree, runs the workload, verifies the logs and removes the tree. Fails only if the run
// cannot start; later failures are in FarmReport::outcome. Ends the process if a mount hangs.
Result<FarmReport> run_farm(const FarmOptions& options);

}  // namespace rollfs
