// Names damaged files in the log, and keeps the list of them that all nodes show.
#pragma once

#include "format/damage_list.h"
#include "fs/operations/entry_operations.h"
#include "fs/system/system_files.h"

namespace rollfs {

class DamageMonitor {
 public:
  // Receives the reports of Volume::report_damage().
  DamageMonitor(const NamespaceServices& services, SystemFiles& system_files);

  // Returns the list as of the last call that has used it.
  [[nodiscard]] const DamageList& get_entries() const { return entries_; }
  // Has the pending reports and those of other nodes added, and the entries of removed and
  // overwritten files dropped. Returns when that is done, or once that work has taken `timeout`.
  // May be cancelled.
  Task<> refresh_entries(Duration timeout);

  // Those directories whose files may lack names, as of get_entries().
  [[nodiscard]] std::set<InodeId> list_unfinished_repairs() const;

  // The caller of the next methods holds no lock.
  Task<Result<>> load_entries();
  // Lists `directory` until end_repairs(), also while it is intact and if the list is full.
  Task<Result<>> begin_repair(InodeId directory);
  Task<Result<>> end_repairs(std::set<InodeId> directories);
  // Call it after a repair of the quota counters.
  Task<Result<>> drop_quota_damage();
  Task<Result<>> record_damage(const DamageReport& report);
  // Drops the entries whose damage is gone, also if their inode is unchanged.
  Task<Result<>> recheck_all_entries() { return recheck_entries(/*skips_unchanged=*/false); }

  // Stores the reports so far, and later ones at once. That allocates, so the slot table must be
  // loaded.
  void start();
  // Ends the background work.
  Task<> stop();

 private:
  static constexpr Duration kReportInterval = 10s;

  void accept_report(const DamageReport& report);
  void start_worker();
  Task<> run_worker();
  [[nodiscard]] DamageEntry make_entry(const DamageReport& report) const;
  Task<Result<>> record_entry(DamageEntry entry);
  void log_entry(const DamageEntry& entry);
  Task<> update_path(DamageEntry& entry);
  // Sets the identity, the version and the path of `entry`, where they can be read. Returns false
  // for an orphan.
  Task<bool> describe_inode(DamageEntry& entry);
  Task<Result<>> recheck_entries(bool skips_unchanged);
  Task<Result<bool>> is_still_damaged(DamageEntry& entry, bool skips_unchanged);
  Task<Result<>> update_entries(std::function<void(DamageList&)> modify_entries);

  const NamespaceServices& services_;
  Volume& volume_;
  SystemFiles& system_files_;
  DamageList entries_;
  std::deque<DamageEntry> pending_reports_;
  ExpiringSet reported_parts_{volume_.get_loop(), kReportInterval};  // Hashes of inode and key.
  ExpiringSet logged_inodes_{volume_.get_loop(), kReportInterval};
  TimePoint worker_start_time_;
  size_t running_update_count_ = 0;
  bool is_refresh_requested_ = false;
  bool is_started_ = false;
  bool is_stopped_ = false;
  WaitQueue worker_finished_;
  TaskScope tasks_{volume_.get_loop()};
};

}  // namespace rollfs
