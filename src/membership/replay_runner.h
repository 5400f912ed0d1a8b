// Runs the replays that views assign to this member.
#pragma once

#include "membership/local_member.h"

namespace rollfs {

// Replays each assigned log once, in parallel, and reports to the coordinator until the view drops
// the recovery. Runs until it is cancelled.
Task<> run_assigned_replays(MembershipContext& context, LocalMember& member);

// Fails with EBUSY if `view` assigns a replay to `id`. A successor would repeat that replay, even
// if its predecessor has reported it and the slot has a new member.
Result<> check_no_assigned_replay(const View& view, NodeId id);

}  // namespace rollfs
