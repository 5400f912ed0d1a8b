#include "fuse/session/kernel_session.h"

namespace rollfs {
namespace {

bool needs_write_back_barrier(const SessionOptions& options) {
  return options.forces_write_back_barrier || has_copied_write_backs();
}

}  // namespace

KernelSession::KernelSession(Reactor& reactor, FuseChannel channel, SharedState& shared_state,
                             SessionOptions options, std::unique_ptr<DescriptorWatch> watch,
                             std::unique_ptr<PauseGuard> pause_guard,
                             ProcessWatcher lost_lock_holders)
    : loop_(reactor.get_environment().loop),
      channel_(channel),
      shared_state_(shared_state),
      options_(std::move(options)),
      channel_watch_(std::move(watch)),
      init_responder_(channel),
      workers_(reactor,
               options_.isolates_workers ? std::optional(channel.get_descriptor()) : std::nullopt),
      mount_worker_(reactor, channel, table_,
                    {options_.worker_executable, options_.device_number, options_.mountpoint,
                     channel.get_descriptor()}),
      page_invalidator_(
          loop_, channel, workers_, shared_state.inodes_with_pages,
          [this](KernelInodeId inode) {
            page_writer_.send_early_replies(inode);
            dropped_pages_.record_invalidation(inode);
            page_watcher_.record_invalidation(inode);
          },
          [this](KernelInodeId inode) { return writable_pages_.may_have_stores(inode); }),
      store_errors_(loop_, workers_, table_, options_.device_number),
      page_writer_(workers_, channel, table_, page_invalidator_, store_errors_,
                   [this](KernelInodeId inode) { references_.forget_inode(inode, 1); }),
      write_back_barrier_(loop_, channel, workers_, requests_),
      writable_pages_(
          {loop_, workers_, table_, page_invalidator_, size_updater_, page_writer_, store_errors_,
           needs_write_back_barrier(options_) ? &write_back_barrier_ : nullptr,
           [this](KernelInodeId inode) { references_.forget_inode(inode, 1); },
           [this](KernelInodeId inode) { return file_locks_.has_range_lock(inode); },
           [this](KernelInodeId inode) { return file_locks_.get_wal_index_use(inode); },
           options_.device_number},
          options_.max_writable_page_size),
      dropped_pages_(loop_, options_.device_number, workers_, table_, page_invalidator_,
                     store_errors_),
      page_watcher_({loop_, table_, requests_,
                     needs_write_back_barrier(options_) ? nullptr : &page_splicer_,
                     page_invalidator_, writable_pages_, page_writer_, dropped_pages_,
                     [this](KernelInodeId inode) { references_.forget_inode(inode, 1); }}),
      mapped_reads_(options_.device_number, workers_, table_, page_invalidator_, writable_pages_,
                    dropped_pages_, page_watcher_, requests_,
                    [this](KernelInodeId inode) { references_.forget_inode(inode, 1); }),
      name_invalidator_(loop_, channel, workers_, table_, options_.max_inode_count, mount_worker_),
      size_updater_({loop_, channel, workers_, mount_worker_, table_, page_invalidator_,
                     [this](KernelInodeId inode) { references_.forget_inode(inode, 1); },
                     std::bind_front(&KernelSession::fail_page_reads, this),
                     [this] { return mode_ != Mode::kServing; }}),
      open_files_(size_updater_, writable_pages_, options_.device_number),
      metadata_cache_(loop_, channel, workers_, table_, std::move(pause_guard)),
      permissions_({loop_, mount_worker_, table_, requests_, metadata_cache_,
                    [this] { return mode_ != Mode::kServing || scheduler_.is_stopped(); }}),
      directory_mover_({loop_, channel, workers_, table_, requests_,
                        metadata_cache_.get_name_pins(), mount_worker_}),
      references_(loop_, table_, name_invalidator_,
                  [this](KernelInodeId inode) { erase_inode_state(inode); }),
      lost_locks_(options_.device_number, options_.supervisor_id, table_, workers_,
                  std::move(lost_lock_holders), *options_.lock_markers),
      file_locks_(loop_, channel, table_, lost_locks_, close_barrier_, scheduler_,
                  {std::bind_front(&PageWatcher::flush_file, &page_watcher_),
                   std::bind_front(&WritablePages::may_be_mapped, &writable_pages_),
                   std::bind_front(&WritablePages::may_have_lost_stores, &writable_pages_),
                   std::bind_front(&WritablePages::update_transaction_state, &writable_pages_)}),
      scheduler_(loop_, *this, {.timeout = options_.request_timeout}),
      memory_limiter_(
          {.loop = loop_,
           .channel = channel,
           .requests = requests_,
           .scheduler = scheduler_,
           .is_invalidating_pages = [this] { return page_invalidator_.is_invalidating_any(); },
           .has_blocking_job =
               [this] {
                 return workers_.has_unfinished_job() || mount_worker_.has_unfinished_job();
               }},
          options_.max_request_memory_size) {
  table_.export_inodes(shared_state.get_node_ids());
}

Task<Result<>> KernelSession::serve_requests(MountBackend& backend) {
  backend_ = &backend;
  scheduler_.set_backend(backend);
  TaskScope monitors(loop_);
  monitors.spawn(monitor_lease());
  monitors.spawn(scheduler_.supervise_requests());
  monitors.spawn(end_waits_of_killed_callers());
  monitors.spawn(memory_limiter_.trim_after_bursts());
  const Result<> result = co_await receive_requests();
  if (result.error().code != ENODEV) {
    co_return result;
  }
  lost_locks_.record_unmount();
  scheduler_.abort_requests();  // `umount -f` has failed the calls that were running.
  co_return {};
}

Duration KernelSession::get_oldest_request_age() {
  const auto oldest = std::ranges::find_if(requests_, [](const PendingRequest& request) {
    return request.state == RequestState::kRunning || request.state == RequestState::kAbandoned;
  });
  return oldest == requests_.end() ? 0s : loop_.get_time() - oldest->arrival_time;
}

uint64_t KernelSession::get_request_count(fuse_opcode opcode) const {
  return opcode < request_counts_.size() ? request_counts_[opcode] : 0;
}

RequestBacklog KernelSession::get_backlog() {
  const auto count = static_cast<size_t>(std::distance(requests_.begin(), requests_.end()));
  return {count, count == 0 ? 0s : loop_.get_time() - requests_.begin()->arrival_time};
}

Result<std::unique_ptr<FuseSession>> FuseSession::create(Reactor& reactor, FuseChannel channel,
                                                         SharedState& shared_state,
                                                         SessionOptions options) {
  std::unique_ptr<DescriptorWatch> watch = TRY(reactor.watch_descriptor(channel.get_descriptor()));
  std::unique_ptr<PauseGuard> pause_guard = TRY(PauseGuard::create());
  ProcessWatcher lost_lock_holders = TRY(ProcessWatcher::create(reactor));
  const bool has_mount = options.device_number != 0;
  auto session = std::make_unique<KernelSession>(reactor, channel, shared_state, std::move(options),
                                                 std::move(watch), std::move(pause_guard),
                                                 std::move(lost_lock_holders));
  if (has_mount) {
    TRY(session->start_worker());
  }
  return session;
}

}  // namespace rollfs
