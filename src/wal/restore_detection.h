// Notices that the disk has been restored to an earlier state under a mounted node.
#pragma once

#include "wal/log_ring.h"

namespace rollfs {

inline constexpr int kErrorRestored = ENOTRECOVERABLE;

// `written` is the last header that this node has written to its open log. Fails with
// kErrorRestored if the disk has an older header and lacks both copies of the last entry before the
// tail. Damage, lost writes and late writes would have to affect all three sectors. Format 1 needs
// `entry_position`, the start of that entry, unless the ring may have overwritten it.
Task<Result<>> check_not_restored(LogLocation log, LogHeader written,
                                  std::optional<uint64_t> entry_position);

}  // namespace rollfs
