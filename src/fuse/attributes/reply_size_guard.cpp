#include "fuse/attributes/reply_size_guard.h"

#include <sys/stat.h>
#include <unistd.h>

#include "base/probe.h"
#include "fuse/caller/thread_status.h"
#include "fuse/protocol/reply_body.h"
#include "fuse/worker/internal_call.h"

namespace rollfs {
namespace {

constexpr Duration kUnstableSizePollInterval = 2ms;
constexpr Duration kLaterReadPollInterval = 200us;
constexpr Duration kRefetchPinTimeout = 20ms;
constexpr Duration kMaxAttemptDuration = 250ms;
constexpr Duration kRefetchTimeout = 3s;

KernelInodeId get_reply_inode(const Request& request) {
  return request.entry_inode != 0 ? request.entry_inode : request.header.nodeid;
}

// Gives the caller of a READ time to use its page. Its next READ can be waiting for this pin.
Task<> delay_unpinning(EventLoop& loop, [[maybe_unused]] WritablePages::ReplyPin pin) {
  constexpr Duration kPageUseDuration = 1ms;
  co_await sleep_for(loop, kPageUseDuration);
}

}  // namespace

bool ReplySizeGuard::has_unannounced_changes(KernelInodeId inode) const {
  return inflater_.was_invalidated(inode) &&
         !filesystem_->find_latest_size(table_.get_inode(inode).id);
}

bool ReplySizeGuard::blocks_refetch(const Request& request) {
  if (request.is_page_read()) {
    return lowering_callers_.contains(request.header.nodeid);
  }
  const KernelInodeId inode = find_resized_inode(request);
  return inode != 0 && sizes_.get_state(inode).is_size_unstable &&
         (pages_.has_pending_read(inode) || lowering_callers_.contains(inode));
}

bool ReplySizeGuard::has_later_read(const Request& request) const {
  return pages_.has_pending_read(request.header.nodeid,
                                 request.get_argument<fuse_read_in>().offset + 1);
}

// A sendfile() that has the last page and waits for the next one reads the size only afterward
// (filemap_get_pages()), and would return zeros if that has grown. Only the readahead under an
// inflated size locks pages beyond the end.
bool ReplySizeGuard::is_followed_by_locked_page(const Request& request, const Reply& reply) {
  const uint64_t size = get_total_size(reply.data);
  const uint64_t page_size = ::getpagesize();
  return size % page_size != 0 && sizes_.get_state(request.header.nodeid).may_read_beyond_end &&
         (request.get_argument<fuse_read_in>().size > round_up(size, page_size) ||
          has_later_read(request));
}

// Returns one that may yet zero data in `reply`, or null.
ReplySizeGuard::LoweringCaller* ReplySizeGuard::find_outdated_caller(const Request& request,
                                                                     const Reply& reply) {
  if (!request.is_page_read()) {
    return nullptr;
  }
  const uint64_t offset = request.get_argument<fuse_read_in>().offset;
  const auto [first, last] = lowering_callers_.equal_range(request.header.nodeid);
  const auto found = std::find_if(first, last, [&](const auto& entry) {
    const auto [thread_id, size, has_delayed_read] = entry.second;
    const uint64_t end =
        std::min<uint64_t>(round_up(size, ::getpagesize()), offset + get_total_size(reply.data));
    if (size < offset || size >= end || thread_id == 0 || thread_id == request.header.pid) {
      return false;
    }
    const Buffer tail = concatenate_buffers(reply.data).slice(size - offset, end - size);
    return std::ranges::any_of(tail.get_span(),
                               [](std::byte byte) { return byte != std::byte{0}; });
  });
  return found == last ? nullptr : &found->second;
}

bool ReplySizeGuard::needs_smaller_size(const PendingRequest& request, const Reply& reply) {
  if (find_outdated_caller(request, reply) != nullptr) {
    return true;
  }
  uint64_t end = 0;
  if (request.is_size_query()) {
    end = find_attributes(reply)->size;
  } else if (request.is_page_read() &&
             get_total_size(reply.data) < request.get_argument<fuse_read_in>().size) {
    end = request.get_argument<fuse_read_in>().offset + get_total_size(reply.data);
  } else {
    return false;
  }
  const KernelInodeId inode = request.header.nodeid;
  const CachedSize& cached = sizes_.get_state(inode);
  if (descriptors_.get_counts(inode).total == 0) {
    return false;
  }
  // Without a refetch, the reply itself lowers the size, unless an invalidation has overtaken it.
  if (cached.is_inflated()) {
    return !cached.is_unreachable || request.refetch_duration > 0s ||
           request.arrival_time <= inflater_.get_inflation_time(inode);
  }
  if (is_followed_by_locked_page(request, reply)) {
    return true;
  }
  if (cached.is_unreachable) {
    return false;
  }
  // That caller's own change, which has set the cached size, returns only after the READ.
  if (request.refetch_duration > 0s && sizes_.is_lock_holder_blocked(inode)) {
    return false;
  }
  return cached.may_exceed(end);
}

Task<Result<>> ReplySizeGuard::lower_size(Request& request, const Reply& reply,
                                          WritablePages::Access& access) {
  const KernelInodeId inode = request.header.nodeid;
  if (LoweringCaller* caller = find_outdated_caller(request, reply)) {
    // Its entry ends meanwhile if it has finished the reply.
    const uint32_t thread_id = caller->thread_id;
    if (request.refetch_duration >= kRefetchTimeout ||
        (caller->has_delayed_read && may_wait_for_page_lock(thread_id))) {
      co_return make_error(EIO, "thread {} would zero data in the page", thread_id);
    }
    const TimePoint deadline = loop_.get_time() + kMaxAttemptDuration;
    while (caller != nullptr && loop_.get_time() < deadline) {
      co_await sleep_for(loop_, kUnstableSizePollInterval);
      request.refetch_duration += kUnstableSizePollInterval;
      caller = find_outdated_caller(request, reply);
    }
    if (caller != nullptr) {
      caller->has_delayed_read = true;
    }
    co_return {};
  }
  if (request.refetch_duration >= kRefetchTimeout) {
    co_return make_error(EIO, "the kernel has kept a cached size of up to {} bytes for {} s",
                         sizes_.get_state(inode).max_size, kRefetchTimeout / 1s);
  }
  if (CachedSize& cached = sizes_.get_state(inode);
      !cached.is_inflated() && is_followed_by_locked_page(request, reply)) {
    if (!has_later_read(request)) {
      cached.may_read_beyond_end = false;
      co_return make_error(EAGAIN);  // The kernel then reads the pages that it needs one by one.
    }
    access.end_page_read();
    co_await sleep_for(loop_, kLaterReadPollInterval);
    co_return {};
  }
  if (sizes_.get_state(inode).is_unreachable) {
    co_return make_error(EIO, "the daemon cannot open the file to lower its cached size");
  }
  count_probe("fuse.size_lowered_before_reply");
  access.end_page_read();
  access.get_reply_pin().reset();
  co_await sizes_.wait_for_forced_size(inode);
  if (sizes_.get_state(inode).is_size_unstable) {
    co_await sleep_for(loop_, kUnstableSizePollInterval);
    co_return {};
  }
  // Each loss of the lock would inflate the size again.
  if (sizes_.get_state(inode).is_inflated()) {
    CO_TRY(co_await writable_pages_.pin_for_reply(request, inode, access));
  }
  const uint64_t size = CO_TRY(co_await read_attributes(inode)).size;
  // An append that has taken its offset before a refetch restores the old size.
  if (request.is_page_read() && request.refetch_duration > 0s &&
      sizes_.get_state(inode).max_size > size) {
    synchronizer_.start_forced_update(inode);
  }
  const TimePoint start_time = loop_.get_time();
  synchronizer_.start_update(inode, size, /*may_have_shrunk=*/true);
  const uint64_t update_number = synchronizer_.get_update_number(inode);
  // The refetch can need the lock of a directory, whose holder waits for the pin.
  if (!co_await synchronizer_.wait_for_update(inode, update_number,
                                              start_time + kRefetchPinTimeout)) {
    access.get_reply_pin().reset();
    co_await synchronizer_.wait_for_update(inode, update_number);
  }
  // A longer attempt has waited for the cluster.
  request.refetch_duration += std::min(loop_.get_time() - start_time, kMaxAttemptDuration);
  co_return {};
}

Task<Result<Attributes>> ReplySizeGuard::read_attributes(KernelInodeId inode) {
  const InodeId id = table_.get_inode(inode).id;
  CO_TRY(co_await filesystem_->watch_size(id));  // Updates the result of find_latest_size().
  co_return co_await filesystem_->get_attributes(id);
}

bool ReplySizeGuard::needs_preparation(const Request& request, const Reply& reply) {
  const uint32_t opcode = request.header.opcode;
  if (opcode == FUSE_GETATTR) {
    return !reply.has_outdated_size && needs_pin(request, reply);
  }
  // The kernel extends the size from the offset of an append, which a refetch can have overtaken.
  if (request.is_append()) {
    return request.end_check == EndCheck::kNone && has_unannounced_changes(request.header.nodeid) &&
           get_extended_size(request, reply) <= kMaxFileSize;
  }
  if (opcode != FUSE_SETATTR && opcode != FUSE_FALLOCATE && opcode != FUSE_LINK &&
      opcode != FUSE_CREATE) {
    return false;
  }
  const KernelInodeId inode = get_reply_inode(request);
  const OpenCounts counts = descriptors_.get_counts(inode);
  return table_.get_inode(inode).open_count > 0 && counts.total > counts.write_only &&
         (sizes_.may_be_smaller(request, inode, get_reply_size(request, reply)) ||
          sizes_.get_state(inode).running_store_count > 0 || needs_pin(request, reply));
}

// OpenFileTracker::correct_reply() puts the latest size in a reply that the kernel cannot discard.
uint64_t ReplySizeGuard::get_reply_size(const Request& request, const Reply& reply) const {
  const fuse_attr* attributes = find_attributes(reply);
  if (attributes == nullptr) {
    return get_extended_size(request, reply);
  }
  const InodeId id = table_.get_inode(get_reply_inode(request)).id;
  return request.header.opcode == FUSE_GETATTR
             ? attributes->size
             : filesystem_->find_latest_size(id).value_or(attributes->size);
}

bool ReplySizeGuard::needs_pin(const Request& request, const Reply& reply) {
  const KernelInodeId inode = get_reply_inode(request);
  if (request.header.opcode == FUSE_FALLOCATE || table_.get_inode(inode).open_count == 0) {
    return false;
  }
  const CachedSize& cached = sizes_.get_state(inode);
  // The kernel discards only a GETATTR reply whose size has been invalidated since it was read.
  return cached.is_inflated() ||
         (request.header.opcode != FUSE_GETATTR && has_unannounced_changes(inode)) ||
         (writable_pages_.has_writable_descriptor(inode) &&
          (cached.may_exceed(get_reply_size(request, reply)) || must_change_size(request)));
}

// A stat() returns the attributes of its reply, even if the kernel does not store them. A
// writer needs the size, but the pin for a caller that /proc does not show would last 1 s.
bool ReplySizeGuard::can_keep_inflated_size(const Request& request, const Reply& reply) {
  const KernelInodeId inode = request.header.nodeid;
  const CachedSize& cached = sizes_.get_state(inode);
  return cached.is_inflated() && !cached.is_unreachable && has_unannounced_changes(inode) &&
         (descriptors_.get_counts(inode).writable == 0 || request.header.pid == 0) &&
         !request.is_size_query() && !is_internal_caller(request.header.pid) &&
         table_.get_inode(inode).metadata.attributes.has_stored_permissions(
             *find_attributes(reply));
}

// No flush ends during a truncation. Only a change of the size makes its caller drop the pages
// before it returns, and a later store beyond the old end of such a page would be lost.
bool ReplySizeGuard::must_change_size(const Request& request) const {
  return request.is_truncation() && writable_pages_.has_pinned_pages(request.header.nodeid);
}

Task<> ReplySizeGuard::prepare_reply(const Request& request, Reply& reply,
                                     WritablePages::Access& access) {
  const KernelInodeId inode = get_reply_inode(request);
  if (request.header.opcode == FUSE_GETATTR &&
      (sizes_.get_state(inode).is_size_unstable || can_keep_inflated_size(request, reply))) {
    reply.has_outdated_size = true;
    co_return;
  }
  if (request.is_append()) {
    if (const Result<Attributes> current = co_await read_attributes(inode)) {
      co_await sizes_.raise_before_reply(request, inode, [&] { return current->size; });
    }
    co_return;
  }
  const uint64_t request_count = sizes_.get_state(inode).locked_request_count;
  const auto get_size = [&] {
    const CachedSize& cached = sizes_.get_state(inode);
    // A ReplyPin does not delay the truncation of a file that has stores.
    const bool is_outdated = cached.last_truncation_number > request_count;
    return is_outdated || must_change_size(request) ? 0 : get_reply_size(request, reply);
  };
  reply.max_name_duration = reply.max_attribute_duration = 0s;  // Locks can be revoked meanwhile.
  if (!needs_pin(request, reply)) {
    co_await sizes_.raise_before_reply(request, inode, get_size);
  }
  if (needs_pin(request, reply)) {
    std::ignore = co_await pin_and_refresh_reply(request, reply, access);
    co_await sizes_.raise_before_reply(request, inode, get_size);
  }
}

Task<Result<>> ReplySizeGuard::pin_and_refresh_reply(const Request& request, Reply& reply,
                                                     WritablePages::Access& access) {
  count_probe("fuse.reply_pinned");
  const KernelInodeId inode = get_reply_inode(request);
  CO_TRY(co_await writable_pages_.pin_for_reply(request, inode, access));
  co_await sizes_.wait_for_forced_size(inode);  // That reply would raise the size again.
  const Attributes current = CO_TRY(co_await read_attributes(inode));
  fuse_attr& attributes = *find_attributes(reply);
  attributes.size = current.size;
  attributes.blocks = current.allocated_size / S_BLKSIZE;
  attributes.mtime = current.modification_time.seconds;
  attributes.mtimensec = current.modification_time.nanoseconds;
  attributes.ctime = current.change_time.seconds;
  attributes.ctimensec = current.change_time.nanoseconds;
  co_return {};
}

void ReplySizeGuard::record_reply(const Request& request, const Result<Reply>& reply,
                                  WritablePages::Access& access) {
  std::optional<WritablePages::ReplyPin>& pin = access.get_reply_pin();
  if (!pin || !reply) {
    return;
  }
  const KernelInodeId inode = pin->get_inode();
  if (request.is_page_read()) {
    tasks_.spawn_inline(delay_unpinning(loop_, std::move(*pin)));
    return;
  }
  if (request.is_size_query() && request.refetch_duration > 0s && !needs_pin(request, *reply)) {
    return;
  }
  const fuse_attr* attributes = find_attributes(*reply);
  tasks_.spawn_inline(hold_pin(std::move(pin),
                               {request.header.pid, attributes != nullptr ? attributes->size : 0},
                               find_resized_inode(request) == inode));
  // The kernel can discard this reply. Only a refetch spares the next one the pin.
  if (request.header.opcode == FUSE_GETATTR && !is_internal_caller(request.header.pid) &&
      synchronizer_.get_update_number(inode) == 0) {
    synchronizer_.start_update(inode, get_reply_size(request, *reply), /*may_have_shrunk=*/true);
  }
}

// The caller can be waiting for the page of a READ in lower_size(), and that for a truncation which
// waits for the pin. So the caller can outlast it, as it can the locks of this node.
Task<> ReplySizeGuard::hold_pin(std::optional<WritablePages::ReplyPin> pin, LoweringCaller caller,
                                bool holds_inode_lock) {
  const KernelInodeId inode = pin->get_inode();
  const auto entry = lowering_callers_.emplace(inode, caller);
  const TimePoint deadline = loop_.get_time() + kRefetchTimeout;
  bool has_read = false;
  while (!co_await sizes_.wait_for_page_truncation(inode, caller.thread_id, holds_inode_lock)) {
    // A reply just before the timeout leaves the caller no time to run.
    const bool had_read = std::exchange(has_read, pages_.has_pending_read(inode));
    if (pin && pin->has_page_reads()) {
      continue;
    }
    if (caller.thread_id == 0 || (!has_read && !had_read)) {
      break;
    }
    if (sizes_.get_state(inode).is_size_unstable || loop_.get_time() >= deadline) {
      pin.reset();
    }
  }
  lowering_callers_.erase(entry);
}

}  // namespace rollfs
