// The heartbeats of all slots, for a reader that cannot rely on a view to list the members.
#pragma once

#include "disk/block_device.h"
#include "format/heartbeat.h"
#include "format/view.h"
#include "runtime/event_loop.h"

namespace rollfs {

// Returns the valid heartbeats, by slot.
Task<Result<std::vector<Heartbeat>>> read_all_heartbeats(BlockDevice& disk,
                                                         const Superblock& superblock);

// Returns once the view records and the heartbeats have been unchanged for the silence timeout, and
// fails with EBUSY if they change. It needs no superblock, since their offsets are fixed.
Task<Result<>> wait_for_silence(EventLoop& loop, BlockDevice& disk, Timeouts timeouts);

}  // namespace rollfs
