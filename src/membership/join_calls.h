// The calls that a node makes to members before its admission.
#pragma once

#include "membership/membership_context.h"

namespace rollfs {

// Fails unless the members of `view` that a new member needs answer this node. Otherwise a node
// that was evicted for a failed link would stall the cluster again with each rejoin.
Task<Result<>> check_member_links(MembershipContext& context, const View& view);

// As Messenger::call(), but extends `timeout` by the time that the disk takes for the commands of
// a join, since the coordinator may admit a node that has stopped waiting.
Task<Result<Bytes>> call_with_disk_timeout(MembershipContext& context, Address address,
                                           Bytes request, Duration timeout);

}  // namespace rollfs
