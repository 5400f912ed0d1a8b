// Gives the unreachable inodes names in /lost+found.
#pragma once

#include "fsck/repair_allocator.h"

namespace rollfs {

// Adds the entries, and the directory if necessary, to `context.rewrites`. Writes nothing. Fails
// with ENOSPC if there is no record for the directory.
Task<Result<>> plan_lost_and_found(RepairContext& context, RepairAllocator& allocator);

}  // namespace rollfs
