// A member's cluster requests to the coordinator.
#pragma once

#include "membership/version_changer.h"

namespace rollfs {

// Implements Membership::submit_request().
Task<Result<>> send_cluster_request(MembershipContext& context, LocalMember& member,
                                    const VersionChanger& changer, ClusterRequest request);

// Makes the view list the versions and the failure domain of `context.options`, which differ from
// it after a live handover or a finalize. Never returns.
Task<> declare_own_software(MembershipContext& context, LocalMember& member);

}  // namespace rollfs
