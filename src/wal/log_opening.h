// The start of a new log in a slot.
#pragma once

#include "runtime/random.h"
#include "wal/log_ring.h"

namespace rollfs {

// Fails with kErrorCorrupt unless the log is closed, or has lost its header and needs no replay.
Task<Result<LogHeader>> read_closed_log_header(LogLocation log);

// Replaces the log that has the header `previous` and needs no replay by an open, empty one in the
// format of the volume. Returns its header.
Task<Result<LogHeader>> start_new_log(LogLocation log, LogHeader previous, uint64_t first_sequence,
                                      Random& random);

}  // namespace rollfs
