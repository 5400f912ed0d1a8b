// The coordinator's observation of all members.
#pragma once

#include <map>
#include <set>

#include "membership/local_member.h"
#include "membership/stall_detector.h"

namespace rollfs {

struct ClusterHealth {
  std::set<NodeId> leaving;                   // Other than this member.
  std::map<NodeId, EvictionCause> evictions;  // May include this member.
  // The remaining members, other than this one, whose heartbeats are current. Sorted by slot.
  std::vector<NodeId> reachable;
  std::vector<NodeId> unreachable;
  StallDetector::Reports stalls;
  bool has_failure = false;  // Of a link or a heartbeat, or a severe lag.
};

// The sequence of the first heartbeat of each member that this coordinator has read.
using FirstSequences = std::map<NodeId, uint64_t>;

// Probes every link, reads every heartbeat and applies the eviction policy.
Task<Result<ClusterHealth>> assess_cluster(MembershipContext& context, LocalMember& member,
                                           FirstSequences& first_sequences);

}  // namespace rollfs
