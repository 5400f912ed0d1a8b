#include "fuse/state/count_reconciler.h"

namespace rollfs {
namespace {

// The kernel also lacks an inode while its FORGET is queued, or its LOOKUP reply is unprocessed.
constexpr Duration kCheckDelay = 5s;
constexpr Duration kPollInterval = 1s;

}  // namespace

void CountReconciler::suspect_all_inodes() {
  suspects_.assign(table_.get_id_limit(), false);
  channel_.invalidate_attributes(FUSE_ROOT_ID);
  for (KernelInodeId inode = FUSE_ROOT_ID + 1; inode < suspects_.size(); ++inode) {
    suspects_[inode] = table_.get_inode(inode).lookup_count > 0;
    if (suspects_[inode] && !channel_.invalidate_attributes(inode)) {
      schedule_check(inode);
    }
  }
}

void CountReconciler::suspect_inode(KernelInodeId inode) {
  suspects_.resize(table_.get_id_limit());
  suspects_[inode] = true;
  if (!checks_.contains(inode)) {
    schedule_check(inode);
  }
}

void CountReconciler::record_forget(KernelInodeId inode) {
  if (is_suspect(inode)) {
    schedule_check(inode);
  }
}

void CountReconciler::erase_inode(KernelInodeId inode) {
  if (is_suspect(inode)) {
    suspects_[inode] = false;
    checks_.erase(inode);
  }
}

void CountReconciler::schedule_check(KernelInodeId inode) {
  checks_[inode] = {loop_.get_time() + kCheckDelay, table_.get_inode(inode).lookup_count};
  if (tasks_.get_task_count() == 0) {
    tasks_.spawn(run_checks());
  }
}

Task<> CountReconciler::run_checks() {
  while (!checks_.empty()) {
    co_await sleep_for(loop_, kPollInterval);
    for (const auto& [inode, check] : std::vector(checks_.begin(), checks_.end())) {
      if (loop_.get_time() < check.due_time || !is_suspect(inode)) {
        continue;
      }
      if (channel_.invalidate_attributes(inode)) {
        checks_.erase(inode);  // Another FORGET will follow.
      } else if (table_.get_inode(inode).lookup_count == check.lookup_count &&
                 try_release_inode_(inode)) {
        erase_inode(inode);
      } else {
        schedule_check(inode);
      }
    }
  }
}

void CountReconciler::save_state(StateWriter& writer) const {
  std::map<KernelInodeId, bool> has_check;
  for (KernelInodeId inode = 0; inode < suspects_.size(); ++inode) {
    if (suspects_[inode]) {
      has_check[inode] = checks_.contains(inode);
    }
  }
  writer.write(has_check);
}

void CountReconciler::restore_state(StateReader& reader) {
  for (const auto [inode, has_check] : reader.read<std::map<KernelInodeId, bool>>()) {
    if (reader.require(inode < table_.get_id_limit(), "an inode of a crashed daemon is unknown")) {
      suspects_.resize(inode + 1);
      suspects_[inode] = true;
      if (has_check) {
        schedule_check(inode);
      }
    }
  }
}

}  // namespace rollfs
