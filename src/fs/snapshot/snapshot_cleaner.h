// Frees what no snapshot needs any more, and moves this node's other retention entries to the dead
// lists. All progress is in the slot tables and those lists, so any node can resume it.
#pragma once

#include "fs/snapshot/dead_lists.h"

namespace rollfs {

class SnapshotCleaner {
 public:
  // `read_snapshots` reads the snapshot table, and must fail if that is lost.
  SnapshotCleaner(Volume& volume, SlotTable& table, SpaceManager& space, DeadLists& dead_lists,
                  std::function<Task<Result<SnapshotSet>>()> read_snapshots);

  void start();
  // Leaves the remaining work to the next member.
  Task<> stop();
  void handle_view_change();

  // Runs clean_up() in the background. Call it after a snapshot has left the table.
  void request_cleanup();
  // Empties the lists of destroyed snapshots. Works on a full volume.
  Task<Result<>> free_unneeded_lists();
  // The same, and then as flush_entries().
  Task<Result<>> clean_up();
  // Returns when the current entries of this node have left its slot table. Fails with ENOSPC if
  // the dead lists cannot grow, after it has freed the unneeded entries.
  Task<Result<>> flush_entries();
  // The same, but it ignores a failure, and its cancellation does not interrupt the flush.
  Task<> try_flush_entries();

 private:
  // Entries of the slot table, by the newest snapshot that needs them.
  using NeededEntries = std::map<Epoch, std::vector<TablePosition>>;

  [[nodiscard]] Task<Result<LockGuard>> lock_lists(LockMode mode) const;
  Task<Result<SnapshotSet>> refresh_snapshots();
  Task<Result<std::optional<Epoch>>> find_unneeded_list(const SnapshotSet& snapshots);
  Task<Result<NeededEntries>> free_unneeded_entries(std::span<const TablePosition> positions,
                                                    const SnapshotSet& snapshots);
  // Returns false if no list is unneeded.
  Task<Result<bool>> shorten_unneeded_list();
  // Waits for the end of a freeze only if there is an entry.
  Task<Result<>> flush_entries_after_thaw();
  Task<> wait_for_work();
  Task<> run();

  Volume& volume_;
  SlotTable& table_;
  SpaceManager& space_;
  SnapshotRetention& retention_;
  DeadLists& dead_lists_;
  std::function<Task<Result<SnapshotSet>>()> read_snapshots_;
  bool is_running_ = false;
  bool is_cleanup_requested_ = false;
  Mutex mutex_;  // Its holder removes entries from the slot table.
  TaskScope tasks_;
};

}  // namespace rollfs
