// Detects two hosts with one initiator name, which the disk cannot fence separately.
#pragma once

#include "membership/admission.h"

namespace rollfs {

// Fails with EADDRINUSE if the disk attributes the key of a live member of `view` to this host.
// Must precede the registration, which would replace that key.
Task<Result<>> check_distinct_initiator(MembershipContext& context, const View& view);

// The next two cover a host that joins at the same time, and fail in the same way.

// Follows the loss of this node's key during its join. A host with the same session identifier
// shares the registration, and has then replaced the key with its own.
Task<Result<>> check_replacement_of_key(MembershipContext& context, Timeouts timeouts);
// Follows the admission. Of two hosts with separate registrations, it refuses the later one.
Task<Result<>> check_concurrent_joins(MembershipContext& context, View view, Admission admission);

}  // namespace rollfs
