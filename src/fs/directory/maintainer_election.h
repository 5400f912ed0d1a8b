// Elects the node that reorganizes a shared directory.
#pragma once

#include "fs/volume.h"

namespace rollfs {

// All writers of a directory notice the need for maintenance at about the same time, and each EX
// grant of the index lock stalls them all. So all but one fail here with EAGAIN.
inline Task<Result<LockGuard>> elect_maintainer(const Volume& volume, InodeId id) {
  LockGuard guard = CO_TRY(co_await volume.lock(LockType::kDirectoryMaintenance, id.number,
                                                LockMode::kExclusive, LockQueueing::kTry));
  volume.locks.release_when_idle(make_lock_name(LockType::kDirectoryMaintenance, id.number));
  co_return guard;
}

}  // namespace rollfs
