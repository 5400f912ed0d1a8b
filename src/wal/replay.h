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

// The writes of replay_log(), for a result of plan_replay() or plan_salvage().
Task<Result<>> apply_replay_plan(LogLocation log, ReplayPlan plan);

// Returns the last entry that the replay of the log `log_id` has applied, if the slot records that.
Task<Result<std::optional<uint64_t>>> read_last_replayed_sequence(LogLocation log, uint64_t log_id);

}  // namespace rollfs
