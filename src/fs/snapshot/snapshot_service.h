// Creates, lists and destroys the snapshots of the volume. See docs/snapshots.md.
#pragma once

#include "fs/snapshot/snapshot_cleaner.h"
#include "fs/snapshot/snapshot_creation.h"
#include "fs/snapshot/snapshot_exchange.h"
#include "fs/snapshot/snapshot_participant.h"
#include "fs/snapshot/snapshot_store.h"

namespace rollfs {

// Any member serves these calls. The coordinator runs the schedule.
class SnapshotService {
 public:
  struct Dependencies {
    NamespaceServices& services;
    Transport& transport;
    SnapshotStore& store;
    DeadLists& dead_lists;
    SnapshotCleaner& cleaner;
    // Durably sets Superblock::has_snapshot_table.
    std::function<Task<Result<>>()> enable_snapshot_table;
    std::function<Task<>()> prepare_destruction;  // See SnapshotCache.
  };

  explicit SnapshotService(Dependencies dependencies);

  // For a mount whose changes never reach the disk: lets it start without the snapshot table.
  void tolerate_lost_table() { tolerates_lost_table_ = true; }
  // Precedes the first change of a daemon.
  Task<Result<>> enter_current_epoch();
  void start();
  void stop();
  void handle_view_change() { exchange_.handle_view_change(); }
  // While disabled, the schedule creates and destroys nothing.
  void set_maintenance_enabled(bool is_enabled) { is_maintenance_enabled_ = is_enabled; }

  // Fails unless the volume has been converted to format 2.
  // Returns when the snapshot is durable. Repeats failed attempts for kCreationTimeout.
  // A received snapshot stores `origin_time` as its creation time.
  Task<Result<SnapshotCreation>> create_snapshot(std::string name, bool is_scheduled = false,
                                                 std::optional<Timestamp> origin_time = {});
  // From now on, the schedule neither counts nor destroys the snapshot.
  Task<Result<>> keep_snapshot(std::string name);
  // Returns when no node can read the snapshot. Its space is freed in the background.
  Task<Result<>> destroy_snapshot(std::string name);
  Task<Result<>> set_schedule(SnapshotSchedule schedule);
  Task<Result<SnapshotTable>> read_table() { return store_.read_table(); }
  // Lags by a few seconds, unless it follows flush_member_entries().
  Task<Result<DeadListIndex>> read_dead_lists() { return dependencies_.dead_lists.read_index(); }
  // Returns when the dead lists have the retention entries of all members.
  Task<Result<>> flush_member_entries(Duration timeout = kCreationTimeout);
  // The same, and when the space of all destroyed snapshots is free.
  Task<Result<>> wait_for_cleanup();
  // Waits only for that space, so it succeeds if the lists of the other snapshots cannot grow.
  Task<Result<>> wait_for_freed_space();
  // See DeadLists. Includes the changes of all members, also of failed ones.
  Task<Result<std::vector<RecordNumber>>> list_changed_records(Epoch old_snapshot,
                                                               Epoch new_snapshot);

  [[nodiscard]] EventLoop& get_loop() const { return volume_.get_loop(); }

  static constexpr Duration kCreationTimeout = 60s;

 private:
  [[nodiscard]] TimePoint get_time() const { return volume_.get_loop().get_time(); }
  [[nodiscard]] Task<Result<LockGuard>> lock_creation() const;
  Task<Result<>> handle_request(SnapshotRequest request);

  // These require the guard of lock_creation().
  Task<Result<>> run_attempt(SnapshotCreation& creation, std::optional<Timestamp> origin_time);
  Task<Result<>> add_incomplete_entry(const SnapshotEntry& entry);
  Task<Result<>> switch_epoch(SnapshotCreation& creation, Duration prepare_duration);
  Task<> renew_holds(SnapshotRequest request);
  Task<Result<>> remove_incomplete_entries();

  Task<Result<>> remove_entry(std::string name, bool requires_scheduled);
  Task<Result<>> maintain_table();
  Task<> run_maintenance();

  Dependencies dependencies_;
  Volume& volume_;
  SnapshotStore& store_;
  bool is_running_ = false;
  bool tolerates_lost_table_ = false;
  bool is_maintenance_enabled_ = true;
  SnapshotParticipant participant_;
  SnapshotExchange exchange_;
  TaskScope tasks_;
};

}  // namespace rollfs
