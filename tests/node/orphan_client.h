// A client that fills the log and the slot table of its node.
#pragma once

#include "node/workload.h"

namespace rollfs {

// For each request of the workload, creates and unlinks `workload.orphan_batch_size` files without
// a pause, keeps them open, and then closes them all. Its calls are not in the history; the checks
// of the orphans and fsck cover them.
Task<> create_orphan_batches(Workload& workload, SimulatedNode& node, const bool& should_stop);

}  // namespace rollfs
