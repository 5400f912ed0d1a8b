// The part of each member in the creation of a snapshot.
#pragma once

#include "fs/operations/entry_operations.h"
#include "fs/snapshot/snapshot_message.h"

namespace rollfs {

// A member ends its part by itself when a timeout expires, so a lost creator stalls nobody.
class SnapshotParticipant {
 public:
  static constexpr Duration kDrainTimeout = 5s;
  static constexpr Duration kHoldTimeout = 500ms;

  explicit SnapshotParticipant(NamespaceServices& services)
      : services_(services), volume_(services.volume), expiry_task_(volume_.get_loop()) {}

  // For the steps up to kAbort. Fails with EAGAIN if another attempt can succeed.
  Task<Result<>> run_step(SnapshotRequest request);
  // Resumes, unless the running attempt is for a snapshot after `last_snapshot`.
  void end_attempt(Epoch last_snapshot);

 private:
  Task<Result<>> drain_changes(SnapshotRequest request);
  Task<Result<>> store_cached_changes();
  Task<Result<>> hold_changes(SnapshotRequest request);
  Result<> enter_epoch(SnapshotRequest request);
  Task<Result<>> write_checkpoint(SnapshotRequest request);

  // Fails unless `request` follows the last step of the running attempt.
  Result<> advance_attempt(SnapshotRequest request);
  void set_attempt_timeout(Duration timeout);
  Task<> expire_attempt(Duration timeout);
  void resume_changes();

  NamespaceServices& services_;
  Volume& volume_;
  std::optional<SnapshotRequest> last_request_;  // Of the running attempt.
  std::optional<Epoch> entered_snapshot_;        // Of the last successful kEnter.
  TaskScope expiry_task_;
};

}  // namespace rollfs
