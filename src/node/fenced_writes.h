// Finds where the writes of a fenced node can land, if its preemption has missed them.
#pragma once

#include "format/quarantine.h"
#include "wal/log_ring.h"

namespace rollfs {

// Returns the log itself, its headers, what its entries name, and the blocks in its slot table.
// That also covers an earlier replayer. Fails as plan_replay() does.
Task<Result<std::vector<DiskRange>>> list_late_write_targets(LogLocation log);

}  // namespace rollfs
