// Determines, without writing, what the replay of a log must write.
#pragma once

#include <vector>

#include "disk/block_device.h"
#include "format/log_entry.h"
#include "runtime/event_loop.h"
#include "wal/log_ring.h"

namespace rollfs {

// How far beyond the last entry the reader searches for proof that a later one was committed.
enum class LogScan : uint8_t {
  kWholeRing,
  // 64 KiB from the tail, unless the entries continue. For a log that its owner has just written.
  kTailWindow,
};

struct ReplayPlan {
  std::vector<RingWrite> restored_entries;  // Those of which only the copy is intact.
  std::vector<SectorUpdate> updates;        // See read_unapplied_updates().
};

// Fails with kErrorCorrupt if a committed entry is damaged and has no intact copy.
Task<Result<ReplayPlan>> plan_replay(EventLoop& loop, BlockDevice& disk,
                                     const Superblock& superblock, SlotIndex slot, LogScan scan);

// Returns, sorted by offset, the last committed update of each sector in the log of `slot` that is
// newer than the sector at home. Where the logs of several slots update one sector, the highest
// version is current. Fails as plan_replay() does.
Task<Result<std::vector<SectorUpdate>>> read_unapplied_updates(EventLoop& loop, BlockDevice& disk,
                                                               const Superblock& superblock,
                                                               SlotIndex slot);

// As read_unapplied_updates(), for a repair. It skips damaged entries, and works without a valid
// log header.
Task<Result<std::vector<SectorUpdate>>> salvage_unapplied_updates(EventLoop& loop,
                                                                  BlockDevice& disk,
                                                                  const Superblock& superblock,
                                                                  SlotIndex slot);

}  // namespace rollfs
