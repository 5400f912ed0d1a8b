// The vacant slots whose tables one member has yet to check.
#pragma once

#include <set>
#include <utility>
#include <vector>

#include "format/view.h"

namespace rollfs {

// Every vacant slot has one adopter in each view. A table that was found empty stays so while its
// slot is vacant, so the adopter checks it only once.
class VacantSlots {
 public:
  void apply_view(const View& view, SlotIndex own_slot);

  std::set<SlotIndex> take_due_slots() { return std::exchange(due_slots_, {}); }
  // Makes `slot` due again, unless it has got another adopter or a member.
  void repeat_check(SlotIndex slot);

 private:
  uint64_t epoch_ = 0;
  std::set<SlotIndex> assigned_slots_;
  std::set<SlotIndex> due_slots_;  // A subset of `assigned_slots_`.
};

}  // namespace rollfs
