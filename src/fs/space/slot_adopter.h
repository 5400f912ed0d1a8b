// Takes over what the tables of this slot and of departed members list.
#pragma once

#include "fs/directory/pending_names.h"
#include "fs/space/orphan_reclaimer.h"
#include "fs/space/table_extender.h"

namespace rollfs {

class SlotAdopter : private LockHooks {
 public:
  SlotAdopter(Volume& volume, SlotTable& table, SpaceManager& space, OrphanReclaimer& orphans,
              PendingNames& pending_names);

  // Locks and loads this node's own table, then starts to watch the other slots.
  Task<Result<>> start();
  void handle_view_change();
  // Fails if this node's table has extensions, or one that is not adopted yet may have them.
  Task<Result<>> check_no_extensions();
  // Makes a last attempt at the adoptions that are due.
  Task<> stop();
  // Call when the table no longer changes.
  void release_own_slot() { own_slot_guard_ = {}; }

 private:
  Task<Result<>> prepare_downconversion(LockName name, LockMode granted_mode, LockMode target_mode,
                                        LockValue& value) override;

  void take_entry(TablePosition position);
  [[nodiscard]] std::vector<SlotIndex> list_assigned_slots() const;
  Task<Result<>> adopt_slot(SlotIndex slot);
  Task<Result<>> adopt_assigned_slots();
  Task<> run();

  Volume& volume_;
  SlotTable& table_;
  SpaceManager& space_;
  OrphanReclaimer& orphans_;
  PendingNames& pending_names_;
  TableExtender extender_{volume_, table_, space_};
  LockGuard own_slot_guard_;
  bool is_scan_due_ = true;
  Mutex scan_mutex_;  // Keeps stop() from cancelling a scan.
  WaitQueue view_changed_;
  TaskScope tasks_;
};

}  // namespace rollfs
