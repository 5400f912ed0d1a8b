#include "fs/snapshot/snapshot_participant.h"

#include "base/probe.h"

namespace rollfs {

Task<Result<>> SnapshotParticipant::run_step(SnapshotRequest request) {
  switch (request.step) {
    case SnapshotStep::kPrepare:
      return services_.space.prepare_epoch();
    case SnapshotStep::kDrain:
      return drain_changes(request);
    case SnapshotStep::kHold:
      return hold_changes(request);
    case SnapshotStep::kEnter:
      return enter_epoch(request);
    case SnapshotStep::kCheckpoint:
      return write_checkpoint(request);
    default:
      end_attempt(request.snapshot);
      return Result<>();
  }
}

Task<Result<>> SnapshotParticipant::drain_changes(SnapshotRequest request) {
  if (volume_.snapshots.current_epoch > request.snapshot) {
    count_probe("fs.snapshot_overtaken_by_start");
    return make_error(EAGAIN, "it has started during the attempt");
  }
  if (last_request_ && last_request_->snapshot >= request.snapshot) {
    return make_error(EAGAIN, "a later attempt has begun");
  }
  end_attempt(request.snapshot);
  last_request_ = request;
  volume_.is_preparing_snapshot = true;
  set_attempt_timeout(kDrainTimeout);
  return store_cached_changes();
}

Task<Result<>> SnapshotParticipant::store_cached_changes() {
  co_await volume_.kernel_cache.flush_stores();  // Those pages have no space for a copy.
  CO_TRY(co_await services_.pending_names.insert_all_names());
  CO_TRY(co_await services_.times.get_terms().close_joined_terms());
  CO_TRY(co_await services_.times.publish_own_changes());
  co_return co_await services_.files.get_deferred_writes().commit_all_files();
}

// A repeated request renews the hold, and succeeds only if that has had no gap.
Task<Result<>> SnapshotParticipant::hold_changes(SnapshotRequest request) {
  if (last_request_ && last_request_->snapshot == request.snapshot &&
      last_request_->step >= SnapshotStep::kHold) {
    if (!services_.space.is_holding_changes()) {
      return make_error(EAGAIN, "its hold has expired");
    }
    count_probe("fs.snapshot_hold_renewed");
  } else {
    TRY(advance_attempt(request));
    count_probe("fs.snapshot_hold_started");
  }
  services_.space.hold_changes(volume_.get_loop().get_time() + kHoldTimeout);
  set_attempt_timeout(kHoldTimeout);
  return Result<>();
}

Result<> SnapshotParticipant::enter_epoch(SnapshotRequest request) {
  TRY(advance_attempt(request));
  if (!services_.space.is_holding_changes()) {
    return make_error(EAGAIN, "its hold has expired");
  }
  // A node that has read the table is in the view of the member that granted it the lock. So with
  // equal views, no node outside the creator's view has changed anything before the last hold.
  if (volume_.view->epoch != request.view_epoch) {
    count_probe("fs.snapshot_view_changed");
    return make_error(EAGAIN, "it has view {} instead of {}", volume_.view->epoch,
                      request.view_epoch);
  }
  if (services_.pending_names.has_names() || services_.times.get_terms().has_tallies()) {
    return make_error(EAGAIN, "it has adopted the pending names or tallies of a failed node");
  }
  count_probe("fs.snapshot_epoch_entered");
  SnapshotSet snapshots = volume_.snapshots;
  snapshots.epochs.push_back(request.snapshot);
  snapshots.current_epoch = request.snapshot + 1;
  services_.space.set_snapshots(std::move(snapshots));
  entered_snapshot_ = request.snapshot;
  return {};
}

Task<Result<>> SnapshotParticipant::write_checkpoint(SnapshotRequest request) {
  if (entered_snapshot_ != request.snapshot) {
    co_return make_error(EAGAIN, "its daemon has been replaced");
  }
  end_attempt(request.snapshot);
  // A write-back since the drain has used the space that its page needs again.
  co_await volume_.kernel_cache.flush_stores();
  co_return co_await volume_.log.checkpoint();
}

Result<> SnapshotParticipant::advance_attempt(SnapshotRequest request) {
  if (!last_request_ || last_request_->snapshot != request.snapshot ||
      static_cast<int>(last_request_->step) + 1 != static_cast<int>(request.step)) {
    return make_error(EAGAIN, "its part in the attempt has expired");
  }
  last_request_ = request;
  return {};
}

void SnapshotParticipant::set_attempt_timeout(Duration timeout) {
  expiry_task_.cancel_all();
  expiry_task_.spawn_inline(expire_attempt(timeout));
}

Task<> SnapshotParticipant::expire_attempt(Duration timeout) {
  co_await sleep_for(volume_.get_loop(), timeout);
  count_probe("fs.snapshot_attempt_expired");
  resume_changes();
}

void SnapshotParticipant::end_attempt(Epoch last_snapshot) {
  if (last_request_ && last_request_->snapshot <= last_snapshot) {
    expiry_task_.cancel_all();
    resume_changes();
  }
}

void SnapshotParticipant::resume_changes() {
  last_request_.reset();
  volume_.is_preparing_snapshot = false;
  services_.space.resume_changes();
}

}  // namespace rollfs
