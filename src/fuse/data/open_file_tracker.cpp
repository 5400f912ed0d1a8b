#include "fuse/data/open_file_tracker.h"

#include <fcntl.h>

#include "base/probe.h"
#include "fuse/data/program_pages.h"
#include "fuse/protocol/reply_body.h"
#include "runtime/continuation.h"

namespace rollfs {
namespace {

constexpr Duration kDrainPollInterval = 5ms;
constexpr Duration kNarrowingTimeout = 20ms;
constexpr Duration kSettlingTimeout = 1s;
constexpr StateSection kImmutableSection{"fuse.immutable_files"};
// Exceeds what other nodes append while stop() runs.
constexpr uint64_t kFinalSizeIncrement = kGiB;

// The arguments of OPEN, CREATE and TMPFILE all begin with the flags.
uint32_t get_open_flags(const Request& request) {
  return request.get_argument<fuse_open_in>().flags;
}

}  // namespace

OpenFileTracker::OpenFileTracker(SizeUpdater& sizes, WritablePages& writable_pages,
                                 dev_t device_number)
    : services_(sizes.get_services()),
      table_(services_.table),
      size_updater_(sizes),
      descriptors_(table_),
      intent_(services_.threads, size_updater_, device_number),
      size_guard_(size_updater_, writable_pages) {}

void OpenFileTracker::set_filesystem(Filesystem* filesystem) {
  filesystem_ = filesystem;
  follows_upgrade_ &= filesystem != nullptr;
  size_guard_.set_filesystem(filesystem);
}

// sendfile() would report the end of a file without a request. It now needs a page, and fails. A
// cached last page would supply zeros, so the pages go first.
Task<> OpenFileTracker::stop() {
  size_updater_.stop();
  std::vector<std::pair<KernelInodeId, uint64_t>> sizes;
  for (const InodeId id : list_open_files()) {
    const KernelInodeId inode = table_.find_inode(id);
    const uint64_t max_size =
        std::min(size_updater_.get_state(inode).get_bounds().max, kMaxFileSize);
    if (!table_.get_inode(inode).is_immutable) {
      sizes.emplace_back(inode, max_size + kFinalSizeIncrement);
    }
  }
  const std::shared_ptr<WorkerThreads::Job> job =
      services_.threads.start_job([channel = services_.channel, sizes] {
        for (const auto& [inode, size] : sizes) {
          channel.invalidate_pages(inode, {0, FileRange::kEndOfFile});
          channel.raise_size(inode, size);
        }
      });
  co_await job->wait();
}

bool OpenFileTracker::needs_preparation(Request& request) {
  const KernelInodeId inode = request.header.nodeid;
  if (request.header.opcode == FUSE_WRITE) {
    const uint64_t offset = request.get_argument<fuse_write_in>().offset;
    if (request.is_append() || size_updater_.may_be_append_offset(inode, offset)) {
      request.end_check = EndCheck::kNonBlocking;
    }
    return inflater_.is_inflated_offset(inode, offset);
  }
  const bool is_relevant = request.header.opcode == FUSE_OPEN || request.is_truncation() ||
                           is_opening_copy_target(request);
  return is_relevant && table_.get_inode(inode).has_reference;
}

Task<Result<>> OpenFileTracker::resolve_append_mode(Request& request) {
  const KernelInodeId inode = request.header.nodeid;
  if (std::exchange(request.end_check, EndCheck::kNone) == EndCheck::kBlocking) {
    // Releases before 1.3.1 pass no WriteHistory, but only another node can overtake an append.
    if (follows_upgrade_ && !request.is_append() &&
        size_updater_.get_state(inode).get_append_offsets().max >= kMaxFileSize &&
        filesystem_->is_unwatched_file(table_.get_inode(inode).id)) {
      co_return {};
    }
    co_return co_await refuse_ambiguous_write(inode);
  }
  count_probe("fuse.append_mode_inspected");
  const auto write = request.get_argument<fuse_write_in>();
  if (const std::optional<bool> is_overridden =
          co_await intent_.overrides_append_mode(request, table_.get_inode(inode).id.number)) {
    request.overrides_append_mode = *is_overridden;
  } else if ((write.flags & O_APPEND) != 0 && !is_offset_unexplained(inode, write.offset)) {
    if (!size_updater_.may_be_append_offset(inode, write.offset)) {
      request.overrides_append_mode = true;
    } else if (co_await intent_.may_be_positioned_ring_write(request)) {
      co_return co_await refuse_ambiguous_write(inode);
    }
  } else {
    request.end_check = EndCheck::kBlocking;
  }
  co_return {};
}

// Nothing is written, and a repeated call is unambiguous unless the size changes again.
Task<Result<>> OpenFileTracker::refuse_ambiguous_write(KernelInodeId inode) {
  count_probe("fuse.ambiguous_write_refused");
  size_updater_.get_lock_history(inode).next_append_offset.reset();  // The error ends the call.
  CO_TRY(co_await refresh_size(inode, /*may_have_shrunk=*/true));
  co_return make_error(EINTR);
}

// True if `offset` counts as an append offset only because no WriteHistory was inherited, and no
// other node uses the file.
bool OpenFileTracker::is_offset_unexplained(KernelInodeId inode, uint64_t offset) {
  const SizeBounds offsets = size_updater_.get_state(inode).get_append_offsets();
  return offsets.max >= kMaxFileSize && offsets.contains(offset) &&
         filesystem_->is_unwatched_file(table_.get_inode(inode).id) &&
         (offsets.min == 0 ||
          offset > filesystem_->find_latest_size(table_.get_inode(inode).id).value_or(offsets.min));
}

// After a copy the kernel discards whole pages of the target, with their stores. WritablePages
// checks the copies that follow an open with O_RDWR. That open waits for an earlier copy, and
// meanwhile the kernel has to copy with READ and WRITE.
bool OpenFileTracker::is_opening_copy_target(const Request& request) const {
  if (request.header.opcode != FUSE_COPY_FILE_RANGE) {
    return false;
  }
  const KernelInodeId inode = find_resized_inode(request);
  const OpenCounts counts = descriptors_.get_counts(inode);
  return counts.writable > counts.write_only + table_.get_inode(inode).read_write_count;
}

bool OpenFileTracker::must_wait_for_copy(const Request& request) {
  const KernelInodeId inode = request.opened_inode;
  return inode != 0 && (get_open_flags(request) & O_ACCMODE) == O_RDWR &&
         table_.get_inode(inode).open_count > 0 && size_updater_.get_lock_history(inode).is_copy &&
         size_updater_.get_state(inode).has_unfinished_call();
}

Task<> OpenFileTracker::wait_for_copy(const Request& request) {
  const KernelInodeId inode = request.opened_inode;
  const uint64_t request_count = size_updater_.get_lock_history(inode).request_count;
  while (must_wait_for_copy(request) && !services_.is_draining() &&
         size_updater_.get_lock_history(inode).request_count == request_count) {
    count_probe("fuse.open_waited_for_copy");
    co_await size_updater_.wait_for_locked_call(inode,
                                                services_.loop.get_time() + kDrainPollInterval);
  }
}

Task<Result<>> OpenFileTracker::prepare_request(Request& request) {
  if (request.header.opcode == FUSE_WRITE) {  // It would leave its position above kMaxFileSize.
    count_probe("fuse.inflated_append_refused");
    return make_error(EIO);
  }
  if (request.header.opcode == FUSE_COPY_FILE_RANGE) {
    return make_error(EOPNOTSUPP);
  }
  if (request.header.opcode == FUSE_OPEN) {
    return prepare_open(request);
  }
  return prepare_truncation(request);
}

Task<Result<>> OpenFileTracker::prepare_open(Request& request) {
  const KernelInodeId inode = request.header.nodeid;
  const std::optional<ExclusiveUse> use = get_file_use(get_open_flags(request));
  const InodeId id = table_.get_inode(inode).id;
  const auto check_use = [this, &request, id, use](bool is_immutable) -> Task<Result<>> {
    request.has_immutable_file = is_immutable;
    return use ? filesystem_->check_use(id, *use) : Result<>();
  };
  const bool is_known = request.has_immutable_file || use == ExclusiveUse::kWrite;
  return and_then(is_known ? check_use(request.has_immutable_file)
                           : and_then(filesystem_->is_immutable(id), check_use),
                  [this, &request, inode, use] {
                    begin_open(request, inode);
                    if (use == ExclusiveUse::kExecute) {
                      return and_then(programs_.check_content(*filesystem_, inode), [this, inode] {
                        return refresh_size(inode, /*may_have_shrunk=*/false);
                      });
                    }
                    // Only an append can be misled by a size that is too large.
                    return refresh_size(inode, use == ExclusiveUse::kWrite);
                  });
}

Task<Result<>> OpenFileTracker::prepare_truncation(Request& request) {
  if ((request.get_argument<fuse_setattr_in>().valid & FATTR_FH) == 0) {
    co_return co_await filesystem_->check_use(table_.get_inode(request.header.nodeid).id,
                                              ExclusiveUse::kWrite);
  }
  const std::optional<bool> is_rollback = co_await intent_.is_write_rollback(request);
  request.end_check = is_rollback.has_value() ? EndCheck::kNone : EndCheck::kBlocking;
  // A failed write has changed nothing, and the kernel ignores this result.
  if (is_rollback == true) {
    count_probe("fuse.write_rollback_refused");
    co_return make_error(EAGAIN);
  }
  co_return {};
}

Task<Result<>> OpenFileTracker::refresh_size(KernelInodeId inode, bool may_have_shrunk) {
  return and_then(filesystem_->watch_size(table_.get_inode(inode).id),
                  [this, inode, may_have_shrunk](std::optional<uint64_t> size) -> Task<Result<>> {
                    const CachedSize& cached = size_updater_.get_state(inode);
                    if (!size || (cached.get_bounds().min >= *size &&
                                  (!may_have_shrunk || cached.get_bounds().max <= *size))) {
                      return Result<>();
                    }
                    size_updater_.change_state(inode, [&](CachedSize& state) {
                      may_have_shrunk ? state.reset_goals(*size) : state.raise_to(*size);
                    });
                    return wait_in_request(inode, make_update_check(inode, *size, may_have_shrunk));
                  });
}

// The request that defers a lowering can be waiting for the node that waits for the update. No
// other append starts before its reply.
std::function<bool(const CachedSize&)> OpenFileTracker::make_update_check(KernelInodeId inode,
                                                                          uint64_t size,
                                                                          bool may_have_shrunk) {
  return [=, count = size_updater_.get_state(inode).get_lowering_count()](const CachedSize& state) {
    return !state.is_raising_to(size) &&
           (!may_have_shrunk || !state.is_lowering() || state.get_lowering_count() != count ||
            state.is_lowering_deferred());
  };
}

Task<Result<>> OpenFileTracker::wait_in_request(KernelInodeId inode,
                                                std::function<bool(const CachedSize&)> is_updated) {
  for (bool is_complete = false; !is_complete && !services_.is_draining();) {
    is_complete = co_await size_updater_.wait_for_state(
        inode, is_updated, services_.loop.get_time() + kDrainPollInterval);
  }
  co_return {};
}

bool OpenFileTracker::has_unguarded_caller(const Request& request) {
  return request.opened_inode != 0 && (get_open_flags(request) & O_ACCMODE) != O_WRONLY &&
         size_updater_.get_state(request.opened_inode).has_unguarded_caller();
}

// The open makes the kernel discard their replies, but one that has stored its size has yet to zero
// the pages. It waits for no page before the first reader.
Task<> OpenFileTracker::wait_for_unguarded_callers(KernelInodeId inode, ReplyTracker& replies) {
  std::vector<TrackedReply> reports = replies.list_replies(inode);
  std::erase_if(reports, [](const TrackedReply& reply) {
    return reply.opcode != FUSE_GETATTR && reply.opcode != FUSE_LOOKUP;
  });
  co_await replies.wait_until_processed(std::move(reports));
  size_updater_.change_state(inode, &CachedSize::finish_unguarded_callers);
}

// No writer waits for the invalidation that the last close has started. See PageRetention.
bool OpenFileTracker::may_find_outdated_pages(const Request& request) const {
  return services_.pages.is_invalidating(request.opened_inode) &&
         table_.get_inode(request.opened_inode).open_count == 0;
}

bool OpenFileTracker::opens_new_immutable_file(const Request& request) const {
  return request.has_immutable_file && request.opened_inode != 0 &&
         !table_.get_inode(request.opened_inode).is_immutable;
}

// The pages can be from before a rejoin. So can a writable descriptor, whose mapping could store to
// them.
Task<Result<>> OpenFileTracker::synchronize_immutable_file(KernelInodeId inode) {
  const std::optional<uint64_t> size =
      CO_TRY(co_await filesystem_->watch_size(table_.get_inode(inode).id));
  CO_TRY(co_await refresh_size(inode, /*may_have_shrunk=*/true));
  const auto is_settled = [&] {
    const CachedSize& state = size_updater_.get_state(inode);
    return !size || (state.is_exact(*size) && !state.may_zero_data(*size) && state.can_send_size());
  };
  if (!is_settled()) {
    co_await size_updater_.wait_for_callers(inode, services_.loop.get_time() + kSettlingTimeout);
  }
  co_await services_.pages.invalidate_pages(inode);
  if (is_settled() && descriptors_.get_counts(inode).writable == 0) {
    table_.mark_immutable(inode);
  }
  co_return {};
}

bool OpenFileTracker::may_load_mapped_library(const Request& request) const {
  const KernelInodeId inode = request.header.nodeid;
  return request.header.opcode == FUSE_OPEN && services_.pages.has_pages(inode) &&
         may_load_library(request, table_.get_inode(inode));
}

bool OpenFileTracker::needs_completion(Request& request, const Reply& reply, bool is_abandoned) {
  if (std::holds_alternative<CreateReply>(reply.body)) {
    if (request.opened_inode == 0) {  // Else it has truncated an existing file.
      begin_open(request, request.entry_inode);
    }
    // If the file already existed, its lock can have been given up since its size was read. For a
    // new file, a second read would wait for a deferred commit under the kernel's directory lock.
    if ((get_open_flags(request) & O_EXCL) == 0 && !reply.has_new_file) {
      return true;
    }
  }
  if (has_unguarded_caller(request) || must_wait_for_copy(request) ||
      may_find_outdated_pages(request) || opens_new_immutable_file(request) ||
      may_load_mapped_library(request)) {
    return true;
  }
  const KernelInodeId inode = find_resized_inode(request);
  return is_abandoned && inode != 0 && descriptors_.get_counts(inode).total > 0;
}

// The change has taken effect, so a failure to read the size must not fail the request.
Task<> OpenFileTracker::complete_request(Request& request, Reply& reply, ReplyTracker& replies) {
  if (has_unguarded_caller(request)) {
    co_await wait_for_unguarded_callers(request.opened_inode, replies);
  }
  if (may_find_outdated_pages(request)) {
    co_await services_.pages.invalidate_pages(request.opened_inode);
  }
  if (must_wait_for_copy(request)) {
    co_await wait_for_copy(request);
  }
  if (request.header.opcode == FUSE_OPEN) {
    if (opens_new_immutable_file(request)) {
      std::ignore = co_await synchronize_immutable_file(request.opened_inode);
    } else if (may_load_mapped_library(request) &&
               co_await is_called_by_loader(services_.threads, request)) {
      enable_page_cache(reply);
    }
    co_return;
  }
  if (auto* created = std::get_if<CreateReply>(&reply.body)) {
    const Result<std::optional<uint64_t>> size =
        co_await filesystem_->watch_size(table_.get_inode(request.entry_inode).id);
    created->entry.attr.size = size.value_or(std::nullopt).value_or(created->entry.attr.size);
  } else {
    std::ignore = co_await refresh_size(find_resized_inode(request), /*may_have_shrunk=*/true);
  }
}

void OpenFileTracker::correct_reply(Request& request, Reply& reply, KernelInodeId reply_inode) {
  if (const KernelInodeId inode = std::exchange(request.opened_inode, 0)) {
    descriptors_.confirm_open(inode);
    if (request.header.opcode == FUSE_OPEN &&
        (table_.get_inode(inode).is_immutable ||
         get_file_use(get_open_flags(request)) == ExclusiveUse::kExecute)) {
      enable_page_cache(reply);
    }
  }
  size_guard_.correct_reply(request, reply, reply_inode);
  // cp and stdio size their buffers by the st_blksize of the new file, and each write takes a
  // commit. With a readable descriptor, stdio would read that much after each seek.
  if (fuse_attr* attributes = find_attributes(reply);
      attributes != nullptr && attributes->size == 0) {
    if (const OpenCounts counts = descriptors_.get_counts(reply_inode);
        counts.total > 0 && counts.write_only == counts.total) {
      attributes->blksize = Filesystem::kMaxTransferSize;
    }
  }
}

void OpenFileTracker::record_reply(const Request& request, const Reply* reply,
                                   KernelInodeId reply_inode) {
  if (reply != nullptr) {
    if (std::holds_alternative<CreateReply>(reply->body)) {
      handle_count_change(reply_inode);  // The state of a new inode begins with the reply.
    }
    size_guard_.record_reply(request, *reply, reply_inode);
  } else if (request.header.opcode == FUSE_WRITE) {
    intent_.record_failed_write(request);
    size_updater_.change_state(request.header.nodeid, &CachedSize::record_failed_write);
  }
  size_updater_.end_request(request);
  if (request.is_append()) {
    inflater_.record_appender(request.header.nodeid);
  }
}

void OpenFileTracker::handle_count_change(KernelInodeId inode) {
  const OpenCounts counts = descriptors_.get_counts(inode);
  size_updater_.change_state(inode, [&](CachedSize& state) {
    if (counts.total > 0 && !state.is_open() && !state.is_exact(state.get_bounds().min)) {
      services_.channel.invalidate_attributes(inode);  // Discards the unguarded replies.
    }
    state.set_descriptors(counts.total > counts.write_only, counts.writable > 0);
  });
}

void OpenFileTracker::begin_open(Request& request, KernelInodeId inode) {
  CHECK(std::exchange(request.opened_inode, inode) == 0);
  const uint32_t flags = get_open_flags(request);
  descriptors_.begin_open(inode, flags);
  programs_.handle_count_change(inode);
  if (request.header.opcode == FUSE_OPEN || table_.get_inode(inode).lookup_count > 1) {
    handle_count_change(inode);
  }
  if ((flags & O_APPEND) != 0 && get_file_use(flags) == ExclusiveUse::kWrite) {
    inflater_.record_appender(inode);
  }
}

void OpenFileTracker::cancel_open(Request& request) {
  if (const KernelInodeId inode = std::exchange(request.opened_inode, 0)) {
    descriptors_.cancel_open(inode, get_open_flags(request));
    record_close(inode);
  }
}

void OpenFileTracker::record_release(KernelInodeId inode, uint32_t flags) {
  descriptors_.record_release(inode, flags);
  record_close(inode);
  if (filesystem_ != nullptr && get_file_use(flags) == ExclusiveUse::kWrite &&
      descriptors_.get_counts(inode).writable == 0 && table_.get_inode(inode).has_reference) {
    filesystem_->record_writable_close(table_.get_inode(inode).id);
  }
}

void OpenFileTracker::record_close(KernelInodeId inode) {
  programs_.handle_count_change(inode);
  handle_count_change(inode);
  if (descriptors_.get_counts(inode).total > 0) {
    return;
  }
  size_guard_.record_close(inode);
  inflater_.record_close(inode);
  intent_.erase_inode(inode);
  if (filesystem_ != nullptr) {
    filesystem_->record_close(table_.get_inode(inode).id);
  }
}

Task<> OpenFileTracker::update_size(InodeId id, uint64_t size, bool may_have_shrunk) {
  const KernelInodeId inode = table_.find_inode(id);
  if (descriptors_.get_counts(inode).total == 0) {
    co_return;
  }
  if (may_have_shrunk) {
    size_updater_.record_truncation(inode);
  }
  size_updater_.change_state(inode, [&](CachedSize& state) {
    if (may_have_shrunk) {
      state.reset_goals(size);
    } else if (size > state.get_bounds().min) {
      state.raise_to(size);
    }
  });
  co_await size_updater_.wait_for_state(inode, make_update_check(inode, size, may_have_shrunk));
  // Until an append can no longer have the old size, a write at that offset is ambiguous.
  if (descriptors_.get_counts(inode).total > 0 &&
      size_updater_.get_state(inode).has_outdated_append_offsets()) {
    size_updater_.change_state(inode, &CachedSize::request_lock_pass);
    co_await size_updater_.wait_for_state(inode,
                                          std::not_fn(&CachedSize::has_outdated_append_offsets),
                                          services_.loop.get_time() + kNarrowingTimeout);
  }
}

void OpenFileTracker::restore_counts(KernelInodeId inode, OpenCounts counts) {
  descriptors_.restore_counts(inode, counts);
}

void OpenFileTracker::inherit_files() {
  for (const InodeId id : list_open_files()) {
    handle_count_change(table_.find_inode(id));
  }
}

void OpenFileTracker::recover_files() {
  size_updater_.recover_state();
  inherit_files();
  inflater_.recover_files();
}

void OpenFileTracker::save_state(StateWriter& writer) const {
  descriptors_.save_state(writer);
  size_updater_.save_state(writer);
  std::vector<KernelInodeId> immutable_inodes;
  for (KernelInodeId inode = FUSE_ROOT_ID; inode < table_.get_id_limit(); ++inode) {
    if (table_.get_inode(inode).is_immutable) {
      immutable_inodes.push_back(inode);
    }
  }
  if (!immutable_inodes.empty()) {
    writer.write_section(kImmutableSection, [&] { writer.write(immutable_inodes); });
  }
}

void OpenFileTracker::restore_state(StateReader& reader) {
  reader.read_section(kImmutableSection, [&] {
    for (const KernelInodeId inode : reader.read<std::vector<KernelInodeId>>()) {
      if (reader.require(inode < table_.get_id_limit(), "an immutable inode is unknown")) {
        table_.mark_immutable(inode);
      }
    }
  });
  follows_upgrade_ = true;
  descriptors_.restore_state(reader);
  size_updater_.restore_state(reader);
  inherit_files();
}

}  // namespace rollfs
