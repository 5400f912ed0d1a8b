#include "fs/policy/lock_predictor.h"

#include "base/probe.h"
#include "dlm/lock_watch.h"
#include "fs/policy/hint.h"

namespace rollfs {
namespace {

// The longest interval between two events of one pattern.
constexpr Duration kMaxEventInterval = 50ms;
// While every such request is a collision, one in kCollisionPenalty is still mispredicted.
constexpr int kCollisionPenalty = 6;
constexpr int kMaxScratchOpenScore = 24;

}  // namespace

void LockPredictor::set_state(Inode& inode, HandoffState state) {
  inode.handoff_state = state;
  inode.handoff_time = volume_.get_loop().get_time();
}

bool LockPredictor::predict_scratch_open() {
  scratch_open_score_ = std::min(scratch_open_score_ + 1, kMaxScratchOpenScore);
  return apply_hint(volume_, scratch_open_score_ > 0);
}

void LockPredictor::record_bucket_collision() {
  count_probe("fs.scratch_open_mispredicted");
  scratch_open_score_ = std::max(scratch_open_score_ - kCollisionPenalty, -kCollisionPenalty);
}

void LockPredictor::handle_bucket_revocation(RecordNumber number, TimePoint link_time) {
  const std::shared_ptr<Inode> inode = inodes_.find(number);
  if (!inode || inode->is_directory() || inode->last_write_time > link_time ||
      volume_.get_loop().get_time() > link_time + kMaxEventInterval) {
    return;
  }
  if (!apply_hint(volume_, remote_open_credit_.try_consume())) {
    set_state(*inode, HandoffState::kNameExposed);
    return;
  }
  count_probe("fs.remote_open_predicted");
  for (const LockType type : {LockType::kOpen, LockType::kInode}) {
    volume_.locks.try_downconvert(make_lock_name(type, number), LockMode::kProtectedRead);
  }
}

void LockPredictor::handle_first_lookup(RecordNumber number, RecordNumber bucket) {
  const std::shared_ptr<Inode> inode = inodes_.find(number);
  if (!inode || !S_ISREG(inode->get_fields().mode) || inode->get_fields().size > 0) {
    return;
  }
  if (!apply_hint(volume_, remote_change_credit_.try_consume())) {
    set_state(*inode, HandoffState::kLookedUp);
    return;
  }
  set_state(*inode, HandoffState::kReleaseAtOpen);
  volume_.locks.release_when_idle(make_lock_name(LockType::kBucket, bucket));
}

// The unlink takes the kInode lock, which a node with the file open must watch before it gives it
// up.
void LockPredictor::handle_scratch_lookup(RecordNumber number) {
  volume_.locks.prefetch(make_watch_name(make_lock_name(LockType::kInode, number)), kWatchMode);
}

// Until the open, the kernel needs the attributes for its permission check.
void LockPredictor::handle_open(RecordNumber number) {
  const std::shared_ptr<Inode> inode = inodes_.find(number);
  if (inode && inode->handoff_state == HandoffState::kLookedUp) {
    set_state(*inode, HandoffState::kOpened);
  } else if (inode && inode->handoff_state == HandoffState::kReleaseAtOpen) {
    count_probe("fs.remote_change_predicted");
    volume_.locks.try_downconvert(make_lock_name(LockType::kInode, number), LockMode::kNull);
  }
}

void LockPredictor::handle_first_write(Inode& inode) {
  count_probe("fs.remote_read_predicted");
  inode.was_written_under_grant = true;  // The reader needs no home write.
  volume_.locks.try_downconvert(make_lock_name(LockType::kInode, inode.get_id().number),
                                LockMode::kProtectedRead);
}

void LockPredictor::handle_update(Inode& inode) {
  if (!apply_hint(volume_, remote_update_credit_.try_consume())) {
    set_state(inode, HandoffState::kUpdated);
    return;
  }
  count_probe("fs.remote_update_predicted");
  volume_.locks.try_downconvert(make_lock_name(LockType::kInode, inode.get_id().number),
                                LockMode::kNull);
}

void LockPredictor::handle_downconversion(Inode& inode, LockMode target_mode) {
  const HandoffState state = std::exchange(inode.handoff_state, HandoffState::kNone);
  if (volume_.get_loop().get_time() > inode.handoff_time + kMaxEventInterval) {
    return;
  }
  if (state == HandoffState::kNameExposed) {
    remote_open_credit_.refill();
  } else if (state == HandoffState::kOpened) {
    remote_change_credit_.refill();
  } else if (state == HandoffState::kUpdated && target_mode == LockMode::kNull) {
    remote_update_credit_.refill();
  }
}

}  // namespace rollfs
