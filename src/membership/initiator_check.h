// Detects two hosts with one initiator name, which the disk cannot fence separately.
#pragma once

#include "membership/membership_context.h"

namespace rollfs {

// Fails with EADDRINUSE if the disk attributes the key of a live member of `view` to this host.
// Must precede the registration, which would replace that key.
Task<Result<>> check_distinct_initiator(MembershipContext& context, const View& view);

}  // namespace rollfs
