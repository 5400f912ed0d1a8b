#include "fuse/names/link_count_refresher.h"

#include "fuse/host/thread_sampling.h"

namespace rollfs {
namespace {

constexpr Duration kRetryDelay = 500us;

}  // namespace

KernelInodeId LinkCountRefresher::find_link_removal(const PendingRequest& request,
                                                    const Reply& reply) const {
  const bool is_lookup = request.header.opcode == FUSE_LOOKUP;
  if (!is_lookup && request.header.opcode != FUSE_GETATTR) {
    return 0;
  }
  const KernelInodeId inode = is_lookup ? request.entry_inode : request.header.nodeid;
  const LinkRemoval& removal = table_.get_inode(inode).metadata.link_removal;
  if (removal.request_id == 0 ||
      (removal.is_processed && (!is_lookup || request.has_refreshed_permissions)) ||
      request.worker_job) {
    return 0;
  }
  const fuse_attr& attributes = is_lookup ? std::get<fuse_entry_out>(reply.body).attr
                                          : std::get<fuse_attr_out>(reply.body).attr;
  return attributes.nlink > 0 ? inode : 0;
}

Task<> LinkCountRefresher::wait_until_processed(LinkRemoval removal) {
  while (std::ranges::any_of(requests_, [&](const Request& request) {
    return request.header.unique == removal.request_id;
  })) {
    co_await sleep_for(loop_, kRetryDelay);
  }
  for (ProgressDetector progress;;) {
    const std::optional<ThreadActivity> activity =
        co_await sample_thread_activity(workers_, removal.thread_id, TimePoint::max());
    if (!activity || progress.add_sample(*activity)) {
      co_return;
    }
    co_await sleep_for(loop_, kRetryDelay);
  }
}

Task<> LinkCountRefresher::refresh_link_count(PendingRequest& request, KernelInodeId inode) {
  LinkRemoval& current = table_.get_inode(inode).metadata.link_removal;
  const LinkRemoval removal = current;
  if (!removal.is_processed) {
    co_await wait_until_processed(removal);
  }
  if (current.request_id == removal.request_id) {
    current.is_processed = true;
  }
  if (request.header.opcode == FUSE_LOOKUP &&
      !std::exchange(request.has_refreshed_permissions, true)) {
    // The caller can hold a lock on the path.
    co_await permissions_.store_permissions(inode, /*may_walk_path=*/false);
    if (current.request_id == removal.request_id) {
      current = {};
    }
  }
}

}  // namespace rollfs
