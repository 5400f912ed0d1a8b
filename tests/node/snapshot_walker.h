// Reads everything that a workload has put into a snapshot.
#pragma once

#include "node/workload.h"

namespace rollfs {

struct SnapshotContent {
  std::vector<Operation> reads;          // Of every possible name and of every byte, without times.
  std::vector<std::string> description;  // Those, and all attributes.
};

// Fails with EILSEQ if a listing, a link count or a file type contradicts the lookups.
Task<Result<SnapshotContent>> walk_snapshot(const Workload& workload, SimulatedMount& mount,
                                            std::string name);
Task<Result<std::vector<std::string>>> list_snapshot_names(SimulatedMount& mount);

}  // namespace rollfs
