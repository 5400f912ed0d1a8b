#include "fs/open_files/use_exclusion.h"

#include "base/probe.h"
#include "dlm/lock_watch.h"
#include "fs/inode/seal_state.h"
#include "runtime/cancellation.h"
#include "runtime/combinators.h"

namespace rollfs {
namespace {

// close() returns once the kernel has queued its RELEASE. Each of these waits lets the event loop
// read such requests.
constexpr int kReleaseWaitCount = 10;
constexpr Duration kReleaseWaitDuration = 1ms;

bool is_executable(const InodeFields& fields) {
  return (fields.mode & (S_IXUSR | S_IXGRP | S_IXOTH)) != 0;
}

LockMode get_lock_mode(ExclusiveUse use) {
  return use == ExclusiveUse::kExecute ? LockMode::kProtectedRead : LockMode::kConcurrentWrite;
}

// Replaces a list that can be incomplete by all other nodes. Their replies shorten it again.
WatcherList complete_watchers(const Volume& volume, WatcherList watchers) {
  if (watchers && watchers->size() == kMaxReaderWatcherCount) {
    *watchers = volume.view->get_member_ids();
    std::erase_if(*watchers, [&](NodeId node) { return node.slot == volume.slot; });
    for (const PendingRecovery& recovery : volume.view->recoveries) {
      watchers->push_back(recovery.id);
    }
  }
  return watchers;
}

// The wait can last until the thaw, so the call of a killed process must leave it.
Task<Result<>> wait_for_held_seal(const Volume& volume, InodeId id) {
  constexpr Duration kCancellationPollInterval = 2s;
  while (!co_await IsCancelled()) {
    const Result<LockGuard> guard = co_await run_with_timeout(
        volume.get_loop(), kCancellationPollInterval,
        volume.locks.acquire(make_seal_lock_name(id), LockMode::kProtectedRead));
    if (guard || guard.error().code != ETIMEDOUT) {
      co_return guard ? Result<>() : Failure(guard.error());
    }
  }
  co_return make_error(ECANCELED);
}

}  // namespace

UseExclusion::UseExclusion(Volume& volume, InodeCache& inodes, ReferenceTable& references,
                           WatchSet& watches, WatcherClient& client)
    : volume_(volume),
      inodes_(inodes),
      references_(references),
      watches_(watches),
      client_(client) {
  volume.set_hooks(LockType::kExecution, *this);
}

Task<Result<>> UseExclusion::check_use(InodeId id, ExclusiveUse use) {
  LockGuard inode_guard =
      CO_TRY(co_await volume_.lock(LockType::kInode, id.number, LockMode::kProtectedRead));
  InodeFields fields = CO_TRY(co_await inodes_.read_stat_fields(id, inode_guard));
  if (use == ExclusiveUse::kWrite && fields.seals_on_close) {
    inode_guard = {};  // A held seal needs it.
    CO_TRY(co_await wait_for_held_seal(volume_, id));
    inode_guard =
        CO_TRY(co_await volume_.lock(LockType::kInode, id.number, LockMode::kProtectedRead));
    fields = CO_TRY(co_await inodes_.read_stat_fields(id, inode_guard));
  }
  co_await volume_.locks.get_ranges().register_lock(make_lock_name(LockType::kInode, id.number));
  const WatcherList inode_watchers = inode_guard.get_watchers();
  if (use == ExclusiveUse::kExecute) {
    inode_guard = {};  // A writer keeps it, so that no seal precedes its count.
  } else if (fields.is_sealed) {
    co_return make_error(EPERM);
  } else if (fields.seals_on_close) {
    seal_candidates_.insert(id);
  }
  if (!is_executable(fields)) {
    if (use == ExclusiveUse::kExecute) {
      co_return make_error(EACCES);  // The mode has changed since the check of the kernel.
    }
    // A node that executes the file has lost the lock to the change of the mode, or has made it.
    if (!inode_watchers) {
      co_return {};
    }
  }
  const LockGuard guard =
      CO_TRY(co_await volume_.lock(LockType::kExecution, id.number, get_lock_mode(use)));
  const UseQuery query{
      id, use == ExclusiveUse::kExecute ? ExclusiveUse::kWrite : ExclusiveUse::kExecute};
  if (co_await client_.send_request(query, complete_watchers(volume_, guard.get_watchers())) ||
      (use == ExclusiveUse::kExecute &&
       co_await client_.send_request(query, complete_watchers(volume_, inode_watchers)))) {
    count_probe("fs.use_refused");
    co_return make_error(ETXTBSY);
  }
  co_return {};
}

Task<Result<>> UseExclusion::restore_uses(InodeId id) {
  const bool is_executing = has_use(id, ExclusiveUse::kExecute);
  // A writer that has the inode lock cached must get a new grant, which lists this node.
  if (is_executing && has_use_against_mode(id)) {
    const LockGuard guard =
        CO_TRY(co_await volume_.lock(LockType::kInode, id.number, LockMode::kExclusive));
  }
  if (is_executing || has_use_against_mode(id)) {
    const LockMode mode =
        get_lock_mode(is_executing ? ExclusiveUse::kExecute : ExclusiveUse::kWrite);
    const LockGuard guard = CO_TRY(co_await volume_.lock(LockType::kExecution, id.number, mode));
  }
  co_return {};
}

Task<bool> UseExclusion::has_remote_writer(const LockedInode& inode) {
  return client_.send_request(UseQuery{inode->get_id(), ExclusiveUse::kWrite},
                              inode.guard.get_watchers());
}

void UseExclusion::add_seal_candidate(InodeId id) {
  if (has_use(id, ExclusiveUse::kWrite)) {
    seal_candidates_.insert(id);
  }
}

Task<bool> UseExclusion::answer_query(UseQuery query) {
  for (int count = 0; count < kReleaseWaitCount && has_use(query.file, query.use); ++count) {
    co_await sleep_for(volume_.get_loop(), kReleaseWaitDuration);
  }
  co_return has_use(query.file, query.use);
}

bool UseExclusion::has_use(InodeId id, ExclusiveUse use) const {
  const OpenCounts counts = volume_.kernel_cache.get_open_counts(id);
  return (use == ExclusiveUse::kExecute ? counts.executing : counts.writable) > 0;
}

bool UseExclusion::has_use_against_mode(InodeId id) const {
  const std::shared_ptr<Inode> inode = inodes_.find(id.number);
  if (!inode) {
    return has_use(id, ExclusiveUse::kWrite) || has_use(id, ExclusiveUse::kExecute);
  }
  return has_use(
      id, is_executable(inode->get_fields()) ? ExclusiveUse::kWrite : ExclusiveUse::kExecute);
}

Task<Result<>> UseExclusion::prepare_downconversion(LockName name, LockMode /*granted_mode*/,
                                                    LockMode /*target_mode*/,
                                                    LockValue& /*value*/) {
  const std::optional<InodeId> id = references_.find(name.number);
  if (id && (has_use(*id, ExclusiveUse::kExecute) || has_use(*id, ExclusiveUse::kWrite))) {
    co_return co_await watches_.watch_lock(LockType::kExecution, *id);
  }
  co_return {};
}

}  // namespace rollfs
