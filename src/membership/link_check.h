// Keeps a node that was evicted for its lag from joining while the fault lasts.
#pragma once

#include "membership/membership_context.h"

namespace rollfs {

// Succeeds at once unless `view` records such an eviction of this node. Otherwise tests for 2 s
// what had lagged, and fails with EAGAIN if it still does.
Task<Result<>> check_coordinator_link(MembershipContext& context, const View& view,
                                      Address coordinator);

}  // namespace rollfs
