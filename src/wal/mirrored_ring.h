// Reads the ring of a log of format 2.
#pragma once

#include "format/quarantine.h"
#include "wal/log_ring.h"

namespace rollfs {

// The tail in `header` may be outdated. Fails with kErrorCorrupt if an entry may have been
// committed and has a sector without an intact copy.
Task<Result<RingContents>> read_mirrored_ring(LogLocation log, LogHeader header, LogScan scan);

// Returns the intact entries from the tail of the log `log_id`, or of the latest one. Returns
// nothing if the ring has format 1.
Task<Result<std::optional<std::vector<LogEntry>>>> salvage_mirrored_ring(
    LogLocation log, std::optional<uint64_t> log_id);

// Returns the parts of the second copy to which the log `log_id` may have been writing when it
// ended. Returns none if the ring has a later log.
Task<Result<std::vector<DiskRange>>> find_last_write_window(LogLocation log, uint64_t log_id);

}  // namespace rollfs
