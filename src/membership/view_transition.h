// Pure steps that derive the next view from a committed one. assign_shards() completes it.
#pragma once

#include <set>

#include "base/result.h"
#include "format/superblock.h"
#include "format/view.h"
#include "membership/cluster_request.h"

namespace rollfs {

// A member with this name leaves no registration, which could block a later version.
inline constexpr std::string_view kUnregisteredNodeName = "(upgrade convert)";

// Returns a copy of `view` with the next epoch, to be written by `writer_key`.
View begin_next_view(const View& view, uint64_t writer_key);

// Adds `candidate` in the lowest free slot and registers its node. Changes nothing and fails with
// EPROTONOSUPPORT, EBUSY (a slot will be free after recovery), EUSERS (every slot has a member) or
// ENOSPC (the view record is full).
Result<NodeId> admit_member(View& next, Member candidate, const Superblock& superblock);

// Replaces the versions of a member and of its registration. Fails with EPERM if it is no member or
// would lack the active version, and with ENOSPC if the view record is full.
Result<> declare_software(View& next, const SoftwareDeclaration& declaration);

// Removes the registration of `node_name`, if any. If a member has that name, replaces a
// registration that another node left behind with the member's, and otherwise fails with EPERM.
Result<> forget_node(View& next, const std::string& node_name);

// Frees the slot of a member that is fenced, has an empty log and holds no lock.
void remove_member(View& next, NodeId id);

// Moves a member to the recoveries, without a replayer.
void evict_member(View& next, NodeId id);

// Notes the eviction of `node_name` by this view, as far as its protocol allows.
void record_eviction(View& next, const std::string& node_name, EvictionCause cause);

// Returns `failure_domain`, or an empty string if the protocol of `view` cannot list it.
std::string get_listed_failure_domain(const View& view, const std::string& failure_domain);

// Also removes what `version` cannot encode.
void set_active_version(View& next, ProtocolVersion version);

// Removes all members and recoveries, whose logs must be empty. Needs no assign_shards().
void record_clean_shutdown(View& next);

// Gives the least loaded of `candidates` to each recovery that can start, and the first one to each
// whose replayer has failed.
// `expired` has the evicted members that are known to be fenced, with an expired lease.
void assign_replayers(View& next, const std::set<NodeId>& expired,
                      const std::vector<NodeId>& candidates);

}  // namespace rollfs
