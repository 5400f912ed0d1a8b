// Derives from a log where the writes of its owner can still land.
#pragma once

#include "format/quarantine.h"
#include "wal/log_reader.h"

namespace rollfs {

// Returns the log itself, its headers, what the entries of `plan` name, and the blocks in its slot
// table. That also covers an earlier replayer.
Task<Result<std::vector<DiskRange>>> list_late_write_targets(LogLocation log,
                                                             const ReplayPlan& plan);

}  // namespace rollfs
