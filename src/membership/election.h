// How a member watches the coordinator and succeeds it.
#pragma once

#include "membership/local_member.h"

namespace rollfs {

// Reads one sector per heartbeat interval: the coordinator's, which also announces missed views.
// Contends for the reservation when the view names this member or the coordinator has failed.
// Returns once this member holds the reservation and has installed the newest view, which may have
// ended its membership.
Task<Result<>> wait_for_election(MembershipContext& context, LocalMember& member);

}  // namespace rollfs
