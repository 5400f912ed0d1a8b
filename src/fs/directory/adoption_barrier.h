// The recovery of a node frees the locks of its pending names before another node has adopted them.
// Meanwhile a lock does not prove that a name is absent.
#pragma once

#include <set>

#include "fs/volume.h"

namespace rollfs {

class AdoptionBarrier {
 public:
  // As SlotHeader::pending_name_incarnation: damage hides the names until a repair.
  static constexpr uint64_t kUnreadableNames = UINT64_MAX - 1;

  explicit AdoptionBarrier(const Volume& volume) : volume_(volume) {}

  // `previous_view` is null for the first view.
  void handle_view_change(const View* previous_view);
  // True if each pending name that concerns the locks which this node holds has a node that locks
  // it.
  [[nodiscard]] bool is_open() const {
    return unchecked_slots_.empty() && !volume_.locks.awaits_view();
  }
  // The caller holds no lock. Fails with kErrorCorrupt if only a repair can open the barrier.
  Task<Result<>> wait_until_open();

 private:
  // Removes from `slots` those in [begin, end) that have no abandoned names in `view`.
  Task<Result<>> check_slots(const View& view, SlotIndex begin, SlotIndex end,
                             std::set<SlotIndex>& slots) const;

  const Volume& volume_;
  std::set<SlotIndex> unchecked_slots_;
  Mutex check_mutex_;
};

}  // namespace rollfs
