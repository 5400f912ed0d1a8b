// The part of WritablePages that orders page READs and the other requests of a file.
#include <unistd.h>

#include "base/probe.h"
#include "base/scope_exit.h"
#include "fuse/data/writable_pages.h"
#include "fuse/host/file_transfers.h"
#include "fuse/host/process_scan.h"

namespace rollfs {
namespace {

// For a page that is served during a freeze. Lets its reader finish.
constexpr Duration kFrozenPageLifetime = 50ms;

Task<> call_after(const EventLoop& loop, Duration delay, std::function<void()> function) {
  co_await sleep_for(loop, delay);
  function();
}

// Returns the file whose data `request` changes, or 0.
KernelInodeId find_changed_inode(const Request& request) {
  switch (request.header.opcode) {
    case FUSE_WRITE:
    case FUSE_FALLOCATE:
      return request.header.nodeid;
    case FUSE_COPY_FILE_RANGE:
      return request.get_argument<fuse_copy_file_range_in>().nodeid_out;
    default:
      return request.is_truncation() ? request.header.nodeid : 0;
  }
}

// True if `request` reports or sets what a write-back changes: the times, the allocated blocks or
// `security.capability`. The kernel itself writes the pages back before a READ, an FSYNC or a copy.
bool depends_on_stores(const Request& request) {
  const uint32_t opcode = request.header.opcode;
  return opcode == FUSE_LSEEK || opcode == FUSE_SETXATTR ||
         (opcode == FUSE_GETATTR && !request.is_size_query()) ||
         (opcode == FUSE_SETATTR && !request.is_truncation());
}

// The arguments of OPEN, CREATE and TMPFILE all begin with the flags.
bool opens_for_stores(const Request& request) {
  return request.opened_inode != 0 &&
         (request.get_argument<fuse_open_in>().flags & O_ACCMODE) == O_RDWR;
}

FileRange get_page_range(const Request& request) {
  const auto read = request.get_argument<fuse_read_in>();
  return {read.offset, round_up(read.offset + read.size, ::getpagesize())};
}

// Returns sorted, disjoint ranges.
std::vector<FileRange> coalesce_ranges(std::vector<FileRange> ranges) {
  std::ranges::sort(ranges);
  std::vector<FileRange> result;
  for (const FileRange& range : ranges) {
    if (result.empty() || result.back().end < range.begin) {
      result.push_back(range);
    }
    result.back().end = std::max(result.back().end, range.end);
  }
  return result;
}

}  // namespace

WritablePages::ChangeGuard::ChangeGuard(WritablePages& owner, KernelInodeId inode)
    : owner_(owner), inode_(inode) {
  ++owner_.change_counts_[inode];
  if (File* file = owner_.find_file(inode)) {
    ++file->version;
  }
}

WritablePages::ChangeGuard::~ChangeGuard() {
  if (inode_ == 0) {
    return;
  }
  if (const auto count = owner_.change_counts_.find(inode_); --count->second == 0) {
    owner_.change_counts_.erase(count);
    if (File* file = owner_.find_file(inode_)) {
      file->changed.notify_all();
    }
  }
}

WritablePages::ReplyPin::ReplyPin(FileReference file) : file_(std::move(file)) {
  ++file_->reply_pin_count;
}

WritablePages::ReplyPin::~ReplyPin() {
  if (!file_ || --file_->reply_pin_count > 0) {
    return;
  }
  WritablePages& owner = *file_.get_deleter().owner;
  if (file_->needs_flush() || file_->pinned_read_count > 0) {
    owner.start_flush(*file_);  // A recall can have ended meanwhile, and is not repeated.
  } else {
    owner.unpin_file(*file_);
  }
  file_->changed.notify_all();
}

KernelInodeId WritablePages::ReplyPin::get_inode() const { return file_->inode; }

bool WritablePages::ReplyPin::has_page_reads() const {
  return file_->pinned_read_count + file_->priority_read_count > 0;
}

Task<Result<>> WritablePages::pin_for_reply(const Request& request, KernelInodeId inode,
                                            Access& access, bool is_exclusive) {
  const FileReference file = open_file(inode);
  // The kernel's lock of the inode excludes the other changes, and a flush can wait for its holder.
  if (find_resized_inode(request) != inode && !access.reply_pin_) {
    // Overlapping pins would never let another node have the file. But the thread of a pin can be
    // waiting for a READ, and that for a refetch.
    while ((file->reply_pin_count > 0 && !request.worker_job) || file->is_flushing) {
      co_await file->changed.wait();
    }
    // A forwarded write ends only if its server gets the lock, so the pin follows it.
    ++file->priority_read_count;
    const ScopeExit end_priority([&] {
      --file->priority_read_count;
      file->changed.notify_all();
    });
    // A preallocation changes neither the data nor the size, and can take minutes.
    const auto is_preallocating = [&] {
      return request.worker_job && services_.sizes.get_lock_history(inode).is_preallocation &&
             services_.sizes.get_state(inode).is_locked();
    };
    while ((change_counts_.contains(inode) && !is_preallocating()) || must_delay_open(request)) {
      co_await file->changed.wait();
    }
  }
  if (!access.reply_pin_) {
    access.reply_pin_.emplace(open_file(inode));
  }
  // Readers that took the lock from each other would keep invalidating their sizes.
  const InodeId id = services_.table.get_inode(inode).id;
  co_return co_await (is_exclusive || has_writable_descriptor(inode) || opens_for_stores(request)
                          ? filesystem_->pin_file(id)
                          : filesystem_->pin_size(id));
}

bool WritablePages::must_delay_open(const Request& request) const {
  if (!opens_for_stores(request) || has_writable_descriptor(request.opened_inode)) {
    return false;
  }
  const auto found = files_.find(request.opened_inode);
  return found != files_.end() && found->second.reply_pin_count > 0;
}

Task<> WritablePages::delay_open(const Request& request, const Access& access) {
  const FileReference file = open_file(request.opened_inode);
  while (must_delay_open(request) && !access.reply_pin_) {
    co_await file->changed.wait();
  }
}

WritablePages::Access::~Access() { end_page_read(); }

void WritablePages::Access::end_page_read() {
  if (file_) {
    end_pinned_read(*this);
    file_->priority_read_count -= std::exchange(has_priority_, false) ? 1 : 0;
    file_.reset();
  }
}

void WritablePages::end_pinned_read(Access& access) {
  access.file_->pinned_read_count -= std::exchange(access.pinned_version_, {}) ? 1 : 0;
  access.file_->changed.notify_all();
}

bool WritablePages::try_begin_execution(const Request& request, Access& access) {
  const KernelInodeId changed_inode = find_changed_inode(request);
  if (request.is_page_read() || request.header.opcode == FUSE_COPY_FILE_RANGE ||
      services_.errors.has_lost_stores() || must_follow_stores(request) ||
      files_.contains(request.header.nodeid) || files_.contains(changed_inode) ||
      zeroes_pages(request)) {
    return false;
  }
  if (changed_inode != 0) {
    access.change_.emplace(*this, changed_inode);
  }
  return true;
}

Task<Result<>> WritablePages::prepare_execution(const Request& request, Access& access) {
  const KernelInodeId inode = request.header.nodeid;
  detect_end_of_hole_punch(request);
  if (must_follow_stores(request)) {
    CO_TRY(co_await commit_earlier_stores(request));
  }
  if (request.is_page_read()) {
    CO_TRY(co_await prepare_page_read(request, access));
  } else if (request.is_truncation()) {
    co_await begin_truncation(inode, access);
  } else if (const KernelInodeId changed_inode = find_changed_inode(request)) {
    // After a copy the kernel discards whole pages of the target, with the stores beside the range,
    // also pages that it reads during the copy. EOPNOTSUPP makes it use READ and WRITE instead.
    if (request.header.opcode == FUSE_COPY_FILE_RANGE &&
        (has_writable_descriptor(changed_inode) || files_.contains(changed_inode))) {
      co_return make_error(EOPNOTSUPP);
    }
    co_await begin_change(changed_inode, access.change_);
    if (zeroes_pages(request)) {
      CO_TRY(co_await pin_for_reply(request, inode, access, /*is_exclusive=*/true));
    }
  } else if (depends_on_stores(request)) {
    // A job must not wait for another.
    CO_TRY(co_await (request.worker_job ? flush_file(inode) : commit_stores(inode)));
  }
  co_await services_.writer.wait_for_inode(inode);
  co_return co_await services_.errors.check_request(request);
}

// A flush can wait for a truncation, and so can the thread of a ReplyPin if there are stores. The
// stores that are kept lie below the new size, so they may follow the truncation.
Task<> WritablePages::begin_truncation(KernelInodeId inode, Access& access) {
  const FileReference file = files_.contains(inode) ? open_file(inode) : FileReference();
  // The READs for which that thread waits can be waiting for a lowering, which only the reply ends.
  constexpr Duration kPinTimeout = 100ms;
  for (TimePoint deadline = services_.loop.get_time() + kPinTimeout;
       file && file->reply_pin_count > 0;) {
    if (services_.loop.get_time() < deadline) {
      co_await file->changed.wait_until(deadline);
    } else if (file->state != PageState::kNone || services_.sizes.get_state(inode).is_lowering()) {
      break;
    } else {
      deadline += kPinTimeout;
    }
  }
  access.change_.emplace(*this, inode);
  if (file) {
    start_flush(*file);
  }
}

void WritablePages::end_execution(const Request& request, Access& access, bool has_succeeded) {
  if (!access.change_) {
    return;
  }
  if (File* file = find_file(request.header.nodeid);
      file != nullptr && has_succeeded && request.is_truncation()) {
    file->data_end = std::min(file->data_end, request.get_argument<fuse_setattr_in>().size);
  } else if (file != nullptr && has_succeeded && zeroes_pages(request)) {
    begin_hole_punch(*file, request);
  }
  access.change_.reset();
}

// A dirty page that was read before the change would undo it.
Task<> WritablePages::begin_change(KernelInodeId inode, std::optional<ChangeGuard>& guard) {
  if (files_.contains(inode)) {
    const FileReference file = open_file(inode);
    while (file->priority_read_count > 0 || file->reply_pin_count > 0) {
      co_await file->changed.wait();
    }
  }
  guard.emplace(*this, inode);
  std::ignore = co_await flush_file(inode);
}

Task<Result<>> WritablePages::prepare_page_read(const Request& request, Access& access) {
  const KernelInodeId inode = request.header.nodeid;
  const bool ignores_freeze = must_wait_for_thaw(inode) && co_await wait_for_thaw(request, access);
  if (!access.file_) {
    if (!has_writable_descriptor(inode) && !files_.contains(inode)) {
      co_return {};
    }
    access.file_ = open_file(inode);
  }
  File& file = *access.file_;
  const FileRange range = get_page_range(request);
  const InodeId id = services_.table.get_inode(inode).id;
  std::shared_ptr<HolePunch> awaited_punch;
  while (true) {
    co_await wait_for_admission(access);
    if (!ignores_freeze && must_wait_for_thaw(inode)) {
      co_return co_await prepare_page_read(request, access);
    }
    if (file.may_discard_pages(range) &&
        std::exchange(awaited_punch, file.hole_punch) != file.hole_punch) {
      CO_TRY(co_await wait_for_hole_punch(file, range, request.header.pid));
      continue;
    }
    if (!has_writable_descriptor(inode)) {
      co_return {};
    }
    if (!services_.table.get_inode(inode).has_reference) {
      co_return make_error(ESTALE);
    }
    const uint64_t version = file.version;
    CO_TRY(co_await filesystem_->pin_file(id));
    const bool is_sealed = CO_TRY(co_await filesystem_->is_immutable(id));
    if (is_sealed && !co_await is_copy_of_unmapped_file(request)) {
      co_return make_error(EIO,
                           "a descriptor from before the rejoin could store to the sealed file");
    }
    if (!is_sealed && filesystem_->has_abandoned_transaction(id)) {
      CO_TRY(co_await recover_shared_memory(inode));
      continue;
    }
    access.pinned_version_ = version;
    ++file.pinned_read_count;
    if (is_sealed) {
      co_return {};  // No store can reach these pages, since mmap() drops them.
    }
    if (services_.get_wal_index_use(inode) == WalIndexUse::kWriting) {
      CO_TRY(co_await filesystem_->record_transaction(id));
    } else if (range.begin == 0 && services_.has_range_lock(inode)) {
      CO_TRY(co_await filesystem_->claim_shared_memory(id));
    }
    if (services_.get_wal_index_use(inode) == WalIndexUse::kNone) {  // SQLite rebuilds its index.
      CO_TRY(co_await services_.errors.record_write_intent(
          id, is_lmdb_lock_file(inode) ? FileRange{0, 0} : range));
    }
    // A write-back zeroes the cached page beyond the kernel's size. See ReplySizeGuard.
    const uint64_t size = CO_TRY(co_await filesystem_->get_attributes(id)).size;
    if (file.version == version) {
      co_await services_.sizes.raise_size(inode, std::min(size, range.end));
    }
    const Result<bool> is_reserved =
        co_await filesystem_->reserve_range(id, range.begin, range.end - range.begin);
    if (is_reserved) {
      if (*is_reserved) {
        record_reservation(file, range);
      }
      co_return {};
    }
    const bool is_full = is_reserved.error().code == ENOSPC || is_reserved.error().code == EDQUOT;
    if (is_full && co_await is_copy_of_unmapped_file(request)) {
      co_return {};  // No store can reach these pages, since mmap() drops them.
    }
    if (!is_full || file.state == PageState::kNone) {
      co_return Failure(is_reserved.error());
    }
    start_flush(file);  // Frees the reservations of the pages that are clean.
  }
}

// The scan can wait for an mmap() that waits for the pages of a READ.
Task<bool> WritablePages::run_process_scan(std::function<bool()> scan) const {
  constexpr Duration kScanTimeout = 5s;
  const auto result = std::make_shared<bool>(false);
  const std::shared_ptr<WorkerThreads::Job> job =
      services_.workers.start_job([result, function = std::move(scan)] { *result = function(); });
  co_return co_await job->wait_until(services_.loop.get_time() + kScanTimeout) && *result;
}

Task<bool> WritablePages::is_copy_of_unmapped_file(const Request& request) {
  return run_process_scan([thread_id = request.header.pid, device = services_.device_number,
                           number = services_.table.get_inode(request.header.nodeid).id.number] {
    const std::optional<BlockedSystemCall> call = read_blocked_system_call(thread_id);
    return call && uses_kernel_buffers(*call) && !may_be_mapped_by_any_process(device, number);
  });
}

// The thread of a ReplyPin can be waiting for the page, and the freeze for that pin. A flush
// follows.
bool WritablePages::must_wait_for_thaw(KernelInodeId inode) const {
  const auto file = files_.find(inode);
  return is_frozen_ && has_writable_descriptor(inode) &&
         (file == files_.end() || file->second.reply_pin_count == 0);
}

// No store can reach the pages of a file without a writable mapping, since mmap() drops them. A
// copy such as sendfile() gets its pages too. If a store reaches one before its flush, the thaw
// fails.
Task<bool> WritablePages::wait_for_thaw(const Request& request, Access& access) {
  constexpr Duration kPollInterval = 20ms;
  const KernelInodeId inode = request.header.nodeid;
  access.end_page_read();
  const bool is_read_only = co_await run_process_scan(
      [thread_id = static_cast<pid_t>(request.header.pid), device = services_.device_number,
       number = services_.table.get_inode(inode).id.number] {
        return !may_have_writable_mapping(device, number, thread_id);
      });
  if (!is_read_only && co_await run_process_scan([thread_id = request.header.pid] {
        const std::optional<BlockedSystemCall> call = read_blocked_system_call(thread_id);
        return call && uses_kernel_buffers(*call);
      })) {
    tasks_.spawn(call_after(services_.loop, kFrozenPageLifetime, [this, inode] {
      if (File* file = find_file(inode); is_frozen_ && file != nullptr && file->needs_flush()) {
        start_flush(*file);
      }
    }));
    co_return true;
  }
  while (!is_read_only && must_wait_for_thaw(inode)) {
    co_await sleep_for(services_.loop, kPollInterval);
  }
  co_return is_read_only;
}

Task<> WritablePages::wait_for_admission(Access& access) {
  File& file = *access.file_;
  const auto claim_priority = [&] {
    file.priority_read_count += std::exchange(access.has_priority_, true) ? 0 : 1;
  };
  if (access.pinned_version_) {
    claim_priority();
    end_pinned_read(access);
  }
  if (size_ >= max_size_) {
    co_await evict_old_pages();
  }
  if (file.state == PageState::kLost) {
    start_flush(file);
  }
  while (file.is_flushing || change_counts_.contains(file.inode)) {
    claim_priority();
    co_await file.changed.wait();
  }
}

bool WritablePages::can_send_pages(const Request& request, const Access& access) const {
  if (!has_writable_descriptor(request.header.nodeid)) {
    return !access.file_ || !access.file_->is_flushing;
  }
  return access.file_ && access.pinned_version_ == access.file_->version &&
         !access.file_->is_flushing;
}

void WritablePages::record_page_read(const Request& request, size_t size) {
  if (!has_writable_descriptor(request.header.nodeid)) {
    return;
  }
  File& file = files_.at(request.header.nodeid);
  const FileRange range = get_page_range(request);
  if (std::exchange(file.state, PageState::kWritable) == PageState::kNone) {
    file.first_reader_id = request.header.pid;
    file.first_read_time = services_.loop.get_time();
  }
  if (file.may_discard_pages(range) && file.hole_punch->may_zero_stores) {
    file.punched_pages.push_back(range);
  }
  if (size > 0) {
    file.data_end = std::max(file.data_end, range.begin + size);
  }
  if ((request.get_argument<fuse_read_in>().flags & O_ACCMODE) == O_RDWR) {
    record_reader(file.inode, request.header.pid);
  }
}

void WritablePages::record_reservation(File& file, FileRange range) {
  file.ranges.push_back({range, served_size_});
  served_size_ += range.end - range.begin;
  size_ += range.end - range.begin;
}

// Bounds the reservations. Spares the newest pages, which a read() into the mapping may have
// pinned: the kernel would drop them all the same.
Task<> WritablePages::evict_old_pages() {
  const Mutex::Guard guard = co_await eviction_mutex_.lock();
  if (size_ < max_size_) {
    co_return;
  }
  count_probe("fuse.writable_pages_evicted");
  const uint64_t end_position = served_size_ - (max_size_ / 2);
  std::vector<FileReference> files;
  for (const auto& [inode, file] : files_) {
    if (!file.ranges.empty() && file.ranges.front().position < end_position) {
      files.push_back(open_file(inode));
    }
  }
  for (FileReference& file : files) {
    co_await evict_ranges(std::move(file), end_position);
  }
}

Task<> WritablePages::evict_ranges(FileReference file, uint64_t end_position) {
  const ChangeGuard guard(*this, file->inode);
  std::vector<FileRange> ranges;
  for (const ServedRange& served : file->ranges) {
    if (served.position < end_position) {
      ranges.push_back(served.range);
    }
  }
  const size_t count = ranges.size();
  if ((count == file->ranges.size() && file->data_end <= Filesystem::kMaxAtomicStoreSize) ||
      file->is_flushing) {
    std::ignore = co_await flush_file(file->inode);
    co_return;
  }
  ranges = coalesce_ranges(std::move(ranges));
  co_await try_write_back_pages(*file);
  co_await services_.pages.invalidate_ranges(file->inode, ranges);
  co_await collect_stores(*file);
  forget_ranges(*file, std::min(count, file->ranges.size()));  // A flush can have overtaken this.
  for (const FileRange& range : ranges) {
    filesystem_->release_range(services_.table.get_inode(file->inode).id, range.begin,
                               range.end - range.begin);
  }
}

}  // namespace rollfs
