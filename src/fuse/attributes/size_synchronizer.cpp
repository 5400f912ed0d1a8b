#include "fuse/attributes/size_synchronizer.h"

#include <atomic>

#include "base/log.h"
#include "base/probe.h"
#include "fuse/names/inode_paths.h"

namespace rollfs {
namespace {

// Only a concurrent change of the file makes the kernel discard a refetched size.
constexpr int kMaxRefetchCount = 100;
// How long a refetch delays later updates. Their sender can be the node whose lock it needs.
constexpr Duration kRefetchTimeSlice = 20ms;
constexpr Duration kMinProbeInterval = 1ms;
constexpr Duration kInodeCreationPollInterval = 200us;

}  // namespace

void SizeSynchronizer::start_update(KernelInodeId inode, uint64_t size, bool may_have_shrunk) {
  const CachedSize& cached = dependencies_.sizes.get_state(inode);
  const bool needs_refetch = may_have_shrunk && cached.max_size > size;
  if (!needs_refetch && !updates_.contains(inode) && !dependencies_.sizes.is_updating(inode) &&
      (size <= cached.min_size || (try_raise_inline(inode, size) && cached.is_locked()))) {
    return;
  }
  std::shared_ptr<Update>& update = updates_[inode];
  if (!update) {
    update = std::make_shared<Update>();
  }
  update->size = size;
  update->needs_refetch |= needs_refetch;
  start_task(inode, std::shared_ptr(update));
}

void SizeSynchronizer::start_refetch(KernelInodeId inode) {
  const auto found = updates_.find(inode);
  start_update(inode, found != updates_.end() ? found->second->size : 0, /*may_have_shrunk=*/true);
}

void SizeSynchronizer::start_forced_update(KernelInodeId inode) {
  if (forced_inodes_.insert(inode).second) {
    tasks_.spawn_inline(run_forced_update(inode, make_mounted_file(inode)));
  }
}

Task<> SizeSynchronizer::run_forced_update(KernelInodeId inode, MountedFile file) {
  count_probe("fuse.open_size_forced");
  const std::shared_ptr<WorkerThreads::Job> job = dependencies_.workers.start_job(
      [file, channel = dependencies_.channel] { force_size(file, channel); });
  co_await job->wait();
  forced_inodes_.erase(inode);
}

MountedFile SizeSynchronizer::make_mounted_file(KernelInodeId inode) const {
  InodeTable& table = dependencies_.table;
  return {dependencies_.device_number, table.get_node_id(inode), table.get_inode(inode).id,
          build_inode_path(table, inode)};
}

// A STORE waits for the lock of a page, which only a readable descriptor can hold for long.
bool SizeSynchronizer::try_raise_inline(KernelInodeId inode, uint64_t size) {
  const OpenCounts counts = descriptors_.get_counts(inode);
  CachedSize& cached = dependencies_.sizes.get_state(inode);
  if (counts.write_only < counts.total || cached.forced_size ||
      dependencies_.pages.has_pages(inode) || !dependencies_.channel.invalidate_attributes(inode)) {
    return false;
  }
  count_probe("fuse.open_size_raised_inline");
  dependencies_.channel.raise_size(inode, size);
  cached.raise_to(size);
  cached.confirm_size(size);
  return true;
}

void SizeSynchronizer::start_task(KernelInodeId inode, const std::shared_ptr<Update>& update) {
  update->requested_number = ++last_update_number_;
  if (!std::exchange(update->is_running, true)) {
    tasks_.spawn(run_updates(inode, update));
  }
}

uint64_t SizeSynchronizer::get_update_number(KernelInodeId inode) const {
  const auto found = updates_.find(inode);
  return found != updates_.end() && found->second->is_running ? found->second->requested_number : 0;
}

Task<bool> SizeSynchronizer::wait_for_update(KernelInodeId inode, uint64_t number,
                                             TimePoint deadline) {
  const auto found = updates_.find(inode);
  if (found == updates_.end()) {
    co_return true;
  }
  const std::shared_ptr<Update> update = found->second;
  while (update->completed_number < number) {
    if (deadline == TimePoint::max()) {
      co_await update->completed.wait();
    } else if (!co_await update->completed.wait_until(deadline)) {
      co_return false;
    }
  }
  co_return true;
}

void SizeSynchronizer::record_locked_reply(KernelInodeId inode,
                                           std::optional<uint64_t> stored_size) {
  const auto found = updates_.find(inode);
  if (found == updates_.end()) {
    return;
  }
  const std::shared_ptr<Update> update = found->second;
  if (stored_size) {
    update->needs_refetch |= update->is_running && *stored_size < update->size;  // A late STORE.
    update->size = *stored_size;
  }
  update->needs_refetch |= std::exchange(update->is_refetch_deferred, false) && !stored_size;
  start_task(inode, update);
}

void SizeSynchronizer::record_close(KernelInodeId inode) {
  // A running STORE stays listed, so that the update of a later open follows it.
  if (const auto found = updates_.find(inode);
      found != updates_.end() && !found->second->is_running) {
    updates_.erase(found);
  }
}

Task<> SizeSynchronizer::run_updates(KernelInodeId inode, std::shared_ptr<Update> update) {
  while (update->completed_number < update->requested_number) {
    uint64_t number = update->requested_number;
    if (is_open(inode)) {
      co_await dependencies_.sizes.wait_for_update(inode);
    }
    if (std::exchange(update->needs_refetch, false) && !co_await lower_size(inode, *update)) {
      // The refetch is repeated after the updates that have overlapped it, which do not wait for
      // it.
      number = update->requested_number;
      update->needs_refetch = true;
      start_task(inode, update);
    }
    co_await raise_size(inode, *update);
    if (descriptors_.get_counts(inode).writable > 0) {
      co_await dependencies_.sizes.narrow_append_offsets(inode);
    }
    update->completed_number = number;
    update->completed.notify_all();
  }
  update->is_running = false;
  if (!update->is_refetch_deferred || !is_open(inode)) {
    updates_.erase(inode);
  }
}

// Returns false if it must be repeated, which nobody may wait for.
Task<bool> SizeSynchronizer::lower_size(KernelInodeId inode, Update& update) {
  SizeUpdater& sizes = dependencies_.sizes;
  const uint64_t number = update.requested_number;
  for (int count = 0; count < kMaxRefetchCount; ++count) {
    co_await sizes.wait_for_locked_replies(inode);
    co_await sizes.wait_for_stores(inode);
    if (!co_await sizes.wait_for_extension(inode, update.size)) {
      co_return false;
    }
    if (!is_open(inode) || sizes.get_state(inode).is_size_unstable) {
      break;
    }
    const std::optional<RefetchOutcome> outcome = co_await run_refetch(inode, update, number);
    if (!outcome) {
      co_return false;
    }
    CachedSize& cached = sizes.get_state(inode);
    cached.is_unreachable = outcome == RefetchOutcome::kUnreachable;
    if (outcome == RefetchOutcome::kStored) {
      cached.max_size = cached.refetched_max_size;
      cached.lower_min_size(cached.max_size);
      co_return true;
    }
    if (cached.is_unreachable) {
      log_warning("cannot open inode {} through the mount to lower its cached size",
                  dependencies_.table.get_inode(inode).id.number);
      co_return true;
    }
    if (sizes.is_lock_holder_blocked(inode)) {
      co_await sleep_for(dependencies_.loop, kMinProbeInterval);
      co_return false;
    }
    // That request may be waiting for this node, and no append can start before its reply.
    if (cached.unanswered_locked_count > 0) {
      break;
    }
  }
  update.is_refetch_deferred = true;
  co_return true;
}

// Returns nothing if it has yielded to a truncation, or to an update after the one with `number`.
// A stat() that has lowered the size waits for the page READs beyond it, which can be waiting for
// this update. So a second worker reads the cached size meanwhile.
Task<std::optional<RefetchOutcome>> SizeSynchronizer::run_refetch(KernelInodeId inode,
                                                                  const Update& update,
                                                                  uint64_t number) {
  struct Progress {
    RefetchOutcome outcome = RefetchOutcome::kDiscarded;
    std::atomic<ThreadDescriptor> handle;
    std::atomic<uint64_t> cached_size = CachedSize::kUnknown;
  };
  count_probe("fuse.open_size_refetched");
  const auto& [loop, channel, workers, table, pages, sizes, device_number] = dependencies_;
  const MountedFile file = make_mounted_file(inode);
  CachedSize& state = sizes.get_state(inode);
  channel.invalidate_attributes(inode);    // Discards the earlier replies.
  state.refetched_max_size = update.size;  // The later ones raise it again.
  state.last_size = state.max_size;        // So that the daemon does not discard the reply.
  const auto progress = std::make_shared<Progress>();
  const std::shared_ptr<WorkerThreads::Job> refetch =
      workers.start_job([file, progress, connection = channel] {
        progress->outcome = refetch_size(file, connection, &progress->handle);
      });
  const TimePoint slice_end = loop.get_time() + kRefetchTimeSlice;
  std::shared_ptr<WorkerThreads::Job> probe;
  for (Duration interval = kMinProbeInterval;
       !co_await refetch->wait_until(loop.get_time() + interval);
       interval = std::min(2 * interval, kRefetchTimeSlice)) {
    if (!probe) {
      probe = workers.start_job([file, progress] {
        progress->cached_size =
            read_cached_size(file, progress->handle).value_or(CachedSize::kUnknown);
      });
    }
    if (co_await probe->wait_until(loop.get_time() + interval)) {
      probe.reset();
    }
    if (progress->cached_size <= sizes.get_state(inode).refetched_max_size) {
      co_return RefetchOutcome::kStored;
    }
    if (loop.get_time() >= slice_end &&
        (update.requested_number != number || sizes.get_state(inode).is_truncating)) {
      co_return std::nullopt;
    }
  }
  co_return progress->outcome;
}

Task<> SizeSynchronizer::raise_size(KernelInodeId inode, Update& update) {
  SizeUpdater& sizes = dependencies_.sizes;
  const FuseChannel channel = dependencies_.channel;
  const auto is_too_small = [&] {
    return is_open(inode) && sizes.needs_update(inode, update.size);
  };
  bool has_timed_out = false;
  while (is_too_small()) {
    if (sizes.get_state(inode).forced_size && !has_timed_out) {
      has_timed_out = !co_await sizes.wait_for_locked_replies(inode);
    } else if (channel.invalidate_attributes(inode) || !channel.is_connected()) {
      count_probe("fuse.open_size_raised");
      co_await sizes.store_size(inode, update.size);
      co_return;
    } else {
      // The caller of the CREATE has yet to make the inode.
      co_await sleep_for(dependencies_.loop, kInodeCreationPollInterval);
    }
  }
}

}  // namespace rollfs
