// The start of a cluster on a volume that no node uses.
#pragma once

#include "membership/membership_context.h"

namespace rollfs {

// For a non-member that has just taken the reservation. Fences every former member, replays their
// logs in parallel, and commits a view with `candidate` as the only member. Replay precedes
// admission because every slot may be awaiting recovery. Retries I/O errors until `deadline`.
// Its first view raises a retired protocol version.
Task<Result<NodeId>> run_cold_start(MembershipContext& context, Member candidate,
                                    TimePoint deadline);

}  // namespace rollfs
