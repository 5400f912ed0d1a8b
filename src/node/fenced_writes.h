// Finds where the writes of a fenced node can land, if its preemption has missed them.
#pragma once

#include "format/quarantine.h"
#include "wal/log_ring.h"

namespace rollfs {

// For the log of a fenced node, before its replay. Fails as plan_replay() does.
Task<Result<std::vector<DiskRange>>> list_late_write_targets(LogLocation log);

// For the closed log of a joining node. If `quarantine` withholds it, returns the ranges that must
// be redirected so that a late write of its last owner can hit only one copy of a new entry.
Task<Result<std::vector<DiskRange>>> list_reused_log_targets(LogLocation log,
                                                             const Quarantine& quarantine);

}  // namespace rollfs
