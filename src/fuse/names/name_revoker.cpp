#include "fuse/names/name_revoker.h"

#include <unistd.h>

#include <map>

#include "base/probe.h"
#include "base/scope_exit.h"
#include "fuse/protocol/kernel_release.h"

namespace rollfs {
namespace {

// Blocking can stall a call that holds the kernel's lock on the directory until the names expire,
// so a revocation first gets this long to finish.
constexpr Duration kBlockingDelay = 5ms;
constexpr Duration kMaxBlockingDelay = 100ms;
constexpr Duration kDeadlockPollInterval = 1ms;
// An absent name is removed if its caller has not run by this time. Any other can be a mountpoint.
constexpr Duration kIdleNameRemovalDelay = 100ms;
constexpr Duration kRemovalPollInterval = 10ms;
// Covers the sweep of ReplyTracker. A name whose reply takes longer is added again.
constexpr Duration kExpectedProcessingDelay = 1s;

TimePoint get_absent_name_expiry(TimePoint now) {
  return get_kernel_expiry(now + kExpectedProcessingDelay, kAbsentNameTimeout);
}

void erase_slots(RecoveryRecord& record, const std::vector<RecoveryRecord::NameSlot>& slots) {
  for (const RecoveryRecord::NameSlot slot : slots) {
    record.erase_name(slot);
  }
}

void erase_expired_lookups(DirectoryState& directory, TimePoint now) {
  while (!directory.cached_lookups.empty() && directory.cached_lookups.front().expiry <= now) {
    directory.cached_lookups.pop_front();
  }
}

}  // namespace

// A daemon that takes over from release 1.1.1 does not see the INIT flags of the kernel.
NameRevoker::NameRevoker(EventLoop& loop, FuseChannel channel, WorkerThreads& workers,
                         InodeTable& table, ReplyTracker& replies,
                         AttributeInvalidator invalidate_attributes)
    : loop_(loop),
      channel_(channel),
      workers_(workers),
      table_(table),
      replies_(replies),
      invalidate_attributes_(std::move(invalidate_attributes)),
      can_expire_(is_kernel_at_least("6.2")),
      revocations_(loop) {}

// Only its stack exempts the holder of the directory's lock from a block that waits for that lock.
bool NameRevoker::try_add_absent_name(NameView name) {
  static const bool can_read_stacks = !read_thread_file(::getpid(), "stack").empty();
  const TimePoint now = loop_.get_time();
  return can_expire_ && can_read_stacks &&
         absent_names_.try_add_name(name, now, get_absent_name_expiry(now));
}

void NameRevoker::recover_absent_names(const std::map<RecoveryRecord::NameSlot, Name>& names) {
  for (const auto& [slot, name] : names) {
    absent_names_.add_element(name.parent,
                              {name.text, slot, get_absent_name_expiry(loop_.get_time())});
  }
  for (const KernelInodeId directory : absent_names_.list_directories()) {
    revoke_names_now(directory, NameBacking::kParent);
  }
}

Task<> NameRevoker::revoke_absent_names() {
  for (const KernelInodeId directory : absent_names_.list_directories()) {
    start_revocations(directory, NameBacking::kParent);
  }
  return revocations_.join();
}

void NameRevoker::record_cached_name(const TrackedReply& reply) {
  const TimePoint now = loop_.get_time();
  if (reply.name_timeout == kAbsentNameTimeout) {
    if (now > reply.send_time + kExpectedProcessingDelay && !try_add_absent_name(reply.name)) {
      absent_names_.add_element(reply.name.parent,
                                {.name = reply.name.text, .expiry = get_absent_name_expiry(now)});
    }
    return;
  }
  const TimePoint expiry = get_kernel_expiry(now, reply.name_timeout);
  latest_expiry_ = std::max(latest_expiry_, expiry);
  if (reply.name_backing == NameBacking::kInode) {
    TimePoint& name_expiry = table_.get_inode(reply.inode).name_expiry;
    name_expiry = std::max(name_expiry, expiry);
  } else {
    DirectoryState& directory = get_directory_state(table_.get_inode(reply.name.parent));
    erase_expired_lookups(directory, now);
    reply.visit_names(
        [&](const std::string& name) { directory.cached_lookups.push_back({name, expiry}); });
    directory.last_lookup_expiry = expiry;
  }
}

void NameRevoker::record_remote_change(KernelInodeId directory) {
  const TimePoint expiry =
      has_cached_names(directory, NameBacking::kParent)
          ? get_kernel_expiry(loop_.get_time(), kMaxCacheTimeout)
          : get_directory_state(table_.get_inode(directory)).last_lookup_expiry;
  outdated_lookup_expiry_ = std::max(outdated_lookup_expiry_, expiry);
}

void NameRevoker::record_remote_removal(KernelInodeId inode) {
  constexpr Duration kMaxCallDuration = 60s;  // Twice the longest stall.
  const KernelInode& state = table_.get_inode(inode);
  if (state.name_expiry == TimePoint() && !has_cached_names(inode, NameBacking::kInode)) {
    return;
  }
  get_outdated_names();
  for (const Name* name : state.names) {
    outdated_names_[*name] = loop_.get_time() + kMaxCallDuration;
  }
}

const std::map<Name, TimePoint>& NameRevoker::get_outdated_names() {
  if (const TimePoint now = loop_.get_time(); now >= next_sweep_time_) {
    next_sweep_time_ = now + kMaxCacheTimeout;
    std::erase_if(outdated_names_, [now](const auto& entry) { return entry.second <= now; });
  }
  return outdated_names_;
}

void NameRevoker::record_rename(uint32_t thread_id, KernelInodeId inode,
                                KernelInodeId source_parent, NameView target) {
  const bool is_backed_by_parent = !table_.get_inode(inode).is_directory &&
                                   has_cached_names(source_parent, NameBacking::kParent);
  const bool loses_backing =
      is_revoking(source_parent) || (is_backed_by_parent && source_parent != target.parent);
  if (!loses_backing && !is_backed_by_parent && !has_cached_names(inode, NameBacking::kInode)) {
    return;
  }
  // An unprocessed LOOKUP reply about the old name gives its timeout to the moved dentry.
  std::vector<TrackedReply> replies = replies_.list_replies(inode);
  std::erase_if(replies, [&](const TrackedReply& reply) {
    return reply.inode != inode || reply.name_timeout == 0s;
  });
  const bool needs_revocation = loses_backing || !replies.empty();
  const NameBacking backing =
      is_backed_by_parent || inode == 0 ? NameBacking::kParent : NameBacking::kInode;
  const TrackedReply rename{.thread_id = thread_id,
                            .inode = inode,
                            .name = {target.parent, std::string(target.text)},
                            .name_timeout = kMaxCacheTimeout,
                            .name_backing = backing};
  if (thread_id == 0) {
    record_cached_name(rename);  // The kernel's lock on the directory orders an expiry after it.
  } else {
    replies.push_back(rename);
    replies.back().number = replies_.get_next_event();
    replies_.add_reply(rename);
  }
  if (needs_revocation) {
    for (TrackedReply& reply : replies) {
      reply.name = rename.name;
    }
    start_revocation(target.parent, {{rename.name.text},
                                     get_kernel_expiry(loop_.get_time(), kMaxCacheTimeout),
                                     std::move(replies)});
    block_directory(target.parent);
  }
}

bool NameRevoker::has_cached_names(KernelInodeId inode, NameBacking backing) {
  const KernelInode& state = table_.get_inode(inode);
  if (!list_replies(inode, backing).empty()) {
    return true;
  }
  if (backing == NameBacking::kInode) {
    return state.name_expiry > loop_.get_time();
  }
  if (absent_names_.has_names(inode, loop_.get_time())) {
    return true;
  }
  if (!state.metadata.directory) {
    return false;
  }
  erase_expired_lookups(*state.metadata.directory, loop_.get_time());
  return !state.metadata.directory->cached_lookups.empty();
}

Task<> NameRevoker::revoke_names(KernelInodeId inode, NameBacking backing,
                                 std::function<bool()> may_deadlock) {
  const TimePoint start_time = loop_.get_time();
  const KernelInode& state = table_.get_inode(inode);
  if (backing == NameBacking::kInode && state.names.empty() &&
      state.name_expiry > loop_.get_time()) {
    // The kernel is dropping the name, or has already.
    const InodeId id = state.id;
    co_await sleep_until(state.name_expiry);
    inode = table_.find_inode(id);
  }
  for (const KernelInodeId parent : start_revocations(inode, backing)) {
    if (is_revoking(parent)) {
      const std::shared_ptr<DirectoryState> directory = table_.get_inode(parent).metadata.directory;
      co_await directory->revocations_finished.wait_until(start_time + kBlockingDelay);
      while (directory->revocation_count > 0 && !directory->is_blocked && may_deadlock &&
             !may_deadlock() && loop_.get_time() < start_time + kMaxBlockingDelay) {
        co_await directory->revocations_finished.wait_until(loop_.get_time() +
                                                            kDeadlockPollInterval);
      }
      block_directory(parent);
    }
  }
}

void NameRevoker::revoke_names_now(KernelInodeId inode, NameBacking backing) {
  for (const KernelInodeId parent : start_revocations(inode, backing)) {
    block_directory(parent);
  }
}

void NameRevoker::revoke_all_names() {
  for (KernelInodeId inode = FUSE_ROOT_ID; inode < table_.get_id_limit(); ++inode) {
    for (const NameBacking backing : {NameBacking::kInode, NameBacking::kParent}) {
      revoke_names_now(inode, backing);
    }
  }
}

bool NameRevoker::is_blocked(KernelInodeId directory) const {
  const std::shared_ptr<DirectoryState>& state = table_.get_inode(directory).metadata.directory;
  return state && state->is_blocked;
}

Task<> NameRevoker::wait_until_unblocked(KernelInodeId directory) {
  const std::shared_ptr<DirectoryState> state = table_.get_inode(directory).metadata.directory;
  while (state && state->is_blocked) {
    co_await state->revocations_finished.wait();
  }
}

std::vector<TrackedReply> NameRevoker::list_replies(KernelInodeId inode, NameBacking backing) {
  std::vector<TrackedReply> replies = replies_.list_replies(inode);
  std::erase_if(replies, [&](const TrackedReply& reply) {
    return reply.name_timeout == 0s || reply.name_backing != backing ||
           (backing == NameBacking::kInode ? reply.inode : reply.name.parent) != inode;
  });
  return replies;
}

std::vector<KernelInodeId> NameRevoker::start_revocations(KernelInodeId inode,
                                                          NameBacking backing) {
  if (!has_cached_names(inode, backing)) {
    return {};
  }
  std::map<KernelInodeId, Revocation> revocations;
  for (TrackedReply& reply : list_replies(inode, backing)) {
    revocations[reply.name.parent].replies.push_back(std::move(reply));
  }
  KernelInode& state = table_.get_inode(inode);
  const auto add_name = [&](KernelInodeId parent, std::string name, TimePoint expiry) {
    Revocation& revocation = revocations[parent];
    revocation.names.push_back(std::move(name));
    revocation.expiry = std::max(revocation.expiry, expiry);
  };
  if (backing == NameBacking::kInode) {
    for (const Name* name : state.names) {
      add_name(name->parent, name->text, state.name_expiry);
    }
    state.name_expiry = {};
  } else {
    for (auto& [name, expiry] : std::exchange(get_directory_state(state).cached_lookups, {})) {
      add_name(inode, std::move(name), expiry);
    }
    for (auto& [name, slot, expiry] : absent_names_.take_names(inode)) {
      add_name(inode, std::move(name), expiry);
      revocations[inode].absent_name_slots.push_back(slot);
    }
  }
  std::vector<KernelInodeId> parents;
  for (auto& [parent, revocation] : revocations) {
    // The kernel forgets a directory only after it has dropped the names in it.
    if (table_.get_inode(parent).is_directory) {
      start_revocation(parent, std::move(revocation));
      parents.push_back(parent);
    } else {
      erase_slots(table_.get_record(), revocation.absent_name_slots);
    }
  }
  return parents;
}

void NameRevoker::start_revocation(KernelInodeId parent, Revocation revocation) {
  revocations_.spawn_inline(expire_names(parent, std::move(revocation)));
}

bool NameRevoker::is_revoking(KernelInodeId directory) const {
  const std::shared_ptr<DirectoryState>& state = table_.get_inode(directory).metadata.directory;
  return state && state->revocation_count > 0;
}

void NameRevoker::block_directory(KernelInodeId directory) {
  if (is_revoking(directory)) {
    count_probe("fuse.directory_blocked");
    get_directory_state(table_.get_inode(directory)).is_blocked = true;
    invalidate_attributes_(directory);
  }
}

Task<> NameRevoker::expire_names(KernelInodeId parent, Revocation revocation) {
  ++get_directory_state(table_.get_inode(parent)).revocation_count;
  const ScopeExit finish_revocation([directory = table_.get_inode(parent).metadata.directory] {
    if (--directory->revocation_count == 0) {
      directory->is_blocked = false;
      directory->revocations_finished.notify_all();
    }
  });
  // A reply that is processed after the expiry of its name would give it a new timeout.
  const TimePoint start_time = loop_.get_time();
  co_await replies_.wait_until_processed(revocation.replies, start_time + kIdleNameRemovalDelay);
  for (const TrackedReply& reply : revocation.replies) {
    co_await wait_for_caller(reply, start_time);
    reply.visit_names([&](const std::string& name) { revocation.names.push_back(name); });
    for (const ListedFile& file : reply.get_listed_files()) {
      invalidate_attributes_(file.inode);  // See KernelMetadataCache::revoke_attributes().
    }
    revocation.expiry =
        std::max(revocation.expiry, get_kernel_expiry(loop_.get_time(), reply.name_timeout));
  }
  bool is_expired = false;
  if (can_expire_) {
    const std::shared_ptr<WorkerThreads::Job> job =
        workers_.start_job([channel = channel_, parent, names = std::move(revocation.names)] {
          for (const std::string& name : names) {
            channel.expire_name(parent, name);
          }
        });
    is_expired = co_await job->wait_until(revocation.expiry);
  }
  if (!is_expired) {
    count_probe("fuse.name_revoked_by_expiry");
    co_await sleep_until(revocation.expiry);
  }
  erase_slots(table_.get_record(), revocation.absent_name_slots);
}

// Returns when `reply` is processed, or its dentry is removed. A missing dentry proves nothing:
// some kernels search before they lock the parent, and miss one that the caller has yet to insert.
Task<> NameRevoker::wait_for_caller(TrackedReply reply, TimePoint start_time) {
  TimePoint deadline = reply.inode != 0 || reply.listed_files ? TimePoint::max()
                                                              : start_time + kIdleNameRemovalDelay;
  const auto was_found = std::make_shared<bool>(false);
  std::shared_ptr<WorkerThreads::Job> removal;
  const std::vector replies = {reply};
  while (!co_await replies_.wait_until_processed(replies, deadline)) {
    if (!removal || removal->is_finished()) {
      if (*was_found) {
        count_probe("fuse.name_of_late_caller_removed");
        co_return;
      }
      removal = workers_.start_job([channel = channel_, name = reply.name, was_found] {
        *was_found = channel.invalidate_name(name.parent, name.text);
      });
    }
    deadline = loop_.get_time() + kRemovalPollInterval;
  }
}

}  // namespace rollfs
