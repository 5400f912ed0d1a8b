#include "fs/space/vacant_slots.h"

#include <algorithm>

#include "base/hash.h"
#include "rpc/protocol_version.h"

namespace rollfs {
namespace {

bool is_adopter(const View& view, SlotIndex adopter, SlotIndex slot) {
  if (!has_feature(view.active_version, kStableAdopterFeature)) {
    return view.members[slot % view.members.size()].id.slot == adopter;
  }
  // Rendezvous hashing: a join or a departure moves only the slots of that member.
  const auto get_score = [slot](SlotIndex member) {
    return mix_bits((uint64_t{member} << 16U) | slot);
  };
  const uint64_t score = get_score(adopter);
  return std::ranges::none_of(
      view.members, [&](const Member& member) { return get_score(member.id.slot) > score; });
}

}  // namespace

void VacantSlots::apply_view(const View& view, SlotIndex own_slot) {
  std::vector<bool> is_occupied(view.used_slot_count);
  for (const Member& member : view.members) {
    is_occupied[member.id.slot] = true;
  }
  for (const PendingRecovery& recovery : view.recoveries) {
    is_occupied[recovery.id.slot] = true;
  }
  // Any slot can have had a member in a skipped view.
  const bool has_skipped_view = view.epoch > std::exchange(epoch_, view.epoch) + 1;
  const std::set<SlotIndex> previous_slots = std::exchange(assigned_slots_, {});
  const std::set<SlotIndex> previous_due_slots = take_due_slots();
  for (SlotIndex slot = 0; slot < view.used_slot_count; ++slot) {
    if (is_occupied[slot] || !is_adopter(view, own_slot, slot)) {
      continue;
    }
    assigned_slots_.insert(slot);
    if (has_skipped_view || !previous_slots.contains(slot) || previous_due_slots.contains(slot)) {
      due_slots_.insert(slot);
    }
  }
}

void VacantSlots::repeat_check(SlotIndex slot) {
  if (assigned_slots_.contains(slot)) {
    due_slots_.insert(slot);
  }
}

}  // namespace rollfs
