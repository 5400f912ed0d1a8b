#include "membership/view_transition.h"

#include <algorithm>
#include <map>

#include "base/check.h"
#include "base/probe.h"
#include "format/view_codec.h"
#include "membership/quarantine/transition.h"
#include "membership/registration_expiry.h"
#include "rpc/protocol_version.h"

namespace rollfs {
namespace {

constexpr size_t kMaxAdmissionSize = 4 * kKiB;  // A member and its registration.
// Lets several hundred registered nodes rejoin or upgrade when no new name fits.
constexpr size_t kRegistrationMargin = 64 * kKiB;

// Includes only the first of the slots that were never used.
std::vector<SlotIndex> list_free_slots(const View& view, SlotIndex slot_count) {
  std::vector<bool> is_used(std::min<size_t>(view.used_slot_count + 1, slot_count));
  for (const Member& member : view.members) {
    is_used[member.id.slot] = true;
  }
  for (const PendingRecovery& recovery : view.recoveries) {
    is_used[recovery.id.slot] = true;
  }
  std::vector<SlotIndex> slots;
  for (size_t slot = 0; slot < is_used.size(); ++slot) {
    if (!is_used[slot]) {
      slots.push_back(slot);
    }
  }
  return slots;
}

void register_node(View& view, const Member& member) {
  if (member.node_name == kUnregisteredNodeName) {
    return;
  }
  auto node =
      std::ranges::lower_bound(view.registered_nodes, member.node_name, {}, &RegisteredNode::name);
  if (node == view.registered_nodes.end() || node->name != member.node_name) {
    node = view.registered_nodes.insert(node, {.name = member.node_name});
  }
  node->supported_versions = member.supported_versions;
  erase_departure(view, member.node_name);
}

bool is_registered(const View& view, const std::string& node_name) {
  return std::ranges::binary_search(view.registered_nodes, node_name, {}, &RegisteredNode::name);
}

// Only a new name must leave a margin, so that a registered node can always start the cluster and
// forget the others. The size is in whole blocks, of which the first has room for one member.
Result<> check_record_capacity(const View& view, const std::string& node_name) {
  const bool is_known = is_registered(view, node_name);
  if (is_known && view.members.empty()) {
    return {};
  }
  const size_t required_size = is_known ? kMaxAdmissionSize : kRegistrationMargin;
  if (get_max_view_record_size(view) + required_size > kViewCopySize) {
    return make_error(ENOSPC,
                      "the view record is full with {} members and {} registered nodes; run "
                      "`rollfs node forget` on a registered node, such as '{}'",
                      view.members.size(), view.registered_nodes.size(),
                      view.registered_nodes.front().name);
  }
  return {};
}

}  // namespace

View begin_next_view(const View& view, uint64_t writer_key) {
  View next = view;
  ++next.epoch;
  next.writer_key = writer_key;
  return next;
}

Result<NodeId> admit_member(View& next, Member candidate, const Superblock& superblock) {
  TRY(check_version_support(next.active_version, candidate.supported_versions));
  const SlotIndex slot_count = superblock.slot_count;
  const std::vector<SlotIndex> free_slots = list_free_slots(next, slot_count);
  if (free_slots.empty()) {
    return make_error(next.recoveries.empty() ? EUSERS : EBUSY,
                      "no slot is free: of {}, {} have members and {} await recovery", slot_count,
                      next.members.size(), next.recoveries.size());
  }
  const std::optional<SlotIndex> slot = choose_slot(next, superblock, free_slots);
  if (!slot) {
    return make_error(EBUSY, "the table of slot {} is in use as spare space", free_slots.front());
  }
  // An exhaustion would stall every member at the next failure. This delays only the candidate.
  if (!next.members.empty() && !has_spare_reserve(next, superblock)) {
    return make_error(EBUSY,
                      "recent failures have left only the spare space that the members need; wait "
                      "for up to an hour, or see `rollfs node end-quarantine --help`");
  }
  if (!is_registered(next, candidate.node_name)) {
    expire_registrations(next);
  }
  TRY(check_record_capacity(next, candidate.node_name));
  const NodeId id{.slot = *slot, .incarnation = next.epoch};
  candidate.id = id;
  candidate.is_suspect = false;
  candidate.lag_cause = LagCause::kNone;
  candidate.failure_domain = get_listed_failure_domain(next, candidate.failure_domain);
  register_node(next, candidate);
  next.members.insert(std::ranges::lower_bound(next.members, id, {}, &Member::id),
                      std::move(candidate));
  next.used_slot_count = std::max<SlotIndex>(next.used_slot_count, *slot + 1);
  return id;
}

Result<> declare_software(View& next, const SoftwareDeclaration& declaration) {
  const auto member = std::ranges::find(next.members, declaration.id, &Member::id);
  if (member == next.members.end()) {
    return make_error(EPERM, "node {} (incarnation {}) is not a member", declaration.id.slot,
                      declaration.id.incarnation);
  }
  if (!contains_version(declaration.supported_versions, next.active_version)) {
    return make_error(EPERM, "node '{}' declares protocol {}, but {} is active", member->node_name,
                      format_versions(declaration.supported_versions),
                      format_version(next.active_version));
  }
  TRY(check_record_capacity(next, member->node_name));
  member->software_version = declaration.software_version;
  member->supported_versions = declaration.supported_versions;
  member->failure_domain = get_listed_failure_domain(next, declaration.failure_domain);
  register_node(next, *member);
  return {};
}

Result<> forget_node(View& next, const std::string& node_name) {
  const auto node = std::ranges::find(next.registered_nodes, node_name, &RegisteredNode::name);
  if (node == next.registered_nodes.end()) {
    return {};
  }
  const auto member = std::ranges::find(next.members, node_name, &Member::node_name);
  if (member == next.members.end()) {
    erase_registration(next, node_name);
  } else if (member->supported_versions != node->supported_versions) {
    register_node(next, *member);
  } else {
    return make_error(EPERM, "node '{}' is a member; unmount it first", node_name);
  }
  return {};
}

void remove_member(View& next, NodeId id) {
  if (const Member* member = next.find_member(id)) {
    erase_eviction(next, member->node_name);
    record_departure(next, member->node_name);
  }
  std::erase_if(next.members, [&](const Member& member) { return member.id == id; });
  if (next.coordinator == id) {
    next.coordinator = {};
  }
}

void evict_member(View& next, NodeId id) {
  const Member* member = next.find_member(id);
  CHECK(member != nullptr);
  next.recoveries.insert(std::ranges::lower_bound(next.recoveries, id, {}, &PendingRecovery::id),
                         {.id = id, .reservation_key = member->reservation_key});
  remove_member(next, id);
}

void record_eviction(View& next, const std::string& node_name, EvictionCause cause) {
  std::vector<EvictionRecord>& records = next.evictions;
  erase_eviction(next, node_name);
  if (records.size() == kMaxEvictionRecordCount) {
    records.erase(std::ranges::min_element(records, {}, &EvictionRecord::epoch));
  }
  records.insert(std::ranges::lower_bound(records, node_name, {}, &EvictionRecord::node_name),
                 {node_name, next.epoch, cause});
}

std::string get_listed_failure_domain(const View& view, const std::string& failure_domain) {
  return has_feature(view.active_version, kFailureDomainFeature) ? failure_domain : "";
}

void set_active_version(View& next, ProtocolVersion version) {
  next.active_version = version;
  if (!has_feature(version, kRegistrationExpiryFeature)) {
    next.departures.clear();
  }
  for (Member& member : next.members) {
    member.failure_domain = get_listed_failure_domain(next, member.failure_domain);
  }
}

void record_clean_shutdown(View& next) {
  for (const Member& member : next.members) {
    record_departure(next, member.node_name);
  }
  next.members.clear();
  next.recoveries.clear();
  next.backups.clear();
  next.shards = {};
  next.coordinator = {};
}

void assign_replayers(View& next, const std::set<NodeId>& expired,
                      const std::vector<NodeId>& candidates) {
  // A replayer is assigned only after expiry, and a node in neither list is fenced.
  const auto has_expired = [&](NodeId id) {
    const PendingRecovery* recovery = next.find_recovery(id);
    return next.find_member(id) == nullptr &&
           (recovery == nullptr || recovery->replayer != NodeId{} || expired.contains(id));
  };
  std::map<NodeId, size_t> replay_counts;
  for (const PendingRecovery& recovery : next.recoveries) {
    ++replay_counts[recovery.replayer];
  }
  for (PendingRecovery& recovery : next.recoveries) {
    if (candidates.empty() || !has_expired(recovery.id) || !has_expired(recovery.replayer)) {
      continue;
    }
    if (recovery.replayer != NodeId{}) {
      // The first candidate is the coordinator, whose failure delays every recovery anyway.
      count_probe("membership.replayer_replaced");
      recovery.replayer = candidates.front();
    } else {
      recovery.replayer =
          *std::ranges::min_element(candidates, {}, [&](NodeId id) { return replay_counts[id]; });
    }
    ++replay_counts[recovery.replayer];
  }
}

}  // namespace rollfs
