// Decides whether the blocks that were written concurrently with an entry have reached the disk.
#pragma once

#include "wal/log_ring.h"

namespace rollfs {

// Returns false if `entry` is torn. If only one sector of its blocks differs, whether torn or
// damaged, rebuilds that from the parity, appends its write to `rebuilt_sectors` and returns true.
// Medium errors do not make it torn. The blocks must not have been reused.
Task<Result<bool>> verify_entry_blocks(LogLocation log, const LogEntry& entry,
                                       std::vector<DiskWrite>& rebuilt_sectors);

}  // namespace rollfs
