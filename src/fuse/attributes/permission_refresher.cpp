#include "fuse/attributes/permission_refresher.h"

#include <unistd.h>

#include "base/probe.h"
#include "fuse/caller/thread_sampling.h"
#include "fuse/names/inode_paths.h"
#include "fuse/worker/internal_call.h"

namespace rollfs {
namespace {

constexpr int kDiscardCountBeforeForcing = 2;
// Applies only if this daemon may not force the attributes.
constexpr int kMaxDiscardCount = 500;
constexpr Duration kRetryDelay = 500us;
constexpr Duration kJobPollInterval = 1ms;
// The worker can wait in the kernel for a lock on its path that a caller holds. Elapsed time does
// not prove that on a busy CPU, so this many consecutive polls must find it asleep without a
// request.
constexpr int kMaxBlockedPollCount = 1000;

}  // namespace

bool PermissionRefresher::needs_refresh(const PendingRequest& request, const Reply& reply) const {
  return find_link_removal(request, reply) != 0 || has_new_permissions(request, reply);
}

KernelInodeId PermissionRefresher::find_link_removal(const PendingRequest& request,
                                                     const Reply& reply) const {
  const bool is_lookup = request.header.opcode == FUSE_LOOKUP;
  if (!is_lookup && request.header.opcode != FUSE_GETATTR) {
    return 0;
  }
  const KernelInodeId inode = is_lookup ? request.entry_inode : request.header.nodeid;
  const LinkRemoval& removal = dependencies_.table.get_inode(inode).metadata.link_removal;
  if (removal.request_id == 0 ||
      (removal.is_processed && (!is_lookup || request.has_refreshed_permissions)) ||
      is_internal_caller(request.header.pid)) {
    return 0;
  }
  const fuse_attr& attributes = is_lookup ? std::get<fuse_entry_out>(reply.body).attr
                                          : std::get<fuse_attr_out>(reply.body).attr;
  return attributes.nlink > 0 ? inode : 0;
}

Task<> PermissionRefresher::wait_until_processed(LinkRemoval removal) {
  while (std::ranges::any_of(dependencies_.requests, [&](const Request& request) {
    return request.header.unique == removal.request_id;
  })) {
    co_await sleep_for(dependencies_.loop, kRetryDelay);
  }
  for (ProgressDetector progress;;) {
    const std::optional<ThreadActivity> activity =
        co_await sample_thread_activity(dependencies_.workers, removal.thread_id, TimePoint::max());
    if (!activity || progress.add_sample(*activity)) {
      co_return;
    }
    co_await sleep_for(dependencies_.loop, kRetryDelay);
  }
}

Task<> PermissionRefresher::refresh_link_count(PendingRequest& request, KernelInodeId inode) {
  LinkRemoval& current = dependencies_.table.get_inode(inode).metadata.link_removal;
  const LinkRemoval removal = current;
  if (!removal.is_processed) {
    co_await wait_until_processed(removal);
  }
  if (current.request_id == removal.request_id) {
    current.is_processed = true;
  }
  if (request.header.opcode == FUSE_LOOKUP &&
      !std::exchange(request.has_refreshed_permissions, true)) {
    co_await wait_for_refresh(inode);
    start_refresh(inode, /*may_use_path=*/false);  // The caller can hold a lock on that path.
    co_await wait_for_refresh(inode);
    if (current.request_id == removal.request_id) {
      current = {};
    }
  }
}

bool PermissionRefresher::has_new_permissions(const PendingRequest& request,
                                              const Reply& reply) const {
  if (request.header.opcode != FUSE_GETATTR || request.is_size_query() ||
      request.has_refreshed_permissions) {
    return false;
  }
  const AttributeTracker& tracker =
      dependencies_.table.get_inode(request.header.nodeid).metadata.attributes;
  return !tracker.has_stored_permissions(std::get<fuse_attr_out>(reply.body).attr) &&
         !is_internal_caller(request.header.pid);
}

Task<> PermissionRefresher::refresh_permissions(PendingRequest& request, const Reply& reply) {
  if (const KernelInodeId inode = find_link_removal(request, reply)) {
    co_await refresh_link_count(request, inode);
    co_return;
  }
  const KernelInodeId inode = request.header.nodeid;
  co_await wait_for_refresh(inode);  // It may store permissions that are older than `request`.
  const bool is_needed = has_new_permissions(request, reply);
  request.has_refreshed_permissions = true;
  if (!is_needed) {
    co_return;
  }
  start_refresh(inode, /*may_use_path=*/true);
  co_await wait_for_refresh(inode);
}

void PermissionRefresher::start_refresh(KernelInodeId inode, bool may_use_path) {
  if (const auto [entry, is_new] = refreshes_.try_emplace(inode); is_new) {
    entry->second = std::make_shared<Refresh>();
    tasks_.spawn(run_refresh(inode, may_use_path, entry->second));
  }
}

Task<> PermissionRefresher::wait_for_refresh(KernelInodeId inode) {
  if (const auto found = refreshes_.find(inode); found != refreshes_.end()) {
    const std::shared_ptr<Refresh> refresh = found->second;
    while (!refresh->is_finished) {
      co_await refresh->finished.wait();
    }
  }
}

RefetchOutcome PermissionRefresher::repeat_refetch(const MountedFile& file, Refresh& refresh) {
  refresh.thread_id = static_cast<uint32_t>(::gettid());
  RefetchOutcome outcome = refetch_permissions(file);
  while (outcome == RefetchOutcome::kDiscarded && !refresh.is_finished &&
         (++refresh.discard_count < kMaxDiscardCount ||
          refresh.forced_outcome != RefetchOutcome::kUnreachable)) {
    std::this_thread::sleep_for(kRetryDelay);
    outcome = refresh.forced_outcome == RefetchOutcome::kStored ? RefetchOutcome::kStored
                                                                : refetch_permissions(file);
  }
  refresh.thread_id = 0;
  return outcome;
}

Task<> PermissionRefresher::run_refresh(KernelInodeId inode, bool may_use_path,
                                        std::shared_ptr<Refresh> refresh) {
  count_probe("fuse.permissions_refetched");
  EventLoop& loop = dependencies_.loop;
  InodeTable& table = dependencies_.table;
  const MountedFile file{dependencies_.device_number, table.get_node_id(inode),
                         table.get_inode(inode).id,
                         may_use_path ? build_inode_path(table, inode) : ""};
  const uint32_t change_count =
      table.get_inode(inode).metadata.attributes.get_permission_change_count();
  const auto outcome = std::make_shared<RefetchOutcome>(RefetchOutcome::kDiscarded);
  const std::shared_ptr<WorkerThreads::Job> job = dependencies_.workers.start_job(
      [file, refresh, outcome] { *outcome = repeat_refetch(file, *refresh); });
  int blocked_poll_count = 0;
  for (bool is_forcing = false; !job->is_finished() && blocked_poll_count < kMaxBlockedPollCount;) {
    if (refresh->discard_count >= kDiscardCountBeforeForcing && !std::exchange(is_forcing, true)) {
      count_probe("fuse.permissions_forced");
      dependencies_.workers.start_job(
          [file, refresh] { refresh->forced_outcome = force_attributes(file); });
    }
    if (!co_await job->wait_until(loop.get_time() + kJobPollInterval)) {
      blocked_poll_count = co_await is_worker_blocked(*refresh) ? blocked_poll_count + 1 : 0;
    }
  }
  // After a second change, the reply that the kernel has stored need not be the last one. For an
  // unreachable inode, a repetition would only delay each GETATTR.
  AttributeTracker& tracker = table.get_inode(inode).metadata.attributes;
  if (job->is_finished() && *outcome != RefetchOutcome::kDiscarded &&
      (may_use_path || *outcome == RefetchOutcome::kStored) &&
      table.get_inode(inode).id == file.id &&
      tracker.get_permission_change_count() - change_count <= 1) {
    tracker.record_stored_permissions();
  }
  refreshes_.erase(inode);
  refresh->is_finished = true;
  refresh->finished.notify_all();
}

Task<bool> PermissionRefresher::is_worker_blocked(const Refresh& refresh) const {
  if (refresh.thread_id == 0 || has_running_request(refresh)) {
    co_return false;
  }
  const std::optional<ThreadActivity> activity =
      co_await sample_thread_activity(dependencies_.workers, refresh.thread_id, TimePoint::max());
  co_return !activity || !activity->is_runnable;
}

bool PermissionRefresher::has_running_request(const Refresh& refresh) const {
  return std::ranges::any_of(dependencies_.requests, [&](const PendingRequest& request) {
    return request.header.pid == refresh.thread_id && request.state == RequestState::kRunning;
  });
}

}  // namespace rollfs
