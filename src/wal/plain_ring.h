// Reads the ring of a log of format 1, in which only whole entries have a checksum.
#pragma once

#include "wal/log_ring.h"

namespace rollfs {

// Fails with kErrorCorrupt if a later entry proves that one without an intact copy was committed.
Task<Result<RingContents>> read_plain_ring(LogLocation log, LogHeader header, LogScan scan);

// Returns all intact entries of the log `log_id`, or of the latest one, unordered and with copies.
Task<Result<std::vector<LogEntry>>> salvage_plain_ring(LogLocation log,
                                                       std::optional<uint64_t> log_id);

}  // namespace rollfs
