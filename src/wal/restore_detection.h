// Notices that the disk has been restored to an earlier state under a mounted node.
#pragma once

#include "wal/log_ring.h"

namespace rollfs {

inline constexpr int kErrorRestored = ENOTRECOVERABLE;

// `written` is the last header that this node has written to its open log of format 2. Fails with
// kErrorRestored if the disk has an older header and lacks both copies of the last sector before
// the tail. Damage, lost writes and late writes would have to affect all three sectors.
Task<Result<>> check_not_restored(LogLocation log, LogHeader written);

}  // namespace rollfs
