#include "fs/inode/deferred_writes.h"

#include "base/probe.h"
#include "runtime/combinators.h"
#include "runtime/continuation.h"

namespace rollfs {

bool DeferredWrites::may_have_synchronous_descriptor(const Inode& inode) const {
  return volume_.kernel_cache.may_have_synchronous_descriptor(inode.get_id());
}

bool DeferredWrites::selects_deferral(const Inode& inode) {
  return resolver_ && volume_.allows_deferral && !volume_.is_preparing_snapshot &&
         resolver_->find_durability(inode.get_fields()) == DurabilityMode::kClose;
}

// A watcher has the file open on another node.
bool DeferredWrites::has_other_users(const LockedInode& inode) const {
  return inode.guard.get_watchers() || inode->own_write_intent || is_pinned_(inode->get_id());
}

// An orphan has no name by which to accept a loss. A snapshot reads a record of an earlier epoch.
bool DeferredWrites::may_keep_intent(const LockedInode& inode) {
  const InodeFields& fields = inode->get_fields();
  return fields.link_count > 0 && fields.history.epoch >= volume_.snapshots.current_epoch &&
         !has_other_users(inode) && !inode->has_unreported_loss() &&
         volume_.kernel_cache.get_open_counts(inode->get_id()).writable > 0 &&
         selects_deferral(*inode);
}

void DeferredWrites::record_intent(Inode& inode, uint64_t offset) {
  count_probe("fs.deferral_started");
  InodeFields& fields = inode.modify_unversioned_fields();
  fields.write_intent = volume_.kernel_cache.get_deferral_tag();
  fields.first_deferred_offset = inode.deferral.protected_size = offset;
  inode.deferral.has_intent = true;
  inode.deferral.intent_mark = volume_.log.get_commit_mark();
}

bool DeferredWrites::try_record_deferral(Inode& inode) const {
  if (!volume_.log.is_durable(inode.deferral.intent_mark)) {
    return false;
  }
  count_probe("fs.change_deferred");
  inode.deferral.change_mark = volume_.log.get_commit_mark();
  return true;
}

void DeferredWrites::handle_creation(Inode& inode) {
  if (selects_deferral(inode)) {
    inode.deferral.protected_size = 0;
  }
}

bool DeferredWrites::try_defer_data(const LockedInode& inode, DataChange change) {
  DeferralState& state = inode->deferral;
  const uint64_t size = inode->get_fields().size;
  // The removal of an intent costs a commit, which a single write before a close does not regain.
  const bool expects_more_changes = state.protected_size.has_value();
  const uint64_t offset = std::min(state.protected_size.value_or(change.old_size), size);
  state.protected_size = has_other_users(inode) ? std::nullopt : std::optional(offset);
  // With a size above the offset, a program that reads only up to the size notices a loss too.
  const bool needs_intent = expects_more_changes && offset < size &&
                            offset <= kMaxFirstDeferredOffset && may_keep_intent(inode);
  if (needs_intent && state.has_intent && inode->get_fields().first_deferred_offset == offset) {
    return change.offset >= offset &&
           (change.is_write || !may_have_synchronous_descriptor(*inode)) &&
           try_record_deferral(*inode);
  }
  if (inode->is_dirty() || volume_.log.has_capacity()) {
    needs_intent ? record_intent(*inode, offset) : inode->end_deferral();
  }
  return false;
}

// After a loss, nobody can read a byte of such a file under its older permissions.
bool DeferredWrites::try_defer_attributes(const LockedInode& inode) {
  return inode->deferral.has_intent && inode->deferral.protected_size == 0 &&
         inode->get_fields().first_deferred_offset == 0 && may_keep_intent(inode) &&
         !may_have_synchronous_descriptor(*inode) && try_record_deferral(*inode);
}

bool DeferredWrites::protect_data(InodeId id) {
  const std::shared_ptr<Inode> inode = inodes_.find(id.number);
  if (!inode) {
    return false;
  }
  inode->deferral.protected_size.reset();
  return inode->may_have_durable_intent();
}

Task<Result<>> DeferredWrites::commit_file(InodeId id) {
  const std::shared_ptr<Inode> cached = inodes_.find(id.number);
  if (!cached || cached->get_id() != id || !cached->may_have_durable_intent()) {
    co_return {};
  }
  if (cached->deferral.has_intent) {
    const Result<LockedInode> inode = co_await inodes_.lock(id, LockMode::kExclusive);
    if (!inode) {
      co_return inode.error().code == ESTALE ? Result<>() : Failure(inode.error());
    }
    CO_TRY(co_await volume_.log.wait_for_capacity());
    (*inode)->end_deferral();
  }
  co_return co_await volume_.log.commit();
}

Task<Result<>> DeferredWrites::commit_all_files() {
  std::vector<Task<Result<>>> commits;
  for (const std::shared_ptr<Inode>& inode : inodes_.list_inodes_with_unwritten_data()) {
    commits.push_back(commit_file(inode->get_id()));
  }
  co_return co_await run_all(volume_.get_loop(), std::move(commits));
}

void DeferredWrites::handle_last_close(InodeId id) {
  if (protect_data(id)) {
    tasks_.spawn(then(commit_file(id), [](const Result<>&) { return Task<>(); }));
  }
}

// The next holder can call fsync.
Task<Result<>> DeferredWrites::prepare_downconversion(Inode& inode) {
  inode.deferral.protected_size.reset();
  if (!inode.deferral.has_intent) {
    return Result<>();
  }
  count_probe("fs.deferral_ended_by_other_node");
  return and_then(volume_.log.wait_for_capacity(), [&inode] {
    inode.end_deferral();
    return Result<>();
  });
}

void DeferredWrites::stop() {
  tasks_.cancel_all();
  resolver_.reset();
}

}  // namespace rollfs
