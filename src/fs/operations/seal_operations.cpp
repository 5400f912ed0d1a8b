#include "fs/operations/seal_operations.h"

#include "base/log.h"
#include "base/scope_exit.h"
#include "fs/inode/seal_state.h"
#include "runtime/continuation.h"

namespace rollfs {

Task<Result<SealState>> SealOperations::read_seal(InodeId id) {
  return and_then(services_.inodes.read_stat_fields(id),
                  [](const InodeFields& fields) { return get_seal_state(fields); });
}

// The stores of a closed file can still be on their way, and their write-back needs the lock.
Task<Result<LockedInode>> SealOperations::lock_without_stores(InodeId id) {
  constexpr Duration kPinPollInterval = 1ms;
  while (true) {
    LockedInode inode = CO_TRY(co_await services_.files.lock_with_exact_extents(id));
    if (services_.volume.kernel_cache.get_open_counts(id).writable > 0 &&
        !inode->get_fields().is_sealed) {
      co_return make_error(ETXTBSY);
    }
    if (!services_.files.is_pinned(id) || inode->get_fields().is_sealed) {
      co_return inode;
    }
    inode = {};
    co_await sleep_for(services_.volume.get_loop(), kPinPollInterval);
  }
}

Task<Result<>> SealOperations::change_seal(InodeId id, SealChange change) {
  Volume& volume = services_.volume;
  // Waits for the RELEASE of a close() that has just returned.
  co_await services_.files.get_open_files().get_uses().answer_query({id, ExclusiveUse::kWrite});
  LockedInode inode = CO_TRY(co_await lock_without_stores(id));
  const InodeFields& fields = inode->get_fields();
  CO_TRY(run_owner_check(change.check_owner, fields));
  if (fields.is_sealed) {
    co_return change.state == SealState::kSealed ? Result<>() : make_error(EPERM);
  }
  if (change.state == SealState::kSealed) {
    if (!S_ISREG(fields.mode)) {
      co_return make_error(inode->is_directory() ? EISDIR : EINVAL);
    }
    CO_TRY(services_.losses.check_publication(*inode));
    co_return co_await seal_file(std::move(inode), change.receipt);
  }
  if (change.state == SealState::kOnClose && !inode->is_directory()) {
    co_return make_error(ENOTDIR);
  }
  CO_TRY(co_await services_.space.wait_for_admission(SpacePriority::kRemoval));
  record_logged_change(volume, change.receipt, id);
  inode->modify_fields().seals_on_close = change.state == SealState::kOnClose;
  co_return co_await volume.log.commit();
}

// The change time stays, because a seal at the close would otherwise look like a later write.
Task<Result<>> SealOperations::seal_file(LockedInode inode, ChangeReceipt* receipt) {
  Volume& volume = services_.volume;
  if (volume.kernel_cache.has_unreported_loss(inode->get_id())) {
    co_return make_error(EIO);
  }
  if (co_await services_.files.get_open_files().get_uses().has_remote_writer(inode)) {
    co_return make_error(ETXTBSY);
  }
  CO_TRY(co_await services_.space.wait_for_admission(SpacePriority::kRemoval));
  record_logged_change(volume, receipt, inode->get_id());
  InodeFields& fields = inode->modify_fields();
  fields.is_sealed = true;
  fields.seals_on_close = false;
  inode->end_deferral();
  inode->record_pending_commit();
  inode = {};  // A rename can join the commit.
  co_return co_await volume.log.commit();
}

void SealOperations::start_sealing(InodeId id) {
  const bool is_candidate = services_.files.get_open_files().get_uses().take_seal_candidate(id);
  const std::shared_ptr<Inode> cached = services_.inodes.find(id.number);
  if (cached ? !cached->get_fields().seals_on_close : !is_candidate) {
    return;
  }
  spawn_seal(id, is_held_);
}

void SealOperations::resume_held_seals() {
  for (const InodeId id : std::exchange(*held_files_, {})) {
    spawn_seal(id, /*is_held=*/true);
  }
}

void SealOperations::spawn_seal(InodeId id, bool is_held) {
  Task<Result<>> sealing = is_held ? seal_after_hold(id) : seal_closed_file(id);
  (is_held ? held_tasks_ : tasks_)
      .spawn_inline(then(std::move(sealing), [id](const Result<>& result) {
        // After ETXTBSY, the close of the other writer seals the file.
        if (!result && result.error().code != ETXTBSY && result.error().code != ESTALE) {
          log_warning("cannot seal inode {} at its close: {}", id.number,
                      result.error().to_string());
        }
        return Task<>();
      }));
}

Task<> SealOperations::wait_for_seals() {
  constexpr Duration kPollInterval = 1ms;
  co_await tasks_.join();
  while (held_tasks_.get_task_count() > (is_held_ ? waiting_seal_count_ : 0)) {
    co_await sleep_for(services_.volume.get_loop(), kPollInterval);
  }
}

void SealOperations::set_held(bool is_held) {
  is_held_ = is_held;
  hold_ended_.notify_all();
}

Task<Result<>> SealOperations::seal_after_hold(InodeId id) {
  held_files_->insert(id);
  LockGuard guard;
  {
    ++waiting_seal_count_;
    const ScopeExit end_wait([this] { --waiting_seal_count_; });
    guard = CO_TRY(
        co_await services_.volume.locks.acquire(make_seal_lock_name(id), LockMode::kExclusive));
    while (is_held_) {
      co_await hold_ended_.wait();
    }
  }
  const Result<> result = co_await seal_closed_file(id);
  // Any other error can come from the end of the incarnation.
  if (result || result.error().code == ETXTBSY || result.error().code == ESTALE) {
    held_files_->erase(id);
  }
  co_return result;
}

Task<Result<>> SealOperations::seal_closed_file(InodeId id) {
  if (!services_.inodes.contains(id.number) &&
      CO_TRY(co_await read_seal(id)) != SealState::kOnClose) {
    co_return {};
  }
  LockedInode inode = CO_TRY(co_await lock_without_stores(id));
  const InodeFields& fields = inode->get_fields();
  if (!fields.seals_on_close || fields.link_count == 0) {
    co_return {};
  }
  if (inode->has_unreported_loss() || fields.data_loss == DataLoss::kReported) {
    co_return make_error(EIO, "it may have lost data in the failure of a node");
  }
  co_return co_await seal_file(std::move(inode), nullptr);
}

}  // namespace rollfs
