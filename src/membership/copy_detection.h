// Keeps a node from starting a cluster on a copy of the disk that other members use.
#pragma once

#include "membership/membership_context.h"

namespace rollfs {

// The call handler of a member that does not coordinate. Like the coordinator, it fails a join with
// kErrorFenced if its disk lacks the key of the candidate. Everything else fails with EAGAIN.
Task<Result<Bytes>> answer_call_as_member(MembershipContext& context, Bytes request);

// Sends `join_request` to the addresses of the members of `view`, and returns one at which it
// fails with kErrorFenced.
Task<std::optional<Address>> find_member_of_other_disk(MembershipContext& context, const View& view,
                                                       Bytes join_request);

}  // namespace rollfs
