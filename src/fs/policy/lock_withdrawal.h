// The acquisition of a lock that all nodes use in a weaker mode, while one of them may be lost.
#pragma once

#include "fs/volume.h"

namespace rollfs {

// A lost node keeps its mode until its recovery, and all other users would queue behind a request
// that waits for it. So the request is withdrawn for most of the time while a node is unreachable.
Task<Result<LockGuard>> acquire_with_withdrawals(const Volume& volume, LockName name,
                                                 LockMode mode);

}  // namespace rollfs
