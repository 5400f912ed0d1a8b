// The joining node's side of a join.
#pragma once

#include "membership/membership_context.h"

namespace rollfs {

struct Admission {
  NodeId id;  // The view with the epoch `id.incarnation` is committed.
  Timeouts timeouts;
  uint64_t checked_epoch = 0;  // Of the view that check_distinct_initiator() has examined.
};

// Checks the version, registers the key, and is admitted by the coordinator or by a cold start.
// Writes to the disk only as the reservation holder. After a failure, the key is not registered
// unless it holds the reservation. Gives up at the first failure after `join_timeout`.
Task<Result<Admission>> obtain_admission(MembershipContext& context);

// Returns the EXDEV error of a join on a copy of the disk. `evidence` says why it is one.
Failure make_copy_error(std::string_view evidence);

}  // namespace rollfs
