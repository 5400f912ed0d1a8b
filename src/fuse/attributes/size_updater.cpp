#include "fuse/attributes/size_updater.h"

#include <linux/falloc.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>

#include "base/probe.h"
#include "base/scope_exit.h"
#include "fuse/caller/file_transfers.h"
#include "fuse/caller/thread_sampling.h"
#include "fuse/protocol/reply_body.h"

namespace rollfs {
namespace {

// Applies only if /proc does not show the thread that has to process a reply.
constexpr Duration kCallerTimeout = 1s;
constexpr Duration kJobPollInterval = 1ms;
constexpr Duration kNarrowingTimeout = 20ms;
// Applies only if /proc does not show that a STORE is blocked.
constexpr Duration kStoreTimeout = 5s;

// A thread that waits for a page or a kernel lock is in the state D. Only a later call waits for
// the lock of an inode, whose holder can be waiting for the caller of this function.
bool is_sleeping_in_later_call(uint32_t thread_id) {
  constexpr std::array kLockingFunctions{
      "fuse_reverse_inval", "fuse_file_",     "fuse_direct_write",
      "fuse_dio_lock",      "fuse_copy_file", "fuse_fsync",
      "fuse_flush",         "do_truncate",    "chmod_common",
      "chown_common",       "vfs_",           "filename_",
      "lock_two_",          "lock_rename",    "path_openat",
      "lookup_slow"};
  char state = 0;
  find_status_field(read_thread_status(thread_id), "State") >> state;
  if (state != 'D') {
    return state != 'R';
  }
  const std::string function = read_thread_file(thread_id, "wchan");
  return std::ranges::any_of(kLockingFunctions, [&](const char* name) {
    return function.find(name) != std::string::npos;
  });
}

// These wait for pages too, but process no attributes. The event loop must not call it.
bool is_in_later_page_access(uint32_t thread_id) {
  constexpr std::array<int64_t, 12> kCalls{SYS_read,   SYS_readv,    SYS_pread64,   SYS_write,
                                           SYS_writev, SYS_pwrite64, SYS_mmap,      SYS_munmap,
                                           SYS_msync,  SYS_fsync,    SYS_fdatasync, SYS_close};
  if (read_thread_file(thread_id, "syscall").starts_with("-1 ")) {
    return true;  // A page fault.
  }
  const std::optional<BlockedSystemCall> call = try_read_blocked_system_call(thread_id);
  return call && (uses_kernel_buffers(*call) || std::ranges::count(kCalls, call->number) > 0);
}

Task<bool> detect_later_call(WorkerThreads& workers, uint32_t thread_id, TimePoint deadline) {
  if (is_sleeping_in_later_call(thread_id)) {
    co_return true;
  }
  const auto result = std::make_shared<bool>(false);
  const auto job = workers.start_job([=] { *result = is_in_later_page_access(thread_id); });
  co_return co_await job->wait_until(deadline) && *result;
}

}  // namespace

KernelInodeId find_resized_inode(const Request& request) {
  switch (request.header.opcode) {
    case FUSE_WRITE:
      return request.is_write_back() ? 0 : request.header.nodeid;
    case FUSE_SETATTR:
    case FUSE_FALLOCATE:
      return request.header.nodeid;
    case FUSE_COPY_FILE_RANGE:
      return request.get_argument<fuse_copy_file_range_in>().nodeid_out;
    case FUSE_LINK:
      return request.get_argument<fuse_link_in>().oldnodeid;
    default:
      return 0;
  }
}

uint64_t get_extended_size(const Request& request, const Reply& reply) {
  switch (request.header.opcode) {
    case FUSE_WRITE:
      return request.get_argument<fuse_write_in>().offset +
             std::get<fuse_write_out>(reply.body).size;
    case FUSE_FALLOCATE: {
      const auto range = request.get_argument<fuse_fallocate_in>();
      return (range.mode & FALLOC_FL_KEEP_SIZE) != 0 ? 0 : range.offset + range.length;
    }
    case FUSE_COPY_FILE_RANGE: {
      const uint32_t size = std::get<fuse_write_out>(reply.body).size;
      return size == 0 ? 0 : request.get_argument<fuse_copy_file_range_in>().off_out + size;
    }
    default:
      return 0;
  }
}

void SizeUpdater::begin_request(const Request& request) {
  if (request.is_size_query()) {
    CachedSize& state = inodes_[request.header.nodeid];
    state.has_size_query = true;
    state.processed_request_count.reset();
    state.extended_size = 0;
    state.locking_thread_id = request.header.pid;
    state.is_copying = false;
  } else if (const KernelInodeId inode = find_resized_inode(request)) {
    CachedSize& state = inodes_[inode];
    if (state.creating_thread_id == 0 || state.creating_thread_id == request.header.pid) {
      state.creating_thread_id = 0;
      state.forced_size.reset();
    }
    state.is_forced_size_larger = state.is_forced_size_smaller = false;
    state.is_copying = request.header.opcode == FUSE_COPY_FILE_RANGE;
    ++state.locked_request_count;
    ++state.unanswered_locked_count;
    state.locking_thread_id = request.header.pid;
    state.is_truncating = request.is_truncation();
    state.is_size_unstable = state.is_truncating || request.header.opcode == FUSE_FALLOCATE;
    if (state.is_truncating) {
      state.last_truncation_number = state.locked_request_count;
    }
  }
}

void SizeUpdater::end_request(const Request& request) {
  if (request.is_size_query()) {
    inodes_[request.header.nodeid].has_size_query = false;
  } else if (const KernelInodeId inode = find_resized_inode(request)) {
    CachedSize& state = inodes_[inode];
    state.unanswered_locked_count -= std::min(state.unanswered_locked_count, 1U);
    state.is_truncating = state.is_size_unstable = false;
    state.lock_barrier.reset();
    state.extended_size = 0;
  }
}

void SizeUpdater::record_reply(const Request& request, const Reply& reply, KernelInodeId inode) {
  const KernelInodeId resized_inode = find_resized_inode(request);
  if (const fuse_attr* attributes = find_attributes(reply)) {
    CachedSize& state = inodes_[inode];
    state.lower_min_size(attributes->size);
    state.raise_max_size(attributes->size);
    state.last_size = attributes->size;
    if (resized_inode != 0) {
      state.forced_size = attributes->size;
      state.is_forced_size_larger = attributes->size > state.min_size;
      state.is_forced_size_smaller = attributes->size < state.max_size;
    }
    // Unlike a SETATTR reply, a LINK reply can be discarded during a truncation.
    if (request.header.opcode == FUSE_SETATTR) {
      state.min_size = attributes->size;
      if (state.running_store_count == 0) {
        state.max_size = state.refetched_max_size = attributes->size;
      }
      state.reset_append_offsets();
    }
  } else if (request.is_page_read()) {
    const auto read = request.get_argument<fuse_read_in>();
    if (const size_t size = get_total_size(reply.data); size < read.size) {
      inodes_[inode].lower_min_size(read.offset + size);
    }
  } else if (resized_inode != 0) {
    const uint64_t size = get_extended_size(request, reply);
    CachedSize& state = inodes_[resized_inode];
    state.raise_to(size);
    state.extended_size = size;
    state.reset_append_offsets();
    if (request.header.opcode == FUSE_WRITE) {
      state.last_write_size = request.get_argument<fuse_write_in>().size;
    }
    if (request.may_append()) {
      state.next_append_offset = size;
    }
  }
}

bool SizeUpdater::may_be_smaller(const Request& request, KernelInodeId inode, uint64_t size) {
  CachedSize& state = inodes_[inode];
  const bool follows_locked_replies =
      find_resized_inode(request) == inode || request.is_size_query() ||
      (request.header.pid != 0 && request.header.pid == state.locking_thread_id);
  if (follows_locked_replies && state.running_store_count == 0) {
    state.confirm_size(state.min_size);
  }
  return state.confirmed_size < size;
}

void SizeUpdater::record_creation(KernelInodeId inode, uint32_t thread_id, uint64_t size) {
  CachedSize& state = inodes_[inode];
  state.creating_thread_id = thread_id;
  state.is_forced_size_larger &= state.forced_size.has_value();
  state.forced_size = size;
}

Task<> SizeUpdater::wait_for_update(KernelInodeId inode) {
  const uint64_t request_id = inodes_[inode].updating_request_id;
  while (request_id != 0 && inodes_[inode].updating_request_id == request_id) {
    co_await update_finished_.wait();
  }
}

Task<bool> SizeUpdater::try_raise_size(const Request& request, uint64_t size) {
  const KernelInodeId inode = request.header.nodeid;
  // An lseek() holds the lock of the inode, so an earlier SETATTR has finished.
  if (inodes_[inode].forced_size && !request.is_size_query()) {
    count_probe("fuse.size_update_waited_for_setattr");
    co_return !co_await wait_for_locked_replies(inode);
  }
  count_probe("fuse.size_raised");
  co_await run_update(inode, request.header.unique, store_size(inode, size));
  co_return true;
}

Task<> SizeUpdater::raise_before_reply(const Request& request, KernelInodeId inode,
                                       std::function<uint64_t()> get_size) {
  while (is_updating(inode) ||
         (inodes_[inode].forced_size && inodes_[inode].confirmed_size < get_size())) {
    if (is_updating(inode)) {
      co_await wait_for_update(inode);
    } else {
      co_await wait_for_forced_size(inode);
    }
  }
  co_await run_update(inode, request.header.unique, store_latest_size(inode, std::move(get_size)));
}

// This ends although other nodes append, because their calls wait for the end of the update.
Task<> SizeUpdater::store_latest_size(KernelInodeId inode, std::function<uint64_t()> get_size) {
  co_await wait_for_stores(inode);
  while (inodes_[inode].confirmed_size < get_size()) {
    count_probe("fuse.size_raised_before_reply");
    co_await store_size(inode, get_size());
    co_await wait_for_stores(inode);
  }
}

Task<> SizeUpdater::wait_for_stores(KernelInodeId inode) {
  while (inodes_[inode].running_store_count > 0) {
    co_await update_finished_.wait();
  }
}

Task<bool> SizeUpdater::wait_for_extension(KernelInodeId inode, uint64_t size) {
  while (inodes_[inode].extended_size > size && !inodes_[inode].is_locked()) {
    const std::shared_ptr<WorkerThreads::Job> barrier =
        inodes_[inode].lock_barrier ? inodes_[inode].lock_barrier : start_lock_barrier(inode);
    if (barrier->is_finished()) {
      break;
    }
    if (!co_await barrier->wait_until(loop_.get_time() + kJobPollInterval) &&
        is_lock_holder_blocked(inode)) {
      co_return false;
    }
  }
  co_return true;
}

Task<> SizeUpdater::wait_for_forced_size(KernelInodeId inode) {
  if (inodes_[inode].forced_size && !co_await wait_for_locked_replies(inode)) {
    inodes_[inode].forced_size.reset();
  }
}

// An append holds the lock of the inode from the choice of its offset until its last reply.
Task<> SizeUpdater::narrow_append_offsets(KernelInodeId inode) {
  const CachedSize before = inodes_[inode];
  if (before.is_locked() || before.has_waiting_barrier() ||
      (before.min_append_offset >= before.confirmed_size &&
       before.max_append_offset == before.get_max_uninflated_size())) {
    co_return;
  }
  const std::shared_ptr<WorkerThreads::Job> barrier = start_lock_barrier(inode);
  const TimePoint deadline = loop_.get_time() + kNarrowingTimeout;
  while (!co_await barrier->wait_until(loop_.get_time() + kJobPollInterval)) {
    if (inodes_[inode].is_locked() || loop_.get_time() >= deadline) {
      co_return;
    }
  }
  if (CachedSize& state = inodes_[inode];
      state.locked_request_count == before.locked_request_count &&
      state.min_size == before.confirmed_size && state.max_size == before.max_size) {
    state.reset_append_offsets();
  }
}

Task<bool> SizeUpdater::wait_for_locked_replies(KernelInodeId inode) {
  while (const uint32_t thread_id = inodes_[inode].creating_thread_id) {
    const auto is_obsolete = [&] { return inodes_[inode].creating_thread_id != thread_id; };
    co_await wait_for_caller(thread_id, nullptr, is_obsolete);
    if (!is_obsolete()) {
      inodes_[inode].creating_thread_id = 0;
    }
  }
  if (CachedSize& state = inodes_[inode];
      state.is_locked() || state.processed_request_count == state.locked_request_count) {
    state.forced_size.reset();
    co_return true;
  }
  const auto is_obsolete = [&, count = inodes_[inode].locked_request_count] {
    return inodes_[inode].locked_request_count != count || inodes_[inode].has_size_query;
  };
  const std::shared_ptr<WorkerThreads::Job> barrier = start_lock_barrier(inode);
  if (!co_await wait_for_caller(inodes_[inode].locking_thread_id, barrier.get(), is_obsolete)) {
    co_return false;
  }
  if (CachedSize& state = inodes_[inode]; !is_obsolete() && state.creating_thread_id == 0) {
    state.forced_size.reset();
    state.is_copying = false;
    state.processed_request_count = state.locked_request_count;
  }
  co_return true;
}

Task<bool> SizeUpdater::wait_for_page_truncation(KernelInodeId inode, uint32_t thread_id,
                                                 bool holds_inode_lock) {
  const auto is_obsolete = [&] { return holds_inode_lock && inodes_[inode].is_locked(); };
  const std::shared_ptr<WorkerThreads::Job> barrier =
      holds_inode_lock ? start_lock_barrier(inode) : nullptr;
  co_return co_await wait_for_caller(thread_id, barrier.get(), is_obsolete,
                                     /*includes_page_waits=*/true);
}

std::shared_ptr<WorkerThreads::Job> SizeUpdater::start_lock_barrier(KernelInodeId inode) {
  return inodes_[inode].lock_barrier = workers_.start_job(
             [channel = channel_, inode] { channel.wait_for_inode_lock(inode); });
}

bool SizeUpdater::is_lock_holder_blocked(KernelInodeId inode) {
  const CachedSize& state = inodes_[inode];
  return state.has_waiting_barrier() && !state.is_locked() &&
         (state.locking_thread_id == 0 || may_wait_for_page_lock(state.locking_thread_id));
}

// Returns true when the thread has processed its reply, which the end of `barrier` also proves.
// Another thread can take the lock before that job, and can then wait for a request or a page.
Task<bool> SizeUpdater::wait_for_caller(uint32_t thread_id, WorkerThreads::Job* barrier,
                                        std::function<bool()> is_obsolete,
                                        bool includes_page_waits) {
  ProgressDetector progress;
  TimePoint deadline = loop_.get_time() + kCallerTimeout;
  while (!is_obsolete()) {
    if (barrier != nullptr && co_await barrier->wait_until(loop_.get_time() + kJobPollInterval)) {
      break;
    }
    if (loop_.get_time() >= deadline) {
      co_return false;
    }
    if (const std::optional<ThreadActivity> sample =
            co_await sample_thread_activity(workers_, thread_id, deadline)) {
      if (!progress.add_sample(*sample)) {
        deadline = loop_.get_time() + kCallerTimeout;
      } else if (!includes_page_waits || sample->is_runnable ||
                 co_await detect_later_call(workers_, thread_id, deadline)) {
        break;
      }
    }
    if (barrier == nullptr) {
      co_await sleep_for(loop_, kJobPollInterval);
    }
  }
  co_return true;
}

Task<> SizeUpdater::run_update(KernelInodeId inode, uint64_t request_id, Task<> update) {
  CHECK(std::exchange(inodes_[inode].updating_request_id, request_id) == 0);
  const ScopeExit finish_update([&] {
    inodes_[inode].updating_request_id = 0;
    update_finished_.notify_all();
  });
  co_await std::move(update);
}

std::shared_ptr<void> SizeUpdater::begin_store(KernelInodeId inode) {
  ++inodes_[inode].running_store_count;
  return {nullptr, [this, inode](void* /*pointer*/) {
            uint32_t& count = inodes_[inode].running_store_count;
            count -= std::min(count, 1U);
            update_finished_.notify_all();
          }};
}

Task<> SizeUpdater::inflate_size(KernelInodeId inode) {
  const uint64_t old_size = inodes_[inode].min_size;
  const uint64_t size = CachedSize::kMinInflatedSize + (old_size % CachedSize::kKeptModulus);
  if (old_size <= kMaxFileSize) {
    inodes_[inode].inflation_increment = size - old_size;
  }
  const std::shared_ptr<void> running_store = begin_store(inode);
  inodes_[inode].raise_max_size(size);  // No further lseek() or short page READ is answered.
  co_await wait_for_locked_replies(inode);
  channel_.invalidate_attributes(inode);  // Discards the replies that would lower the size.
  co_await store_size(inode, size);
  inodes_[inode].raise_max_size(size);  // A refetch can have ended before the STORE.
}

// The kernel raises the size and then locks the last page, whose READ can be waiting for the
// caller. So a worker that waits for that lock has done its job (fuse_notify_store()).
Task<> SizeUpdater::store_size(KernelInodeId inode, uint64_t size) {
  struct Progress {
    std::atomic<pid_t> thread_id = 0;
    std::atomic<bool> is_blocked = false;
  };
  if (inodes_[inode].max_size > size) {
    // A STORE that changes nothing does not make the kernel discard a reply with a smaller size.
    channel_.invalidate_attributes(inode);
  }
  inodes_[inode].raise_to(size);
  const std::shared_ptr<void> running_store = begin_store(inode);
  // An append on this node drops the pages only after it has released its lock. The old last page
  // has zeros in place of the new data.
  co_await drop_pages(inode);
  const auto progress = std::make_shared<Progress>();
  const std::shared_ptr<WorkerThreads::Job> store =
      workers_.start_job([channel = channel_, inode, size, progress] {
        progress->thread_id = ::gettid();
        channel.raise_size(inode, size);
      });
  const TimePoint deadline = loop_.get_time() + kStoreTimeout;
  while (!progress->is_blocked && loop_.get_time() < deadline &&
         !co_await store->wait_until(loop_.get_time() + kJobPollInterval)) {
    const std::shared_ptr<WorkerThreads::Job> inspection = workers_.start_job(
        [progress] { progress->is_blocked = may_wait_for_page_lock(progress->thread_id); });
    co_await inspection->wait();
  }
  // The kernel may have zeroed the last page beyond the old size. No reply may report the new size
  // while that page is cached, so this is part of the update.
  co_await drop_pages(inode);
  inodes_[inode].confirm_size(size);
}

// The kernel withholds the write-backs of dirty pages during a local truncation, which can be
// waiting for the node that waits for this update. The invalidation then ends just after that
// truncation.
Task<> SizeUpdater::drop_pages(KernelInodeId inode) {
  if (!pages_.has_pages(inode)) {
    co_return;
  }
  const auto is_finished = std::make_shared<bool>(false);
  invalidations_.spawn_inline(run_invalidation(inode, is_finished));
  while (!*is_finished) {
    co_await update_finished_.wait_until(loop_.get_time() + kJobPollInterval);
    if (inodes_[inode].is_truncating) {
      co_return;
    }
  }
}

Task<> SizeUpdater::run_invalidation(KernelInodeId inode, std::shared_ptr<bool> is_finished) {
  co_await pages_.invalidate_pages(inode);
  *is_finished = true;
  update_finished_.notify_all();
}

}  // namespace rollfs
