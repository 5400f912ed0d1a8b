// The first pass of a repair.
#pragma once

#include "fsck/exclusive_access.h"
#include "fsck/repair_context.h"

namespace rollfs {

// Writes home what is intact of every log that is open or has a damaged header, and closes it.
// First quarantines what the owner of the log can still write. Returns true if one was damaged.
Task<Result<bool>> salvage_logs(RepairContext& context, ExclusiveAccess& access);

}  // namespace rollfs
