#include "fuse/names/permission_synchronizer.h"

#include "base/probe.h"
#include "fs/open_files/permission_exchange.h"
#include "fuse/host/process_status.h"
#include "fuse/state/write_back_barrier.h"

namespace rollfs {
namespace {

using enum WorkerJobKind;

constexpr StateSection kRefreshSection{"fuse.permission_refresh"};
constexpr int kDiscardCountBeforeForcing = 2;
// Not counting those during a request that holds the kernel's lock on the inode.
constexpr int kMaxDiscardCount = 5000;
constexpr Duration kRetryDelay = 500us;
constexpr Duration kPollInterval = 1ms;
constexpr Duration kMaxPollInterval = 100ms;
// Other locks of the kernel cause the same sleep as that of the inode, but only briefly.
constexpr Duration kLockPassTimeout = 3ms;
// A path walk can wait for a lock that the caller holds.
constexpr Duration kPathWalkTimeout = 1s;
// Ends the wait of another node for a stopped worker.
constexpr Duration kUpdateTimeout = 5s;

// Returns the inode of which `request` may need the owner, and whose lock its caller holds, or 0.
KernelInodeId find_owned_inode(const Request& request) {
  switch (request.header.opcode) {
    case FUSE_SETATTR:
    case FUSE_SETXATTR:
    case FUSE_REMOVEXATTR:
      return request.is_truncation() ? 0 : request.header.nodeid;
    case FUSE_LINK:
      return request.get_argument<fuse_link_in>().oldnodeid;
    default:
      return 0;
  }
}

// The kernel can discard the LOOKUP `reply`, and checks the sticky bit against the stored owner.
bool has_unstored_owner(const AttributeTracker& tracker, const Reply& reply) {
  return !tracker.has_stored_ownership() ||
         tracker.get_permissions().user_id != std::get<fuse_entry_out>(reply.body).attr.uid;
}

// The attributes of a directory need more locks, and the access rules of a file its whole record.
Task<Result<Permissions>> read_permissions(Filesystem& filesystem, InodeId id, bool is_directory) {
  if (is_directory) {
    co_return CO_TRY(co_await filesystem.read_access_rules(id)).permissions;
  }
  const Attributes file = CO_TRY(co_await filesystem.get_attributes(id));
  co_return Permissions{file.mode, file.user_id, file.group_id};
}

// The kernel can forget the inode meanwhile. A new reference would also refresh its size.
Task<Result<Permissions>> protect_and_read(Filesystem& filesystem, InodeId id, bool is_directory) {
  if (id == kRootInode) {
    co_return co_await read_permissions(filesystem, id, is_directory);
  }
  const ReclaimBlocker blocker = CO_TRY(co_await filesystem.block_reclaim(id));
  co_return co_await read_permissions(filesystem, id, is_directory);
}

}  // namespace

PermissionSynchronizer::PermissionSynchronizer(const Dependencies& dependencies)
    : dependencies_(dependencies), can_inspect_all_callers_(sees_all_processes()) {}

bool PermissionSynchronizer::needs_preparation(const PendingRequest& request,
                                               const Result<Reply>& reply) const {
  if (request.worker_job || request.has_refreshed_permissions) {
    return false;
  }
  if (!reply) {  // See OwnerChecker::get_refusal_code().
    return reply.error().code == ESTALE && find_owned_inode(request) != 0;
  }
  if (request.header.opcode == FUSE_LOOKUP && !can_inspect_all_callers_) {
    const KernelInode& inode = dependencies_.table.get_inode(request.entry_inode);
    return inode.lookup_count > 1 && (inode.metadata.attributes.is_inherited()
                                          ? inode.is_directory || inode.open_count > 0
                                          : has_unstored_owner(inode.metadata.attributes, *reply));
  }
  return request.header.opcode == FUSE_GETATTR && !request.is_size_query() &&
         !reply->has_outdated_size &&
         !get_tracker(request.header.nodeid)
              .has_stored_permissions(std::get<fuse_attr_out>(reply->body).attr);
}

Task<bool> PermissionSynchronizer::prepare_reply(PendingRequest& request, Result<Reply>& reply) {
  if (!reply) {
    co_return co_await verify_ownership(find_owned_inode(request));
  }
  request.has_refreshed_permissions = true;
  if (request.header.opcode == FUSE_LOOKUP) {  // Its caller can hold a lock on the path.
    if (get_tracker(request.entry_inode).is_inherited()) {
      co_await read_inherited_ownership(request.entry_inode, /*may_walk_path=*/false);
    } else {
      co_await store_permissions(request.entry_inode, /*may_walk_path=*/false);
    }
    co_return false;
  }
  const KernelInodeId inode = request.header.nodeid;
  const fuse_attr& attributes = std::get<fuse_attr_out>(reply->body).attr;
  dependencies_.metadata_cache.expect_permissions(
      inode, {attributes.mode, attributes.uid, attributes.gid});
  if (co_await try_pass_lock(inode) ||
      co_await store_permissions(inode) != StoreOutcome::kDiscarded) {
    co_return false;
  }
  reply = make_error(ESTALE, "the kernel has discarded {} replies with new permissions",
                     kMaxDiscardCount);
  co_return true;
}

// The request holds the lock, so the next holder is checked against what is stored now. The kernel
// repeats a call with a path, but not one with a descriptor.
Task<bool> PermissionSynchronizer::verify_ownership(KernelInodeId inode) {
  count_probe("fuse.ownership_verified");
  if (get_tracker(inode).is_inherited()) {  // The kernel still has the owner that it has checked.
    co_await read_inherited_ownership(inode, /*may_walk_path=*/true);
    co_return get_tracker(inode).is_inherited();
  }
  const std::shared_ptr<WorkerJob> job = dependencies_.worker.start_job(kFetchPermissions, inode);
  if (co_await job->wait_until(dependencies_.loop.get_time() + kPathWalkTimeout) &&
      job->get_result().error_code == 0) {
    get_tracker(inode).record_locked_ownership(job->get_result().cached.permissions);
  }
  co_return true;
}

Task<> PermissionSynchronizer::read_inherited_ownership(KernelInodeId inode, bool may_walk_path) {
  const std::shared_ptr<WorkerJob> job = dependencies_.worker.start_job(
      {kReadCachedAttributes, inode}, {.may_walk_path = may_walk_path});
  if (co_await job->wait_until(dependencies_.loop.get_time() + kPathWalkTimeout) &&
      job->get_result().error_code == 0 && get_tracker(inode).is_inherited()) {
    get_tracker(inode).record_locked_ownership(job->get_result().cached.permissions);
  }
}

// The SETATTR alone would deadlock with a caller that holds the lock of the inode.
Task<StoreOutcome> PermissionSynchronizer::store_permissions(KernelInodeId inode,
                                                             bool may_walk_path) {
  count_probe("fuse.permissions_refetched");
  std::shared_ptr<WorkerJob> forced_job;
  for (int count = 0, unexplained_count = 0; unexplained_count < kMaxDiscardCount; ++count) {
    if (count == kDiscardCountBeforeForcing) {
      count_probe("fuse.permissions_forced");
      forced_job = dependencies_.worker.start_job({kForcePermissions, inode},
                                                  {.may_walk_path = may_walk_path});
    }
    const StoreOutcome outcome =
        co_await run_job({kFetchPermissions, inode}, may_walk_path, kPathWalkTimeout);
    if (outcome != StoreOutcome::kDiscarded) {
      co_return outcome;
    }
    unexplained_count +=
        has_request([&](const Request& request) { return holds_inode_lock(request, inode); }) ? 0
                                                                                              : 1;
    co_await sleep_for(dependencies_.loop, kRetryDelay);
    if (forced_job && forced_job->is_finished() && forced_job->get_result().error_code == 0) {
      co_return StoreOutcome::kStored;
    }
  }
  co_return StoreOutcome::kDiscarded;
}

bool PermissionSynchronizer::needs_lock_pass(KernelInodeId inode) const {
  // nfsd acts with credentials that /proc does not show.
  if (can_inspect_all_callers_ && !dependencies_.table.is_exported()) {
    return false;
  }
  AttributeTracker& tracker = get_tracker(inode);
  return !tracker.get_locked_ownership() || (dependencies_.table.get_inode(inode).is_directory &&
                                             !tracker.get_directory_rules().is_check_valid());
}

Task<bool> PermissionSynchronizer::try_pass_lock(KernelInodeId inode) {
  co_return needs_lock_pass(inode) &&
      co_await run_job({kForcePermissions, inode}, /*may_walk_path=*/true, kLockPassTimeout) ==
          StoreOutcome::kStored;
}

Task<> PermissionSynchronizer::accept_update(Attributes attributes, uint64_t version) {
  InodeTable& table = dependencies_.table;
  const KernelInodeId inode = table.find_inode(attributes.id);
  if (inode == 0 || version <= table.get_inode(inode).metadata.pushed_version) {
    co_return;
  }
  table.get_inode(inode).metadata.pushed_version = version;
  dependencies_.metadata_cache.expect_permissions(
      inode, {attributes.mode, attributes.user_id, attributes.group_id});
  attributes.max_cache_duration = 0s;
  pushed_attributes_[inode] = &attributes;
  const ScopeExit end_update([&] {
    std::erase_if(pushed_attributes_,
                  [&](const auto& entry) { return entry.second == &attributes; });
  });
  if (!co_await try_store_update(inode) && table.find_inode(attributes.id) == inode) {
    count_probe("fuse.permission_update_deferred");
    request_refresh(inode);
  }
}

// A call that holds the kernel's lock can be waiting for the sender. A blocked SETATTR is queued on
// that lock, so it still precedes the later checks of the owner.
Task<bool> PermissionSynchronizer::try_store_update(KernelInodeId inode) {
  const auto try_job = [&](WorkerJobKind kind) {
    return run_job({kind, inode}, /*may_walk_path=*/false, kLockPassTimeout);
  };
  const bool passes_lock = needs_lock_pass(inode);
  co_return co_await try_job(passes_lock ? kForcePushedPermissions : kFetchPushedPermissions) ==
          StoreOutcome::kStored ||
      co_await try_job(passes_lock ? kFetchPushedPermissions : kForcePushedPermissions) ==
          StoreOutcome::kStored;
}

// The sender holds its kernel's lock on the inode, for which a local truncation can be waiting, and
// the kernel stores no attributes during that. So the wait has a timeout.
Task<> PermissionSynchronizer::refresh_open_file(KernelInodeId inode) {
  constexpr Duration kTimeout = 1s;
  const std::shared_ptr<WaitQueue> finished = request_refresh(inode);
  co_await finished->wait_until(dependencies_.loop.get_time() + kTimeout);
}

const Attributes* PermissionSynchronizer::find_pushed_attributes(const Request& request) const {
  if (!request.is_from_job(kFetchPushedPermissions) &&
      !request.is_from_job(kForcePushedPermissions)) {
    return nullptr;
  }
  const auto found = pushed_attributes_.find(request.header.nodeid);
  return found == pushed_attributes_.end() ||
                 found->second->id != dependencies_.table.get_inode(found->first).id
             ? nullptr
             : found->second;
}

void PermissionSynchronizer::refresh_all_inodes(Filesystem& filesystem) {
  needs_sweep_ = true;
  resume_refresh(filesystem);
}

void PermissionSynchronizer::resume_refresh(Filesystem& filesystem) {
  if (needs_sweep_ && sweep_.get_task_count() == 0) {
    sweep_.spawn(run_sweeps(filesystem));
  }
}

void PermissionSynchronizer::save_state(StateWriter& writer) const {
  if (sweep_.get_task_count() + refreshes_.get_task_count() > 0) {
    writer.write_section(kRefreshSection, [&] { writer.write(true); });
  }
}

void PermissionSynchronizer::restore_state(StateReader& reader) {
  reader.read_section(kRefreshSection, [&] { reader.read_into(needs_sweep_); });
}

Task<> PermissionSynchronizer::wait_for_read() {
  while (is_reading_) {
    co_await sleep_for(dependencies_.loop, kPollInterval);
  }
}

void PermissionSynchronizer::detach_filesystem() {
  sweep_.cancel_all();
  is_reading_ = false;
  refreshes_.cancel_all();
  next_refreshes_.clear();
}

bool PermissionSynchronizer::has_request(
    const std::function<bool(const Request&)>& predicate) const {
  return std::ranges::any_of(dependencies_.requests, predicate);
}

// The kernel either stores the reply of the job or has discarded it. In both cases it discards
// every earlier reply from then on, except that to a SETATTR.
Task<StoreOutcome> PermissionSynchronizer::run_job(WorkerJobKey key, bool may_walk_path,
                                                   Duration max_blocked_duration) {
  const auto& [loop, worker, table, requests, metadata_cache, is_paused] = dependencies_;
  const bool is_pushed = key.kind == kFetchPushedPermissions || key.kind == kForcePushedPermissions;
  const bool is_forced = key.kind == kForcePermissions || key.kind == kForcePushedPermissions;
  const InodeId id = table.get_inode(key.inode).id;
  const uint32_t change_count = get_tracker(key.inode).get_permission_change_count();
  if (!is_forced) {
    co_await metadata_cache.wait_for_replies(key.inode, FUSE_SETATTR);
  }
  const std::shared_ptr<WorkerJob> job = worker.start_job(key, {.may_walk_path = may_walk_path});
  const TimePoint start_time = loop.get_time();
  const TimePoint deadline = is_pushed ? start_time + kUpdateTimeout : TimePoint::max();
  for (Duration blocked_duration{0}, interval = kPollInterval;
       !co_await job->wait_until(loop.get_time() + interval);) {
    const bool is_blocked = worker.is_waiting_for_lock(key) || (is_forced && !job->is_started()) ||
                            (is_pushed && has_request([&](const Request& request) {
                               return request.worker_job == key;
                             }));
    blocked_duration =
        is_blocked ? blocked_duration + (blocked_duration > 0s ? interval : kPollInterval) : 0s;
    if (blocked_duration >= max_blocked_duration || loop.get_time() >= deadline) {
      co_return StoreOutcome::kBlocked;
    }
    // Each poll reads /proc, so a fixed rate would keep overloaded CPUs overloaded.
    interval = std::clamp<Duration>((loop.get_time() - start_time) / 4, kPollInterval,
                                    is_blocked ? max_blocked_duration / 3 : kMaxPollInterval);
  }
  const WorkerResult& result = job->get_result();
  const KernelAttributes& cached = result.cached;
  if (result.error_code == 0 && !is_forced &&
      (cached.permissions != result.fetched.permissions ||
       (cached.link_count == 0 && result.fetched.link_count > 0))) {
    co_return StoreOutcome::kDiscarded;
  }
  AttributeTracker& tracker = get_tracker(key.inode);
  if (result.error_code == 0 && table.get_inode(key.inode).id == id &&
      tracker.get_permission_change_count() == change_count &&
      cached.permissions == tracker.get_permissions()) {
    tracker.record_stored_permissions();
  }
  co_return result.error_code == 0 ? StoreOutcome::kStored : StoreOutcome::kUnreachable;
}

std::shared_ptr<WaitQueue> PermissionSynchronizer::request_refresh(KernelInodeId inode) {
  const auto [entry, is_new] = next_refreshes_.try_emplace(inode);
  if (!entry->second) {
    entry->second = std::make_shared<WaitQueue>();
  }
  if (is_new) {
    refreshes_.spawn(run_requested_refreshes(inode));
  }
  return entry->second;
}

Task<> PermissionSynchronizer::run_requested_refreshes(KernelInodeId inode) {
  while (const std::shared_ptr<WaitQueue> finished = std::move(next_refreshes_.at(inode))) {
    co_await run_refresh(inode);
    finished->notify_all();
  }
  next_refreshes_.erase(inode);
}

Task<> PermissionSynchronizer::run_refresh(KernelInodeId inode) {
  co_await store_permissions(inode);
  co_await try_pass_lock(inode);
}

Task<> PermissionSynchronizer::run_sweeps(Filesystem& filesystem) {
  while (std::exchange(needs_sweep_, false)) {
    co_await run_sweep(filesystem);
  }
}

// Directories and open files come first, since most other inodes are looked up before their use.
Task<> PermissionSynchronizer::run_sweep(Filesystem& filesystem) {
  const InodeTable& table = dependencies_.table;
  std::deque<InodeId> ids;
  for (KernelInodeId inode = FUSE_ROOT_ID; inode < table.get_id_limit(); ++inode) {
    if (const KernelInode& state = table.get_inode(inode);
        state.has_reference || inode == FUSE_ROOT_ID) {
      ids.insert(state.is_directory || state.open_count > 0 ? ids.begin() : ids.end(), state.id);
    }
  }
  for (const InodeId id : ids) {
    co_await sleep_for(dependencies_.loop, 0s);  // Lets the reactor poll.
    while (dependencies_.is_paused()) {
      co_await sleep_for(dependencies_.loop, kPollInterval);
    }
    if (table.find_inode(id) == 0) {
      continue;
    }
    is_reading_ = true;
    const Result<Permissions> permissions = co_await protect_and_read(
        filesystem, id, table.get_inode(table.find_inode(id)).is_directory);
    is_reading_ = false;
    const KernelInodeId inode = table.find_inode(id);
    if (!permissions || inode == 0) {
      continue;
    }
    Permissions stored = get_tracker(inode).get_permissions();
    if (stored.mode == 0 || !get_tracker(inode).has_stored_permissions()) {
      stored = (co_await dependencies_.worker.run_job({kReadCachedAttributes, inode},
                                                      {.may_walk_path = false}))
                   .cached.permissions;
    }
    if (stored.mode != 0 && PermissionExchange::needs_publication(stored, *permissions) &&
        table.find_inode(id) == inode) {
      co_await run_refresh(inode);
    }
  }
}

}  // namespace rollfs
