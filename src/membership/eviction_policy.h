// The rules that decide who is evicted. Pure functions: timing affects liveness, never safety.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string_view>
#include <vector>

#include "format/view.h"

namespace rollfs {

// True for the verdicts of LagDetector.
bool is_caused_by_lag(EvictionCause cause);
// Returns why the suspect `member` has no duties.
std::string_view format_demotion_cause(const Member& member);
std::string_view format_eviction_cause(EvictionCause cause);
// Returns the name of `cause`, followed by what was observed.
std::string explain_eviction_cause(EvictionCause cause, const Timeouts& timeouts);

// What one node observes of a member.
struct MemberHealth {
  Duration disk_silence{};
  Duration network_silence{};
  bool refuses_connections = false;
  bool has_heartbeat = true;  // False between its admission and its first heartbeat.
  Duration heartbeat_age{};   // Unlike `disk_silence`, it includes pauses of the disk.
};

// True if the member has missed at least one heartbeat.
bool has_missed_heartbeat(const MemberHealth& health, const Timeouts& timeouts);

// Decides on a member whose heartbeats have stopped. select_link_victims() covers the others.
std::optional<EvictionCause> find_eviction_cause(const MemberHealth& health,
                                                 const Timeouts& timeouts);

// Round trips between two members fail. A link may be listed once from each end.
struct FailedLink {
  NodeId first;
  NodeId second;
  Duration duration{};
  // The results of FailureHistory.
  Duration earlier_duration{};
  bool is_overdue = false;
};

// The members with a failed link, each with the other ends of those links.
using FailureGraph = std::map<NodeId, std::set<NodeId>>;

// Adds the link to both of its ends, unless they are the same member.
void add_failed_link(FailureGraph& graph, NodeId first, NodeId second);

// A shorter failure may be a delay under load.
inline Duration get_noise_threshold(const Timeouts& timeouts) { return timeouts.silence / 2; }

// A member tests all its links once one has failed for this time.
inline Duration get_link_test_delay(const Timeouts& timeouts) { return timeouts.lease; }
// By then the results of those tests have passed the noise threshold, and are in the heartbeats.
inline Duration get_link_timeout(const Timeouts& timeouts) {
  return get_link_test_delay(timeouts) + get_noise_threshold(timeouts) +
         (3 * timeouts.heartbeat_interval);
}

// Replaces it for a congested link. With the recovery, it fits in the 30 s for which a call may
// stall.
inline Duration get_congested_link_timeout(const Timeouts& timeouts) {
  return timeouts.partial_failure + timeouts.silence;
}

// Returns nothing until a link is overdue or has failed for get_link_timeout(). Then
// returns a small set of members, possibly with the coordinator, without which no link has reached
// the noise threshold. A tie keeps the member with fewer `recent_failures`, since links recover
// one by one and the last one does not show which end was faulty. Then it keeps the coordinator's
// side, then the older member.
std::vector<NodeId> select_link_victims(const std::vector<FailedLink>& links,
                                        const FailureGraph& recent_failures, NodeId coordinator,
                                        size_t member_count, const Timeouts& timeouts);

}  // namespace rollfs
