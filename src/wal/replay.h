// Recovery of the log of a fenced member.
#pragma once

#include "disk/block_device.h"
#include "format/superblock.h"
#include "runtime/environment.h"
#include "wal/log_reader.h"

namespace rollfs {

// Writes home whatever the log of `slot` committed, then empties the log. Takes no lock. The former
// owner and any earlier replayer must be fenced. Idempotent, also after an interruption.
Task<Result<>> replay_log(Environment environment, BlockDevice& disk, const Superblock& superblock,
                          SlotIndex slot, LogScan scan = LogScan::kWholeRing);

}  // namespace rollfs
