// Takes over what the tables of this slot and of departed members list.
#pragma once

#include "fs/directory/pending_names.h"
#include "fs/space/orphan_reclaimer.h"
#include "fs/space/table_extender.h"
#include "fs/space/vacant_slots.h"

namespace rollfs {

class SlotAdopter : private LockHooks {
 public:
  SlotAdopter(Volume& volume, SlotTable& table, SpaceManager& space, OrphanReclaimer& orphans,
              PendingNames& pending_names, DirectoryTerms& terms, QuotaManager& quotas);

  // Locks and loads this node's own table, then starts to watch the other slots.
  Task<Result<>> start();
  void handle_view_change();
  // The last member to stop also adopts the tables of the others, whose orphans it may have kept
  // open. Requires that it has dropped its references.
  Task<> stop();
  // Call when the table no longer changes.
  void release_own_slot();

  void save_state(StateWriter& writer) const;
  void restore_state(StateReader& reader);

 private:
  Task<Result<>> prepare_downconversion(LockName name, LockMode granted_mode, LockMode target_mode,
                                        LockValue& value) override;

  void take_entry(TablePosition position);
  // Removes the freed orphans from `excess_orphans_`, and returns the number of the others.
  size_t count_excess_orphans();
  Task<Result<>> adopt_quota_shares(SlotTable& source);
  Task<Result<>> adopt_slot(SlotIndex slot);
  Task<Result<>> adopt_assigned_slots();
  Task<> acquire_running_lock();
  Task<Result<>> check_last_to_stop();
  Task<Result<>> adopt_unlocked_slots();
  void log_departure();
  Task<> run();

  Volume& volume_;
  SlotTable& table_;
  SpaceManager& space_;
  OrphanReclaimer& orphans_;
  PendingNames& pending_names_;
  DirectoryTerms& terms_;
  QuotaManager& quotas_;
  TableExtender extender_{volume_, table_, space_};
  LockGuard own_slot_guard_;
  LockGuard running_guard_;
  LockGuard stop_guard_;
  VacantSlots vacant_slots_;
  std::set<RecordNumber> excess_orphans_;  // Adopted while this node's table was nearly congested.
  std::vector<NodeId> member_ids_;         // As of the last scan.
  bool is_scan_due_ = true;
  Mutex scan_mutex_;  // Keeps stop() from cancelling a scan.
  WaitQueue view_changed_;
  TaskScope tasks_;
};

}  // namespace rollfs
