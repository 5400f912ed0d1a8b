// One node's traversal of the volume for a scrub.
#pragma once

#include "format/scrub_state.h"
#include "fs/damage/damage_monitor.h"
#include "fs/damage/inode_check.h"

namespace rollfs {

// Checks the inodes in the order of their records, several at a time. At every suspension, another
// pass could continue from get_state(). Each step that can write holds a permit of the
// BackgroundGate, so a freeze pauses the pass.
class ScrubPass {
 public:
  // `save_state` makes get_state() durable.
  ScrubPass(const NamespaceServices& services, DamageMonitor& monitor, ScrubState state,
            std::function<Task<Result<>>()> save_state)
      : services_(services),
        volume_(services.volume),
        monitor_(monitor),
        state_(std::move(state)),
        save_state_(std::move(save_state)) {}

  // Returns at the end of the volume, or with ECANCELED soon after request_stop().
  Task<Result<>> check_volume();
  void request_stop();
  [[nodiscard]] const ScrubState& get_state() const { return state_; }

 private:
  Task<Result<>> finish_repairs();
  Task<Result<>> limit_rate(uint64_t read_size);
  Task<Result<>> run_worker();
  // Returns the next inode and gives it a cursor, or returns 0 at the end of the volume.
  Task<Result<RecordNumber>> take_next_inode();
  Task<Result<>> read_next_batch();
  Task<Result<>> check_group(GroupIndex group);
  Task<Result<>> record_group_failure(GroupIndex group, const Error& cause);
  Task<Result<PartCheck>> check_part(InodePart part);
  // Returns true if it has attempted a repair.
  Task<Result<bool>> handle_damage(InodeId id, uint64_t key, Damage damage);
  Task<Result<>> handle_damaged_inode(InodeId parent, BucketEntry entry, Error cause);
  Task<Result<>> repair_directory(InodeId id);
  // Only logs a persistent failure of `repair`.
  Task<Result<>> run_repair(InodeId id, Task<Result<>> repair);

  const NamespaceServices& services_;
  Volume& volume_;
  DamageMonitor& monitor_;
  ScrubState state_;
  std::function<Task<Result<>>()> save_state_;
  std::set<RecordNumber> resumed_inodes_;  // They have a cursor, and no worker.
  std::set<RecordNumber> queued_inodes_;   // The rest of the last batch.
  std::set<std::pair<InodeId, DamagedStructure>> attempted_repairs_;
  HomeRecordScanner scanner_{volume_};
  RecordNumber batch_end_ = state_.next_record;
  Mutex queue_mutex_;
  TimePoint next_read_time_ = TimePoint::min();
  bool is_repairing_directory_ = false;
  bool is_stopping_ = false;
  WaitQueue stop_requested_;
};

}  // namespace rollfs
