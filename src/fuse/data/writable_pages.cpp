// The life of a file with writable pages, and its flushes.
#include "fuse/data/writable_pages.h"

#include <fcntl.h>
#include <unistd.h>

#include "base/probe.h"
#include "fuse/host/process_files.h"
#include "fuse/host/thread_sampling.h"
#include "node/mount_table.h"
#include "runtime/combinators.h"
#include "runtime/continuation.h"

namespace rollfs {
namespace {

// Each takes a thread.
constexpr size_t kMaxConcurrentFlushCount = 8;
// How long after its first page a file ignores a recall, so that the reading thread gets to run.
constexpr Duration kMinHoldDuration = 1ms;
constexpr Duration kMaxHoldDuration = 512ms;
// Applies if /proc does not show that thread.
constexpr Duration kUnobservedHoldDuration = 16ms;
// The worker can be stopped, or have no thread for the job.
constexpr Duration kWriteBackTimeout = 1s;

bool allows_stores(uint32_t open_flags) { return (open_flags & O_ACCMODE) == O_RDWR; }

// Blocks like list_file_mappings().
std::set<RecordNumber> list_mapped_inodes(dev_t device) {
  std::set<RecordNumber> inode_numbers;
  for (const std::filesystem::path& directory : list_proc_directory("/proc")) {
    for (const FileMapping& mapping : list_file_mappings(directory, device)) {
      inode_numbers.insert(mapping.inode_number);
    }
  }
  return inode_numbers;
}

}  // namespace

// The cancelled tasks must not call `forget_inode`, whose target may be destroyed already.
WritablePages::~WritablePages() { is_destroyed_ = true; }

void WritablePages::attach_filesystem(Filesystem& filesystem) {
  filesystem_ = &filesystem;
  services_.writer.attach_filesystem(filesystem);
}

void WritablePages::detach_filesystem() {
  abandon_calls_.cancel_all();
  filesystem_ = nullptr;
  signal_blocked_processes();
  services_.writer.detach_filesystem();
  for (auto& [inode, file] : files_) {
    if (file.state != PageState::kNone) {
      file.state = PageState::kLost;
    }
  }
  tasks_.spawn(flush_all());
}

void WritablePages::inherit_pages(const std::vector<KernelInodeId>& inodes) {
  for (const KernelInodeId inode : inodes) {
    if (inode < services_.table.get_id_limit() && has_writable_descriptor(inode)) {
      open_file(inode)->state = PageState::kLost;
    }
  }
  tasks_.spawn(flush_all());
}

void WritablePages::add_descriptor(KernelInodeId inode, uint32_t flags, uint32_t thread_id) {
  if (allows_stores(flags)) {
    ++services_.table.get_inode(inode).read_write_count;
    users_[inode].add_thread(thread_id);
  }
}

void WritablePages::remove_descriptor(KernelInodeId inode, uint32_t flags) {
  if (!allows_stores(flags)) {
    return;
  }
  services_.errors.record_writer_release(inode);
  if (services_.writer.has_released_mappings(inode)) {
    services_.writer.record_departure(inode);
  }
  if (--services_.table.get_inode(inode).read_write_count > 0) {
    return;
  }
  users_.erase(inode);
  // A mapping holds its descriptor, so none is left.
  if (File* file = find_file(inode)) {
    start_flush(*file);
  }
}

bool WritablePages::has_writable_descriptor(KernelInodeId inode) const {
  return services_.table.get_inode(inode).read_write_count > 0;
}

WritablePages::File* WritablePages::find_file(KernelInodeId inode) {
  const auto found = files_.find(inode);
  return found == files_.end() ? nullptr : &found->second;
}

WritablePages::FileReference WritablePages::open_file(KernelInodeId inode) {
  const auto [position, is_new] = files_.try_emplace(inode);
  File& file = position->second;
  if (is_new) {
    file.inode = inode;
    ++services_.table.get_inode(inode).lookup_count;
    if (periodic_flush_.get_task_count() == 0) {
      periodic_flush_.spawn(flush_shared_memory_periodically());
    }
  }
  ++file.reference_count;
  return {&file, {this}};
}

void WritablePages::FileReleaser::operator()(File* file) const {
  if (--file->reference_count == 0 && file->state == PageState::kNone && !owner->is_destroyed_) {
    owner->release_idle_file(*file);
  }
}

void WritablePages::release_idle_file(File& file) {
  unpin_file(file);  // A READ can have failed.
  if (const KernelInodeId inode = file.inode;
      !has_writable_descriptor(inode) && !file.may_discard_pages({0, kMaxFileSize})) {
    files_.erase(inode);
    services_.forget_inode(inode);
  }
}

void WritablePages::unpin_file(File& file) {
  forget_ranges(file, file.ranges.size());
  ++file.version;
  if (filesystem_ == nullptr) {
    return;
  }
  if (const InodeId id = services_.table.get_inode(file.inode).id; file.reply_pin_count > 0) {
    filesystem_->release_range(id, 0, kMaxFileSize);
  } else {
    filesystem_->unpin_file(id);
  }
}

bool WritablePages::has_pinned_pages(KernelInodeId inode) const {
  const auto found = files_.find(inode);
  return found != files_.end() && found->second.state == PageState::kWritable;
}

bool WritablePages::may_have_stores(KernelInodeId inode) const {
  const auto found = files_.find(inode);
  return found != files_.end() && found->second.state != PageState::kNone;
}

KernelInodeId WritablePages::find_inode(RecordNumber number) const {
  const auto found = std::ranges::find(files_, number, [this](const auto& entry) {
    return services_.table.get_inode(entry.first).id.number;
  });
  return found == files_.end() ? 0 : found->first;
}

bool WritablePages::is_needed_for_flush(const Request& request) const {
  return request.is_truncation() && files_.contains(request.header.nodeid);
}

bool WritablePages::is_idle() const {
  return services_.writer.is_idle() && services_.errors.is_idle() &&
         std::ranges::none_of(files_, [](const auto& entry) {
           return entry.second.needs_flush() || entry.second.reply_pin_count > 0;
         });
}

void WritablePages::receive_write_back(const Request& request, bool may_drop_pages) {
  const KernelInodeId inode = request.header.nodeid;
  File* file = find_file(inode);
  const PageState state = file == nullptr ? PageState::kNone : file->state;
  if (file != nullptr) {
    ++file->write_back_count;
  }
  if (state != PageState::kWritable) {
    services_.errors.record_lost_stores(
        inode, {EIO, "the node has lost the lock under which the page was read"});
    services_.writer.discard_write_back(request);
    return;
  }
  check_punched_pages(*file, request);
  // Dropping an unwatched page would fail each msync() of a process that makes direct reads.
  if (may_drop_pages ? file->data_end <= Filesystem::kMaxAtomicStoreSize
                     : is_shared_memory(*file)) {
    start_flush(*file);  // Collects the other dirty pages for the same commit.
  }
  services_.writer.queue_write_back(request, file->data_end);
}

void WritablePages::recall_file(KernelInodeId inode) {
  if (File* file = find_file(inode); file != nullptr && !std::exchange(file->is_recalled, true)) {
    count_probe("fuse.writable_pages_recalled");
    tasks_.spawn(run_recall(open_file(inode)));
  }
}

Task<> WritablePages::run_recall(FileReference file) {
  while (file->state == PageState::kNone && file->pinned_read_count > 0) {
    co_await file->changed.wait();
  }
  if (file->state == PageState::kWritable) {
    co_await wait_for_first_reader(*file);
  }
  file->is_recalled = false;
  start_flush(*file);
}

Task<> WritablePages::wait_for_first_reader(const File& file) const {
  const uint32_t thread_id = file.first_reader_id;
  const TimePoint read_time = file.first_read_time;
  ProgressDetector progress;
  for (Duration duration = kMinHoldDuration; duration < kMaxHoldDuration;
       duration = (services_.loop.get_time() - read_time) * 3 / 2) {
    co_await sleep_until(read_time + duration);
    const std::optional<ThreadActivity> activity =
        co_await sample_thread_activity(services_.workers, thread_id, read_time + kMaxHoldDuration);
    if (activity ? progress.add_sample(*activity) : duration >= kUnobservedHoldDuration) {
      break;
    }
  }
}

void WritablePages::start_flush(File& file) {
  if (!std::exchange(file.is_flushing, true)) {
    tasks_.spawn(run_flush(open_file(file.inode)));
  }
}

// A running flush suffices, because no page is served before it ends.
Task<Result<>> WritablePages::flush_file(KernelInodeId inode) {
  if (const File* found = find_file(inode); found != nullptr && found->needs_flush()) {
    const FileReference file = open_file(inode);
    start_flush(*file);
    for (const uint64_t count = file->flush_count; file->flush_count == count;) {
      co_await file->changed.wait();
    }
  }
  co_return {};
}

Task<Result<>> WritablePages::flush_and_unpin_file(KernelInodeId inode) {
  if (files_.contains(inode)) {
    const FileReference file = open_file(inode);
    while (file->reply_pin_count > 0) {
      co_await file->changed.wait();
    }
  }
  co_return co_await flush_file(inode);
}

Task<> WritablePages::flush_all() {
  std::vector<Task<Result<>>> flushes;
  flushes.reserve(files_.size());
  for (auto& [inode, file] : files_) {
    ++file.version;
    flushes.push_back(flush_and_unpin_file(inode));
  }
  std::ignore = co_await run_all(services_.loop, std::move(flushes), kMaxConcurrentFlushCount);
  co_await abandon_calls_.join();
  co_await services_.errors.join();
}

Task<> WritablePages::run_flush(FileReference file) {
  if (has_disconnected_pages(*file)) {
    co_await scan_use_after_abort();  // The invalidation can end the processes with SIGBUS.
  }
  if (file->state != PageState::kNone) {
    count_probe("fuse.writable_pages_flushed");
    co_await try_write_back_pages(*file, Filesystem::kMaxAtomicStoreSize + 1);
    co_await services_.pages.drop_all_pages(file->inode);
    co_await collect_stores(*file);
  }
  const InodeId id = services_.table.get_inode(file->inode).id;
  bool is_loss = false;
  if (has_disconnected_pages(*file)) {
    co_await scan_use_after_abort();
    is_loss =
        use_after_abort_.is_mount_attached || use_after_abort_.mapped_inodes.contains(id.number);
    if (is_loss) {
      services_.errors.abandon_pages(id);
    } else if (filesystem_ != nullptr) {
      // Shared memory needs its recovery even if the abort has ended its users before the scan.
      abandon_calls_.spawn_inline(then(filesystem_->abandon_pages(id, /*is_loss=*/false),
                                       [](const Result<>&) { return Task<>(); }));
    }
  }
  if (file->state == PageState::kLost && !is_loss) {
    services_.errors.withdraw_write_intent(id);
  }
  file->state = PageState::kNone;
  file->data_end = 0;
  file->punched_pages.clear();
  file->is_flushing = false;
  ++file->flush_count;
  update_transaction_state(file->inode);
  unpin_file(*file);
  file->changed.notify_all();
}

bool WritablePages::has_disconnected_pages(const File& file) const {
  return file.state != PageState::kNone && has_writable_descriptor(file.inode) &&
         !services_.writer.get_channel().is_connected();
}

// An ordinary unmount also ends the connection, and can discard the RELEASE of an unmapped file.
Task<> WritablePages::scan_use_after_abort() {
  const auto guard = co_await abort_scan_mutex_.lock();
  if (std::exchange(has_scanned_after_abort_, true)) {
    co_return;
  }
  use_after_abort_.is_mount_attached = list_rollfs_devices().contains(services_.device_number);
  if (use_after_abort_.is_mount_attached || ::geteuid() != 0) {
    co_return;
  }
  const auto inodes = std::make_shared<std::set<RecordNumber>>();
  const std::function<bool()> scan = [inodes, device = services_.device_number] {
    *inodes = list_mapped_inodes(device);
    return true;
  };
  if (co_await run_process_scan(scan)) {
    use_after_abort_.mapped_inodes = std::move(*inodes);
  }
}

Task<Result<>> WritablePages::commit_stores(KernelInodeId inode) {
  if (has_pinned_pages(inode)) {
    const FileReference file = open_file(inode);
    if (!file->is_flushing && co_await try_write_back_pages(*file)) {
      co_await collect_stores(*file);
      if (file->state == PageState::kWritable && !file->is_flushing) {
        co_return {};
      }
    }
  }
  co_return co_await flush_file(inode);
}

// An invalidation sends one request per dirty page, but only it can commit the pages atomically.
Task<bool> WritablePages::try_write_back_pages(const File& file, uint64_t min_dirty_size) {
  if (file.state != PageState::kWritable || file.data_end <= Filesystem::kMaxAtomicStoreSize ||
      !has_writable_descriptor(file.inode)) {
    co_return false;
  }
  const std::shared_ptr<WorkerJob> job = services_.sizes.get_services().worker.start_job(
      {WorkerJobKind::kWriteBackPages, file.inode},
      {.may_walk_path = false, .min_dirty_size = min_dirty_size});
  for (uint64_t count = UINT64_MAX;
       std::exchange(count, file.write_back_count) != file.write_back_count;) {
    if (co_await job->wait_until(services_.loop.get_time() + kWriteBackTimeout)) {
      co_return job->get_result().error_code == 0;
    }
  }
  co_return false;
}

// Returns when the stores in the pages that an invalidation has dropped are written or lost.
Task<> WritablePages::collect_stores(File& file) {
  // The reply to one write-back can make the kernel send another of the same page.
  for (uint64_t count = UINT64_MAX;
       services_.barrier != nullptr && count != file.write_back_count;) {
    co_await services_.writer.wait_for_inode(file.inode);
    count = file.write_back_count;
    co_await services_.barrier->wait_for_write_backs(file.inode);
  }
  co_await services_.writer.wait_for_inode(file.inode);
}

// Removes the `count` oldest ranges.
void WritablePages::forget_ranges(File& file, size_t count) {
  for (; count > 0; --count) {
    size_ -= file.ranges.front().range.end - file.ranges.front().range.begin;
    file.ranges.pop_front();
  }
}

}  // namespace rollfs
