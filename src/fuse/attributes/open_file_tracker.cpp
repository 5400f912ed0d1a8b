#include "fuse/attributes/open_file_tracker.h"

#include <fcntl.h>

#include "base/probe.h"
#include "fuse/mapping/program_pages.h"
#include "fuse/protocol/reply_body.h"
#include "runtime/continuation.h"

namespace rollfs {
namespace {

constexpr Duration kDrainPollInterval = 5ms;
// Exceeds what other nodes append while stop() runs.
constexpr uint64_t kFinalSizeIncrement = kGiB;

// The arguments of OPEN, CREATE and TMPFILE all begin with the flags.
uint32_t get_open_flags(const Request& request) {
  return request.get_argument<fuse_open_in>().flags;
}

// The reply to such a WRITE inflates the size again.
bool is_inflated_append(const Request& request) {
  return request.header.opcode == FUSE_WRITE &&
         request.get_argument<fuse_write_in>().offset > kMaxFileSize;
}

}  // namespace

OpenFileTracker::OpenFileTracker(const SizeSynchronizer::Dependencies& dependencies,
                                 WritablePages& writable_pages, std::function<bool()> is_draining,
                                 std::function<void(KernelInodeId)> forget_inode)
    : loop_(dependencies.loop),
      channel_(dependencies.channel),
      workers_(dependencies.workers),
      pages_(dependencies.pages),
      table_(dependencies.table),
      sizes_(dependencies.sizes),
      is_draining_(std::move(is_draining)),
      descriptors_(table_),
      synchronizer_(dependencies, descriptors_),
      intent_(dependencies.workers, sizes_, dependencies.device_number),
      inflater_(dependencies, descriptors_, synchronizer_, std::move(forget_inode)),
      size_guard_(dependencies, descriptors_, synchronizer_, inflater_, writable_pages) {}

void OpenFileTracker::set_filesystem(Filesystem* filesystem) {
  filesystem_ = filesystem;
  size_guard_.set_filesystem(filesystem);
}

// sendfile() would report the end of a file without a request. It now needs a page, and fails. A
// cached last page would supply zeros, so the pages go first.
Task<> OpenFileTracker::stop() {
  std::vector<std::pair<KernelInodeId, uint64_t>> sizes;
  for (const InodeId id : list_open_files()) {
    const KernelInodeId inode = table_.find_inode(id);
    const uint64_t max_size = std::min(sizes_.get_state(inode).max_size, kMaxFileSize);
    sizes.emplace_back(inode, max_size + kFinalSizeIncrement);
  }
  const std::shared_ptr<WorkerThreads::Job> job = workers_.start_job([channel = channel_, sizes] {
    for (const auto& [inode, size] : sizes) {
      channel.invalidate_pages(inode, {0, FileRange::kEndOfFile});
      channel.raise_size(inode, size);
    }
  });
  co_await job->wait();
  is_stopped_ = true;
}

bool OpenFileTracker::needs_preparation(Request& request) {
  const KernelInodeId inode = request.header.nodeid;
  if (request.header.opcode == FUSE_WRITE) {
    const uint64_t offset = request.get_argument<fuse_write_in>().offset;
    if (request.is_append() || sizes_.get_state(inode).may_be_append_offset(offset)) {
      request.end_check = EndCheck::kNonBlocking;
    }
    return false;
  }
  const bool is_relevant = request.header.opcode == FUSE_OPEN || request.is_truncation() ||
                           is_opening_copy_target(request);
  return is_relevant && table_.get_inode(inode).has_reference;
}

Task<Result<>> OpenFileTracker::resolve_append_mode(Request& request) {
  const KernelInodeId inode = request.header.nodeid;
  if (std::exchange(request.end_check, EndCheck::kNone) == EndCheck::kBlocking) {
    // Nothing is written, and a repeated call is unambiguous unless the size changes again.
    count_probe("fuse.ambiguous_write_refused");
    CO_TRY(co_await refresh_size(inode, /*may_have_shrunk=*/true));
    co_return make_error(EINTR);
  }
  count_probe("fuse.append_mode_inspected");
  const auto write = request.get_argument<fuse_write_in>();
  if (const std::optional<bool> is_overridden =
          co_await intent_.overrides_append_mode(request, table_.get_inode(inode).id.number)) {
    request.overrides_append_mode = *is_overridden;
  } else if ((write.flags & O_APPEND) != 0) {
    request.overrides_append_mode = !sizes_.get_state(inode).may_be_append_offset(write.offset);
  } else if (is_inflated_append(request)) {
    request.overrides_append_mode =
        sizes_.get_state(inode).is_inflated() || inflater_.get_inflation_time(inode) != TimePoint();
  } else {
    request.end_check = EndCheck::kBlocking;
  }
  co_return {};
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
         table_.get_inode(inode).open_count > 0 && sizes_.get_state(inode).is_copying;
}

Task<> OpenFileTracker::wait_for_copy(const Request& request) {
  const KernelInodeId inode = request.opened_inode;
  const uint64_t request_count = sizes_.get_state(inode).locked_request_count;
  while (must_wait_for_copy(request) && !is_draining_() &&
         sizes_.get_state(inode).locked_request_count == request_count) {
    count_probe("fuse.open_waited_for_copy");
    if (sizes_.get_state(inode).unanswered_locked_count > 0) {
      co_await sleep_for(loop_, kDrainPollInterval);
    } else if (!co_await sizes_.wait_for_locked_replies(inode)) {
      break;
    }
  }
}

Task<Result<>> OpenFileTracker::prepare_request(Request& request) {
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
  return and_then(use ? filesystem_->check_use(table_.get_inode(inode).id, *use) : Result<>(),
                  [this, &request, inode, use] {
                    begin_open(request, inode);
                    if (use == ExclusiveUse::kWrite && sizes_.get_state(inode).is_inflated()) {
                      return replace_inflated_size(inode);
                    }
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
                  [this, inode, may_have_shrunk](std::optional<uint64_t> size) {
                    if (size) {
                      synchronizer_.start_update(inode, *size, may_have_shrunk);
                    }
                    const bool must_wait = size && synchronizer_.get_update_number(inode) != 0;
                    return then(must_wait ? wait_in_request(inode) : Task<>(),
                                [] { return Result<>(); });
                  });
}

// An update counts as complete if its refetch has yielded to a later one. Other nodes can keep
// invalidating a size.
Task<Result<>> OpenFileTracker::replace_inflated_size(KernelInodeId inode) {
  CO_TRY(co_await refresh_size(inode, /*may_have_shrunk=*/true));
  while (sizes_.get_state(inode).is_inflated() &&
         !(inflater_.was_invalidated(inode) && inflater_.can_inflate(inode)) &&
         !sizes_.get_state(inode).is_unreachable && !is_draining_()) {
    if (synchronizer_.get_update_number(inode) == 0) {
      synchronizer_.start_refetch(inode);
    }
    co_await sleep_for(loop_, kDrainPollInterval);
  }
  co_await wait_in_request(inode);
  co_return {};
}

// A cached last page would supply zeros beyond the end of the file.
Task<> OpenFileTracker::drop_pages_before_inflation(KernelInodeId inode) {
  while (pages_.has_pages(inode)) {
    sizes_.get_state(inode).raise_max_size(kMaxFileSize + 1);
    co_await pages_.invalidate_pages(inode);
    if (sizes_.get_state(inode).is_inflated()) {
      break;
    }
  }
}

Task<> OpenFileTracker::wait_in_request(KernelInodeId inode) {
  const uint64_t update_number = synchronizer_.get_update_number(inode);
  bool is_complete = update_number == 0;
  while (!is_complete && !is_draining_()) {
    is_complete = co_await synchronizer_.wait_for_update(inode, update_number,
                                                         loop_.get_time() + kDrainPollInterval);
  }
}

bool OpenFileTracker::may_load_mapped_library(const Request& request) const {
  const KernelInodeId inode = request.header.nodeid;
  return request.header.opcode == FUSE_OPEN && pages_.has_pages(inode) &&
         may_load_library(request, table_.get_inode(inode));
}

bool OpenFileTracker::needs_completion(Request& request, const Reply& reply, bool is_abandoned) {
  if (std::holds_alternative<CreateReply>(reply.body)) {
    begin_open(request, request.entry_inode);
    // If the file already existed, its lock can have been given up since its size was read.
    if ((get_open_flags(request) & O_EXCL) == 0 && reply.max_name_duration == 0s &&
        reply.max_attribute_duration == 0s) {
      return true;
    }
  }
  if (must_wait_for_copy(request) || may_load_mapped_library(request)) {
    return true;
  }
  const KernelInodeId inode = find_resized_inode(request);
  if (inode == 0 || is_abandoned) {
    return inode != 0 && descriptors_.get_counts(inode).total > 0;
  }
  if (is_inflated_append(request)) {
    return pages_.has_pages(inode);
  }
  // The write has followed that of another node, whose size this node may not have been sent.
  const std::optional<uint64_t> size =
      request.header.opcode == FUSE_WRITE ? find_latest_size(inode) : std::nullopt;
  if (size > get_extended_size(request, reply) && sizes_.needs_update(inode, *size)) {
    synchronizer_.start_update(inode, *size, /*may_have_shrunk=*/false);
    return synchronizer_.get_update_number(inode) != 0;
  }
  return false;
}

// The change has taken effect, so a failure to read the size must not fail the request.
Task<> OpenFileTracker::complete_request(Request& request, Reply& reply, bool is_abandoned) {
  if (must_wait_for_copy(request)) {
    co_await wait_for_copy(request);
  }
  if (request.header.opcode == FUSE_OPEN) {
    if (may_load_mapped_library(request) && co_await is_called_by_loader(workers_, request)) {
      enable_page_cache(reply);
    }
    co_return;
  }
  if (auto* created = std::get_if<CreateReply>(&reply.body)) {
    const Result<std::optional<uint64_t>> size =
        co_await filesystem_->watch_size(table_.get_inode(request.entry_inode).id);
    created->entry.attr.size = size.value_or(std::nullopt).value_or(created->entry.attr.size);
  } else if (is_abandoned) {
    std::ignore = co_await refresh_size(find_resized_inode(request), /*may_have_shrunk=*/true);
  } else if (is_inflated_append(request)) {
    co_await drop_pages_before_inflation(request.header.nodeid);
  } else {
    co_await wait_in_request(request.header.nodeid);
  }
}

void OpenFileTracker::correct_reply(Request& request, Reply& reply) {
  if (const KernelInodeId inode = std::exchange(request.opened_inode, 0)) {
    descriptors_.confirm_open(inode);
    if (auto* created = std::get_if<CreateReply>(&reply.body)) {
      created->entry.attr.size = find_latest_size(inode).value_or(created->entry.attr.size);
    } else if (get_file_use(get_open_flags(request)) == ExclusiveUse::kExecute) {
      enable_page_cache(reply);
    } else if (get_file_use(get_open_flags(request)) == ExclusiveUse::kWrite &&
               descriptors_.get_counts(inode).writable == 1) {
      sizes_.get_state(inode).reset_append_offsets();  // No append has an offset yet.
    }
  } else if (request.header.opcode == FUSE_SETATTR || request.header.opcode == FUSE_LINK) {
    // The kernel stores this size even if an update has overtaken the reply.
    uint64_t& size = find_attributes(reply)->size;
    size = find_latest_size(find_resized_inode(request)).value_or(size);
  }
}

void OpenFileTracker::record_reply(const Request& request, const Reply* reply,
                                   KernelInodeId reply_inode) {
  if (const auto* created = reply != nullptr ? std::get_if<CreateReply>(&reply->body) : nullptr) {
    sizes_.record_creation(reply_inode, request.header.pid, created->entry.attr.size);
  }
  sizes_.end_request(request);
  const KernelInodeId inode = find_resized_inode(request);
  if (inode == 0) {
    return;
  }
  const auto* attributes = reply != nullptr ? std::get_if<fuse_attr_out>(&reply->body) : nullptr;
  synchronizer_.record_locked_reply(
      inode, attributes != nullptr ? std::optional(attributes->attr.size) : std::nullopt);
  if (request.is_append()) {
    inflater_.record_appender(inode, request.header.pid);
  }
  if (reply == nullptr) {
    if (request.header.opcode == FUSE_WRITE) {
      intent_.record_failed_write(request);
    }
    if (request.header.opcode == FUSE_WRITE || request.is_truncation()) {
      sizes_.get_state(inode).reset_append_offsets();
    }
  } else if (is_inflated_append(request)) {
    synchronizer_.start_forced_update(inode);  // The next append would undo a refetch.
  } else if (const std::optional<uint64_t> size = find_latest_size(inode);
             size && *size < get_extended_size(request, *reply)) {
    // Another node has shrunk the file during the request.
    synchronizer_.start_update(inode, *size, /*may_have_shrunk=*/true);
  }
}

void OpenFileTracker::begin_open(Request& request, KernelInodeId inode) {
  CHECK(std::exchange(request.opened_inode, inode) == 0);
  const uint32_t flags = get_open_flags(request);
  descriptors_.begin_open(inode, flags);
  programs_.handle_count_change(inode);
  if ((flags & O_APPEND) != 0 && get_file_use(flags) == ExclusiveUse::kWrite) {
    inflater_.record_appender(inode, request.header.pid);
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
}

void OpenFileTracker::record_close(KernelInodeId inode) {
  programs_.handle_count_change(inode);
  if (descriptors_.get_counts(inode).total > 0) {
    return;
  }
  synchronizer_.record_close(inode);
  sizes_.get_state(inode).is_unreachable = false;
  inflater_.record_close(inode);
  intent_.erase_inode(inode);
  if (filesystem_ != nullptr) {
    filesystem_->record_close(table_.get_inode(inode).id);
  }
}

std::optional<uint64_t> OpenFileTracker::find_latest_size(KernelInodeId inode) const {
  return filesystem_->find_latest_size(table_.get_inode(inode).id);
}

Task<> OpenFileTracker::update_size(InodeId id, uint64_t size, bool may_have_shrunk) {
  const KernelInodeId inode = table_.find_inode(id);
  if (is_stopped_ || descriptors_.get_counts(inode).total == 0) {
    co_return;
  }
  if (!sizes_.needs_update(inode, size)) {
    channel_.invalidate_attributes(inode);  // Discards the replies that have an earlier size.
  }
  synchronizer_.start_update(inode, size, may_have_shrunk);
  if (const uint64_t update_number = synchronizer_.get_update_number(inode)) {
    co_await synchronizer_.wait_for_update(inode, update_number);
  }
}

}  // namespace rollfs
