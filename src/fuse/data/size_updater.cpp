#include "fuse/data/size_updater.h"

#include <linux/falloc.h>
#include <unistd.h>

#include <atomic>

#include "base/probe.h"
#include "fuse/host/fatal_signal.h"
#include "fuse/host/thread_sampling.h"
#include "runtime/worker_call.h"

namespace rollfs {
namespace {

constexpr Duration kPollInterval = 1ms;
// After this long, the holder of the lock is suspected of waiting for the lowering.
constexpr Duration kForceTimeout = 200ms;
// After this long, a caller that blocks a goal is suspected of waiting for a page.
constexpr Duration kBlockedCallerTimeout = 1s;
constexpr StateSection kHistorySection{"fuse.write_histories"};

std::optional<uint64_t> get_cached_size(const WorkerResult& result) {
  return result.error_code == 0 ? std::optional(result.cached.size) : std::nullopt;
}

// See EntryKind::kSizeCaller.
uint64_t make_caller_key(uint64_t opcode, KernelInodeId parent, uint32_t thread_id) {
  return (opcode << 32U) | (opcode == FUSE_CREATE ? parent : thread_id);
}

// fuse_change_attributes() calls that function after truncate_pagecache().
bool has_zeroed_pages(uint32_t thread_id) {
  return read_thread_file(thread_id, "stack").find(" invalidate_inode_pages2") != std::string::npos;
}

// Depending on the kernel, a write does that before or after it extends the size.
bool may_be_dropping_pages(uint32_t thread_id) {
  const std::string function = read_thread_file(thread_id, "wchan");
  const auto is_part = [&](const char* part) { return function.find(part) != std::string::npos; };
  return function.empty() || function == "0" ||
         std::ranges::any_of(std::array{"folio", "page"}, is_part);
}

// The kernel splits a call only when a WRITE is full, so none has fewer pages than the next one.
// Each buffer can add two partial pages.
bool may_be_full_write(uint64_t size, uint64_t next_size, uint64_t buffer_count) {
  constexpr uint64_t kMinPageLimit = 32;  // FUSE_DEFAULT_MAX_PAGES_PER_REQ
  const uint64_t page_size = ::getpagesize();
  return (size / page_size) + (2 * buffer_count) >= std::max(kMinPageLimit, next_size / page_size);
}

Task<> invalidate_and_notify(PageInvalidator& pages, KernelInodeId inode, WaitQueue& finished) {
  co_await pages.invalidate_pages(inode);
  finished.notify_all();
}

}  // namespace

bool LockHistory::may_continue_append(uint64_t offset, uint64_t size,
                                      std::optional<uint64_t> buffer_count) const {
  // A new daemon does not know where the last WRITE has ended.
  return !last_write_size ||
         (*last_write_size > 0 && (request_count <= 1 || next_append_offset == offset) &&
          (!buffer_count || may_be_full_write(*last_write_size, size, *buffer_count)));
}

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

KernelInodeId find_locked_inode(const Request& request) {
  const uint32_t opcode = request.header.opcode;
  return opcode == FUSE_FSYNC || opcode == FUSE_LSEEK || opcode == FUSE_SETXATTR ||
                 opcode == FUSE_REMOVEXATTR || request.is_size_query()
             ? request.header.nodeid
             : find_resized_inode(request);
}

void SizeUpdater::add_inode(KernelInodeId inode, uint64_t size) {
  files_[inode] = {.size = CachedSize(size), .history = {.last_write_size = 0}};
}

void SizeUpdater::erase_inode(KernelInodeId inode) {
  if (const auto found = files_.find(inode); found != files_.end()) {
    if (found->second.has_published_caller) {
      services_.table.get_record().erase_entries(EntryKind::kSizeCaller, inode);
    }
    publish_history(inode, found->second, {});
    publish_size(inode, found->second, std::nullopt);
    files_.erase(found);
  }
  notify_waiters(inode);
}

void SizeUpdater::begin_request(const Request& request) {
  using enum CachedSize::LockedRequest;
  const auto& [opcode, thread_id] = std::pair(request.header.opcode, request.header.pid);
  const KernelInodeId locked_inode = find_locked_inode(request);
  if (locked_inode == 0 && opcode != FUSE_GETATTR && opcode != FUSE_OPEN &&
      !request.is_page_read()) {
    return;
  }
  const KernelInodeId inode = locked_inode != 0 ? locked_inode : request.header.nodeid;
  File& file = files_[inode];
  if ((thread_id != 0 && thread_id == file.creating_thread_id) ||
      ((opcode == FUSE_WRITE || opcode == FUSE_READ) &&
       services_.table.get_inode(inode).open_count == 1)) {
    file.size.finish_creation();
  }
  LockHistory& history = file.history;
  if (locked_inode != 0) {
    if (!file.size.has_unfinished_call()) {
      history.next_append_offset.reset();
    }
    ++history.request_count;
    history.thread_id = thread_id;
    history.is_truncation = request.is_truncation();
    history.is_copy = opcode == FUSE_COPY_FILE_RANGE;
    history.is_preallocation =
        opcode == FUSE_FALLOCATE &&
        request.get_argument<fuse_fallocate_in>().mode == FALLOC_FL_KEEP_SIZE;
    const bool may_extend =
        opcode == FUSE_FALLOCATE &&
        (request.get_argument<fuse_fallocate_in>().mode & FALLOC_FL_KEEP_SIZE) == 0;
    const auto kind = history.is_truncation || history.is_copy || may_extend ? kUnstable : kOther;
    file.size.begin_locked_request(opcode == FUSE_WRITE ? kWrite : kind);
  } else if (opcode != FUSE_READ && thread_id != 0 && thread_id == history.thread_id &&
             !file.size.is_locked()) {
    file.size.finish_locked_call();  // A write can send a page READ for its own buffer.
  }
  if (request.is_from_job(WorkerJobKind::kRefreshAttributes)) {
    file.size.finish_refetch_reply();
  }
  start_steps(inode, file);
}

void SizeUpdater::end_request(const Request& request) {
  if (const KernelInodeId inode = find_locked_inode(request)) {
    if (request.header.opcode != FUSE_WRITE) {
      get_lock_history(inode).next_append_offset.reset();
    }
    change_state(inode, &CachedSize::end_locked_request);
  } else if (request.is_page_read()) {
    change_state(request.header.nodeid, &CachedSize::resume_extension);
  }
}

void SizeUpdater::publish_caller(const Request& request, KernelInodeId inode, uint64_t size) {
  RecoveryRecord& record = services_.table.get_record();
  File& file = files_[inode];
  const uint32_t opcode = request.header.opcode;
  const uint64_t key = make_caller_key(opcode, request.header.nodeid, request.header.pid);
  if (std::exchange(file.has_published_caller, true) && opcode != FUSE_GETATTR) {
    record.erase_entry(EntryKind::kSizeCaller, inode,
                       opcode == FUSE_CREATE ? make_caller_key(opcode, file.creation_parent, 0)
                                             : file.forced_caller_key);
  }
  record.set_entry(EntryKind::kSizeCaller, inode, key, size);
  WriteHistory history = file.published_history;
  history.append_offsets.include(size);
  publish_history(inode, file, history);
}

void SizeUpdater::publish_extension(const Request& request, uint64_t size) {
  const KernelInodeId inode = find_resized_inode(request);
  File& file = files_[inode];
  WriteHistory history = file.published_history;
  if (request.may_append() || size > history.append_offsets.max) {
    history.append_offsets.include(size);
  }
  if (request.header.opcode == FUSE_WRITE && history.last_write_size) {
    history.last_write_size =
        std::max(*history.last_write_size, request.get_argument<fuse_write_in>().size);
  }
  publish_history(inode, file, history);
}

// A reply can change the size of an unreachable file without being published first.
WriteHistory SizeUpdater::get_write_history(const File& file) {
  if (!file.size.has_writer() || file.size.is_unreachable()) {
    return {};
  }
  WriteHistory history{file.size.get_future_append_offsets(), file.history.last_write_size};
  if (file.history.next_append_offset) {
    history.append_offsets.include(*file.history.next_append_offset);
  }
  return history;
}

void SizeUpdater::inherit_history(KernelInodeId inode, const WriteHistory& history) {
  File& file = files_[inode];
  file.size.inherit_append_offsets(history.append_offsets);
  file.history.last_write_size = history.last_write_size;
}

void SizeUpdater::publish_history(KernelInodeId inode, File& file, const WriteHistory& history) {
  if (history != file.published_history) {
    update_recorded_history(services_.table.get_record(), inode, file.published_history, history);
    file.published_history = history;
  }
}

// An append would take an inflated size as its position, and a dirty last page would supply zeros.
std::optional<uint64_t> SizeUpdater::get_inflatable_size(const File& file) {
  return file.size.has_reader() && !file.size.has_writer() && !file.size.is_unreachable() &&
                 !file.size.is_inflated()
             ? std::optional(file.size.get_final_min_size())
             : std::nullopt;
}

void SizeUpdater::publish_size(KernelInodeId inode, File& file, std::optional<uint64_t> size) {
  if (std::exchange(file.published_size, size) == size) {
    return;
  }
  RecoveryRecord& record = services_.table.get_record();
  if (size) {
    record.set_entry(EntryKind::kInflatableSize, inode, 0, *size);
  } else {
    record.erase_entry(EntryKind::kInflatableSize, inode, 0);
  }
}

void SizeUpdater::save_state(StateWriter& writer) const {
  std::map<KernelInodeId, WriteHistory> histories;
  for (const auto& [inode, file] : files_) {
    if (file.size.has_writer()) {
      histories[inode] = get_write_history(file);
    }
  }
  writer.write_section(kHistorySection, [&] { writer.write(histories); });
}

void SizeUpdater::restore_state(StateReader& reader) {
  reader.read_section(kHistorySection, [&] {
    for (const auto& [inode, history] : reader.read<std::map<KernelInodeId, WriteHistory>>()) {
      inherit_history(inode, history);
    }
  });
}

void SizeUpdater::publish_state() {
  for (auto& [inode, file] : files_) {
    file.published_history = {};
    publish_history(inode, file, get_write_history(file));
    file.published_size.reset();
    publish_size(inode, file, get_inflatable_size(file));
  }
}

void SizeUpdater::record_caller(const Request& request, KernelInodeId inode, uint64_t size) {
  if (request.header.opcode == FUSE_CREATE) {
    const KernelInodeId parent = request.header.nodeid;
    if (const KernelInodeId previous = std::exchange(files_[parent].last_created_inode, inode);
        previous == inode) {
      files_[inode].size.finish_creation();
    } else if (files_.contains(previous)) {
      record_parent_lock(previous, parent);
    }
    files_[inode].creating_thread_id = request.header.pid;
  } else if (request.is_truncation()) {
    record_truncation(inode);
  }
  add_caller(inode,
             make_caller_key(request.header.opcode, request.header.nodeid, request.header.pid),
             size);
  start_steps(inode, files_[inode]);
}

void SizeUpdater::add_caller(KernelInodeId inode, uint64_t key, uint64_t size) {
  File& file = files_[inode];
  switch (const auto id = static_cast<uint32_t>(key); key >> 32U) {
    case FUSE_CREATE:
      file.creation_parent = id;
      file.size.record_create_reply(size);
      break;
    case FUSE_GETATTR:
      file.size.record_refetch_reply(size, ++last_serial_number_);
      steps_.spawn(follow_refetch(inode, last_serial_number_, id, file.refetch_job));
      break;
    default:
      file.forced_caller_key = key;
      file.history.thread_id = id;
      file.size.record_forced_reply(size);
  }
}

// An entry stays until all callers of its file have finished, so its size need not be the last.
void SizeUpdater::recover_state() {
  for (const auto& [inode, history] : read_recorded_histories(services_.table.get_record())) {
    inherit_history(inode, history);
    files_[inode].published_history = history;
  }
  for (const RecordedEntry& entry :
       services_.table.get_record().list_entries(EntryKind::kInflatableSize)) {
    services_.table.get_record().erase_entry(entry.kind, entry.inode, entry.key);
  }
  for (const RecordedEntry& entry :
       services_.table.get_record().list_entries(EntryKind::kSizeCaller)) {
    File& file = files_[entry.inode];
    file.has_published_caller = true;
    add_caller(entry.inode, entry.key, entry.value);
    services_.channel.invalidate_attributes(entry.inode);
    file.size.finish_refetch_reply();
    file.size.record_unguarded_size(kMaxFileSize);
  }
}

void SizeUpdater::record_parent_lock(KernelInodeId inode, KernelInodeId parent) {
  if (files_[inode].creation_parent == parent) {
    change_state(inode, &CachedSize::finish_creation);
  }
}

bool SizeUpdater::may_be_append_offset(KernelInodeId inode, uint64_t offset) {
  const File& file = files_[inode];
  return file.size.get_append_offsets().contains(offset) ||
         offset == file.history.next_append_offset;
}

Task<> SizeUpdater::raise_size(KernelInodeId inode, uint64_t size) {
  change_state(inode, [size](CachedSize& state) { state.raise_to(size); });
  if (get_state(inode).is_raising_to(size)) {
    co_await wait_for_state(inode,
                            [size](const CachedSize& state) { return !state.is_raising_to(size); });
  }
}

Task<bool> SizeUpdater::wait_for_state(KernelInodeId inode,
                                       std::function<bool(const CachedSize&)> is_reached,
                                       TimePoint deadline) {
  while (!is_stopped_ && files_.contains(inode) && !is_reached(get_state(inode))) {
    if (deadline == TimePoint::max()) {
      co_await waiters_[inode].wait();
    } else if (services_.loop.get_time() >= deadline ||
               !co_await waiters_[inode].wait_until(deadline)) {
      co_return false;
    }
  }
  co_return true;
}

Task<bool> SizeUpdater::wait_for_callers(KernelInodeId inode, TimePoint deadline) {
  const auto has_no_caller = [this, inode](const CachedSize& state) {
    if (state.has_pending_caller() && !state.is_waiting_for_caller()) {
      change_state(inode, &CachedSize::request_lock_pass);
    }
    return !get_state(inode).has_pending_caller();
  };
  return wait_for_state(inode, has_no_caller, deadline);
}

Task<bool> SizeUpdater::wait_for_locked_call(KernelInodeId inode, TimePoint deadline) {
  const auto has_ended = [this, inode,
                          count = get_lock_history(inode).request_count](const CachedSize& state) {
    if (!state.has_unfinished_call() || get_lock_history(inode).request_count != count) {
      return true;
    }
    if (!state.is_locked() && !state.is_running(SizeStep::kPassLock)) {
      change_state(inode, &CachedSize::request_lock_pass);
    }
    return false;
  };
  return wait_for_state(inode, has_ended, deadline);
}

void SizeUpdater::stop() {
  is_stopped_ = true;
  while (!waiters_.empty()) {
    notify_waiters(waiters_.begin()->first);
  }
}

SizeUpdater::File* SizeUpdater::find_file(const Step& step) {
  const auto found = files_.find(step.inode);
  return found != files_.end() && found->second.serial_number == step.serial_number ? &found->second
                                                                                    : nullptr;
}

void SizeUpdater::start_steps(KernelInodeId inode, File& file) {
  while (const std::optional<SizeStep> kind = is_stopped_ ? std::nullopt : file.size.begin_step()) {
    // A STORE waits for the lock of a page, which only a readable descriptor can hold for long.
    if (kind == SizeStep::kStore && file.size.is_open() && !file.size.has_reader() &&
        !services_.pages.has_pages(inode)) {
      count_probe("fuse.size_raised_inline");
      publish_history(inode, file, get_write_history(file));
      services_.channel.invalidate_attributes(inode);
      services_.channel.raise_size(inode, file.size.get_stored_size());
      file.size.end_step(*kind);
      continue;
    }
    if (file.serial_number == 0) {
      file.serial_number = ++last_serial_number_;
    }
    // The identifier must not pass to another file before the STORE.
    const bool has_lookup_count = kind == SizeStep::kStore && !services_.is_draining();
    services_.table.get_inode(inode).lookup_count += has_lookup_count ? 1 : 0;
    (has_lookup_count ? stores_ : steps_)
        .spawn(run_step({*kind, inode, file.serial_number}, has_lookup_count));
  }
  publish_history(inode, file, get_write_history(file));
  publish_size(inode, file, get_inflatable_size(file));
  if (!file.size.has_pending_caller() && std::exchange(file.has_published_caller, false)) {
    services_.table.get_record().erase_entries(EntryKind::kSizeCaller, inode);
  }
  notify_waiters(inode);
}

void SizeUpdater::notify_waiters(KernelInodeId inode) {
  if (auto waiters = waiters_.extract(inode)) {
    waiters.mapped().notify_all();
  }
}

Task<> SizeUpdater::run_step(Step step, bool has_lookup_count) {
  if (step.kind == SizeStep::kObserve) {
    co_await sleep_for(services_.loop, kPollInterval);
  }
  std::optional<uint64_t> size;
  if (find_file(step) != nullptr) {
    switch (step.kind) {
      case SizeStep::kStore:
        co_await store_size(step);
        break;
      case SizeStep::kPassLock:
      case SizeStep::kPassParentLock:
        co_await pass_lock(step);
        break;
      case SizeStep::kRefetch:
        count_probe("fuse.size_refetched");
        size = co_await refetch_size(step);
        break;
      case SizeStep::kForce:
        count_probe("fuse.size_forced");
        size = co_await force_size(step);
        break;
      case SizeStep::kObserve:
        size = co_await run_job(WorkerJobKind::kReadCachedAttributes, step.inode);
        break;
      case SizeStep::kUnblockCaller:
        co_await unblock_caller(step.inode);
        break;
    }
  }
  if (File* file = find_file(step)) {
    file->size.end_step(step.kind, size);
    start_steps(step.inode, *file);
  }
  if (has_lookup_count) {
    services_.forget_inode(step.inode);
  }
}

// The kernel raises the size and then locks the last page, whose READ can be waiting for this step
// (fuse_notify_store()). So the step also ends if the size is seen to have risen.
Task<> SizeUpdater::store_size(Step step) {
  count_probe("fuse.size_raised");
  const uint64_t size = find_file(step)->size.get_stored_size();
  // A STORE that changes nothing does not make the kernel discard a reply with a smaller size.
  services_.channel.invalidate_attributes(step.inode);
  // The old last page has zeros in place of the new data.
  co_await drop_pages(step);
  if (find_file(step) == nullptr) {
    co_return;
  }
  const auto thread_id = std::make_shared<std::atomic<pid_t>>(0);
  const std::shared_ptr<WorkerThreads::Job> store =
      services_.threads.start_job([channel = services_.channel, step, size, thread_id] {
        *thread_id = ::gettid();
        channel.raise_size(step.inode, size);
      });
  // Its lookup can wait for a directory that a CREATE has locked, and that CREATE for this step.
  std::shared_ptr<WorkerJob> observation;
  while (!co_await store->wait_until(services_.loop.get_time() + kPollInterval)) {
    if (*thread_id == 0 || find_file(step) == nullptr) {
      continue;
    }
    if (!observation) {
      observation =
          services_.worker.start_job({WorkerJobKind::kReadCachedAttributes, step.inode}, {});
    }
    if (!co_await observation->wait_until(services_.loop.get_time() + kPollInterval)) {
      continue;
    }
    const std::optional<uint64_t> cached_size = get_cached_size(co_await observation->wait());
    observation.reset();
    if (cached_size ? *cached_size >= size : may_wait_for_page_lock(*thread_id)) {
      break;
    }
  }
  // A write-back may have zeroed the last page beyond the old size.
  co_await drop_pages(step);
}

// The kernel withholds the write-backs of dirty pages during a local truncation, which can be
// waiting for the node that waits for this step. The invalidation then ends just after that
// truncation.
Task<> SizeUpdater::drop_pages(Step step) {
  WaitQueue finished;
  TaskScope invalidation(services_.loop);
  invalidation.spawn_inline(invalidate_and_notify(services_.pages, step.inode, finished));
  while (invalidation.get_task_count() > 0) {
    co_await finished.wait_until(services_.loop.get_time() + kPollInterval);
    if (const File* file = find_file(step);
        file == nullptr || (file->history.is_truncation && file->size.is_locked())) {
      co_return;
    }
  }
}

// Another thread can take the lock before the job, and can then wait for another node. So a caller
// that waits for no page also counts as finished once /proc shows that it has run.
Task<> SizeUpdater::pass_lock(Step step) {
  const bool is_creation = step.kind == SizeStep::kPassParentLock;
  const auto find_caller = [&]() -> std::pair<uint32_t, uint64_t> {
    const File* file = find_file(step);
    if (file == nullptr) {
      return {};
    }
    const bool may_have_pages = !is_creation || services_.pages.has_pages(step.inode) ||
                                services_.pages.has_pending_read(step.inode);
    if ((may_have_pages && file->size.may_caller_wait_for_pages(step.kind)) ||
        (!is_creation && file->size.is_locked())) {
      return {};
    }
    return {is_creation ? file->creating_thread_id : file->history.thread_id,
            file->history.request_count};
  };
  const std::shared_ptr<WorkerThreads::Job> job = services_.threads.start_job(
      [channel = services_.channel,
       inode = is_creation ? find_file(step)->creation_parent : step.inode] {
        channel.wait_for_inode_lock(inode);
      });
  std::pair<uint32_t, uint64_t> caller;
  ProgressDetector progress;
  while (!co_await job->wait_until(services_.loop.get_time() + kPollInterval)) {
    if (std::exchange(caller, find_caller()) != find_caller()) {
      progress = {};
    }
    if (caller.first == 0) {
      // A caller that can wait for a page has also finished once its thread has left the call.
      if (const File* file = is_creation ? nullptr : find_file(step);
          file != nullptr && !file->size.is_locked() &&
          file->size.may_caller_wait_for_pages(step.kind)) {
        co_await check_forced_caller(step);
      }
      continue;
    }
    const std::optional<ThreadActivity> activity = co_await sample_thread_activity(
        services_.threads, caller.first, services_.loop.get_time() + kBlockedCallerTimeout);
    if (!activity || !progress.add_sample(*activity) || caller != find_caller()) {
      continue;
    }
    if (is_creation) {
      change_state(step.inode, &CachedSize::finish_creation);
    } else if (!get_state(step.inode).has_extension() || activity->is_runnable ||
               !may_be_dropping_pages(caller.first)) {
      change_state(step.inode, &CachedSize::record_caller_progress);
    } else if (services_.pages.has_pending_read(step.inode) &&
               !services_.pages.is_invalidating(step.inode) &&
               may_wait_for_page_lock(caller.first)) {
      change_state(step.inode, &CachedSize::suspend_extension);
    }
  }
}

Task<> SizeUpdater::check_forced_caller(Step step) {
  const LockHistory history = find_file(step)->history;
  const bool has_finished =
      history.thread_id != 0 &&
      co_await call_on_worker(services_.threads, [thread_id = history.thread_id] {
        return is_outside_attribute_change(thread_id);
      });
  if (const File* file = find_file(step);
      has_finished && file != nullptr && file->history.request_count == history.request_count) {
    count_probe("fuse.forced_caller_left_call");
    change_state(step.inode, &CachedSize::finish_locked_call);
  }
}

Task<std::optional<uint64_t>> SizeUpdater::run_job(WorkerJobKind kind, KernelInodeId inode) {
  co_return get_cached_size(co_await services_.worker.run_job(kind, inode));
}

// An overtaken call can wait for a page, whose READ can wait for the next refetch.
Task<std::optional<uint64_t>> SizeUpdater::refetch_size(Step step) {
  const std::shared_ptr<WorkerJob> job = find_file(step)->refetch_job =
      services_.worker.start_job({WorkerJobKind::kRefreshAttributes, step.inode},
                                 {.instance = find_file(step)->overtaken_refetch_count});
  for (Duration interval = kPollInterval;
       !co_await job->wait_until(services_.loop.get_time() + interval);
       interval = job->is_started() ? std::min(2 * interval, kForceTimeout) : 2 * interval) {
    if (File* file = find_file(step); file != nullptr && file->size.is_refetch_overtaken()) {
      count_probe("fuse.refetch_overtaken");
      ++file->overtaken_refetch_count;
      services_.channel.invalidate_attributes(step.inode);
      co_return 0;
    }
  }
  co_return get_cached_size(job->get_result());
}

// The thread of a killed worker finishes its call although another has repeated `job`. That is null
// after a crash of the daemon.
Task<> SizeUpdater::follow_refetch(KernelInodeId inode, uint64_t call_id, uint32_t thread_id,
                                   std::shared_ptr<WorkerJob> job) {
  const auto is_running = [&] { return job && !job->is_finished(); };
  while (files_.contains(inode)) {
    if (!is_running() && !has_fatal_signal(static_cast<pid_t>(thread_id))) {
      services_.table.get_record().erase_entry(EntryKind::kSizeCaller, inode,
                                               make_caller_key(FUSE_GETATTR, 0, thread_id));
      change_state(inode, [&](CachedSize& state) { state.finish_refetch_call(call_id); });
      break;
    }
    if (get_state(inode).may_zero_data(get_state(inode).get_bounds().min) &&
        has_zeroed_pages(thread_id)) {
      change_state(inode, [&](CachedSize& state) { state.record_refetch_zeroing(call_id); });
    }
    if (const TimePoint deadline = services_.loop.get_time() + kPollInterval; is_running()) {
      co_await job->wait_until(deadline);
    } else {
      count_probe("fuse.killed_worker_awaited");
      co_await sleep_until(deadline);
    }
  }
}

Task<std::optional<uint64_t>> SizeUpdater::force_size(Step step) {
  const std::shared_ptr<WorkerJob> job =
      services_.worker.start_job(WorkerJobKind::kForceAttributes, step.inode);
  const TimePoint deadline = services_.loop.get_time() + kForceTimeout;
  for (Duration interval = kPollInterval;
       !co_await job->wait_until(services_.loop.get_time() + interval);
       interval = job->is_started() ? std::min(2 * interval, kForceTimeout) : 2 * interval) {
    const File* file = find_file(step);
    if (file == nullptr) {
      continue;
    }
    // A write drops its pages before its request and after the reply.
    if (services_.loop.get_time() >= deadline ||
        (!file->size.is_locked() && !file->size.has_pending_caller() &&
         services_.pages.has_pending_read(step.inode) &&
         (services_.table.get_inode(step.inode).read_write_count == 0 ||
          may_wait_for_page_lock(file->history.thread_id)))) {
      change_state(step.inode, &CachedSize::allow_refetch);
    }
  }
  co_return get_cached_size(job->get_result());
}

// Only a reply unlocks a page. The kernel repeats a failed readahead, and a page fault twice.
Task<> SizeUpdater::unblock_caller(KernelInodeId inode) {
  if (!co_await wait_for_state(inode, std::not_fn(&CachedSize::is_blocked_by_caller),
                               services_.loop.get_time() + kBlockedCallerTimeout) &&
      services_.pages.has_pending_read(inode)) {
    services_.fail_page_reads(inode);
  }
}

}  // namespace rollfs
