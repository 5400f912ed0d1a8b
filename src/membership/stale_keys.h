// Fencing of the keys that earlier incarnations have left on the paths of a host.
//
// SCSI registers each path separately. A path that is down during a join keeps an earlier key of
// its host, and accepts writes under that key once it is up. No command tells which host a key
// belongs to, so a node is fenced only when every key is gone that could be such a key.
#pragma once

#include "membership/local_member.h"

namespace rollfs {

// Preempts `victims`, and every key that belongs to none of `members`. A node that is waiting for
// its admission then registers another key.
Task<Result<>> preempt_unlisted_keys(MembershipContext& context, std::vector<Member> members,
                                     std::vector<PendingRecovery> victims = {});

// Returns the members, other than `own_id`, that can be a dead process on the host of a node that
// was admitted in the view `epoch`: no heartbeat that has been read shows that they have run since.
std::vector<NodeId> list_possible_predecessors(const View& view, const HeartbeatMonitor& monitor,
                                               NodeId own_id, uint64_t epoch);

// For a member that has just taken the reservation. Returns once no earlier holder can write a
// view.
Task<Result<>> fence_deposed_holders(MembershipContext& context, LocalMember& member);

}  // namespace rollfs
