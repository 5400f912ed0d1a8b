// Creates, reads and destroys snapshots during a cluster simulation.
#pragma once

#include "node/workload.h"

namespace rollfs {

// Records the content of each snapshot as reads at its instant, so that check_history() and
// check_log() compare it with the models. Each later read must equal the first.
Task<> run_snapshot_client(Workload& workload, SimulatedNode& node, const bool& should_stop);

// Destroys the remaining snapshots in random order, and reads the others before each step. Fails if
// any space is retained afterward.
Task<Result<>> verify_and_destroy_snapshots(Workload& workload, SimulatedNode& node);

}  // namespace rollfs
