#include "format/view.h"

#include <algorithm>

namespace rollfs {

const Member* View::find_member(NodeId id) const {
  const Member* member = find_member_in_slot(id.slot);
  return member != nullptr && member->id == id ? member : nullptr;
}

const Member* View::find_member_in_slot(SlotIndex slot) const {
  // Unless a lower slot is vacant, this saves the cache misses of the search.
  if (slot < members.size() && members[slot].id.slot == slot) {
    return &members[slot];
  }
  const auto member = std::ranges::lower_bound(members, slot, {},
                                               [](const Member& entry) { return entry.id.slot; });
  return member != members.end() && member->id.slot == slot ? &*member : nullptr;
}

const Member* View::find_member_with_key(uint64_t reservation_key) const {
  const auto member = std::ranges::find(members, reservation_key, &Member::reservation_key);
  return member != members.end() ? &*member : nullptr;
}

const PendingRecovery* View::find_recovery(NodeId id) const {
  const auto recovery = std::ranges::lower_bound(recoveries, id, {}, &PendingRecovery::id);
  return recovery != recoveries.end() && recovery->id == id ? &*recovery : nullptr;
}

std::vector<NodeId> View::get_member_ids() const {
  std::vector<NodeId> ids(members.size());
  std::ranges::transform(members, ids.begin(), &Member::id);
  return ids;
}

std::span<const BackupAssignment> View::get_backups(SlotIndex owner) const {
  const auto range = std::ranges::equal_range(backups, owner, {}, &BackupAssignment::owner);
  return {range.begin(), range.end()};
}

const EvictionRecord* View::find_eviction(std::string_view node_name) const {
  const auto record = std::ranges::find(evictions, node_name, &EvictionRecord::node_name);
  return record == evictions.end() ? nullptr : &*record;
}

bool View::has_unreachable_node() const {
  return !recoveries.empty() || std::ranges::any_of(members, &Member::is_unreachable);
}

bool View::is_unreachable(NodeId id) const {
  const Member* member = find_member(id);
  return member != nullptr ? member->is_suspect : find_recovery(id) != nullptr;
}

}  // namespace rollfs
