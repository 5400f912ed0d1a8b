// A seeded random schedule of faults for a running local cluster.
#pragma once

#include <ostream>

#include "tools/cluster/cluster_directory.h"

namespace rollfs {

struct ChaosOptions {
  Duration duration{};  // No fault starts after it.
  uint64_t seed = 1;
  Duration max_fault_duration = 25s;
  std::vector<std::string> fault_names;  // Empty for all kinds.
  NodeIndexes targets;                   // The nodes that faults may select. Empty for all.
};

std::vector<std::string> get_chaos_fault_names();

// Repeatedly injects one fault or two overlapping faults, heals the cluster, restarts the nodes
// that it stopped, and waits until every node serves. Writes one JSON line per event to `output`.
// Fails if a node exits by itself or does not recover. SIGINT and SIGTERM end the run early, with
// the cluster healed.
Result<> run_chaos(const std::filesystem::path& path, const ChaosOptions& options,
                   std::ostream& output);

}  // namespace rollfs
