// Determines, without writing, what the replay of a log must write.
#pragma once

#include <vector>

#include "format/slot.h"
#include "wal/log_headers.h"

namespace rollfs {

struct LoggedBlocks {
  BlockNumber first_block = 0;
  uint64_t block_count = 0;
};

struct ReplayPlan {
  LogHeader header;  // As stored. Its `replays` already end with this one.
  // These two precede `updates`, so that a repeated replay applies the same entries.
  std::vector<DiskWrite> ring_restorations;
  std::vector<DiskWrite> block_restorations;  // Each is one new block, or one of its sectors.
  // Sorted by offset: the last committed content of each sector that is newer than its home. Where
  // the logs of several slots update one sector, the highest version is current.
  std::vector<SectorUpdate> updates;

  // What the entries from the tail name, and their node may thus have been writing.
  std::vector<uint64_t> logged_offsets;
  std::vector<LoggedBlocks> logged_blocks;  // Except those whose write it saw complete.
};

// Fails with kErrorCorrupt if the header or a committed entry has no intact copy.
Task<Result<ReplayPlan>> plan_replay(LogLocation log, LogScan scan = LogScan::kWholeRing);

// As plan_replay(), for a repair. It skips damaged entries, and works without a header.
Task<Result<ReplayPlan>> plan_salvage(LogLocation log);

// Returns the newest copy that the log has of the header of its slot, or fails with kErrorCorrupt.
// The log may be in use.
Task<Result<SlotHeader>> read_slot_header_copy(LogLocation log);

}  // namespace rollfs
