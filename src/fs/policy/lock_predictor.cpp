#include "fs/policy/lock_predictor.h"

#include "base/probe.h"
#include "fs/policy/hint.h"

namespace rollfs {
namespace {

// The longest interval between two events of one pattern.
constexpr Duration kMaxEventInterval = 50ms;

}  // namespace

void LockPredictor::set_state(Inode& inode, HandoffState state) {
  inode.handoff_state = state;
  inode.handoff_time = volume_.get_loop().get_time();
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
  if (state == HandoffState::kOpened) {
    remote_change_credit_.refill();
  } else if (state == HandoffState::kUpdated && target_mode == LockMode::kNull) {
    remote_update_credit_.refill();
  }
}

}  // namespace rollfs
