#include "fuse/data/reply_size_guard.h"

#include <linux/falloc.h>
#include <sys/stat.h>
#include <unistd.h>

#include "base/probe.h"
#include "fuse/data/renamed_names.h"
#include "fuse/host/thread_status.h"
#include "fuse/protocol/reply_body.h"
#include "runtime/worker_call.h"

namespace rollfs {
namespace {

constexpr Duration kHolderPollInterval = 2ms;
constexpr Duration kLaterReadPollInterval = 200us;
// No timeout counts as a proof that a caller has finished.
constexpr Duration kReportDelayTimeout = 100ms;
constexpr Duration kCallerDelayTimeout = 100ms;
constexpr Duration kBlockedHolderTimeout = 1s;
constexpr Duration kPinTimeout = 1s;

KernelInodeId get_reply_inode(const Request& request) {
  return request.entry_inode != 0 ? request.entry_inode : request.header.nodeid;
}

uint64_t get_data_end(const Request& request, const Reply& reply) {
  return request.get_argument<fuse_read_in>().offset + get_total_size(reply.data);
}

// Returns the size to which the kernel extends the file after `reply`, or 0.
uint64_t get_extended_size(const Request& request, const Reply& reply) {
  if (request.header.opcode == FUSE_FALLOCATE) {
    const auto range = request.get_argument<fuse_fallocate_in>();
    return (range.mode & FALLOC_FL_KEEP_SIZE) != 0 ? 0 : range.offset + range.length;
  }
  const uint32_t size = std::get<fuse_write_out>(reply.body).size;
  const uint64_t offset = request.header.opcode == FUSE_WRITE
                              ? request.get_argument<fuse_write_in>().offset
                              : request.get_argument<fuse_copy_file_range_in>().off_out;
  return size == 0 ? 0 : offset + size;
}

}  // namespace

ReplySizeGuard::SizeUse ReplySizeGuard::classify_reply(const Request& request, const Reply& reply) {
  const uint32_t opcode = request.header.opcode;
  const fuse_attr* attributes = find_attributes(reply);
  if (attributes == nullptr) {
    if (request.is_page_read()) {
      return SizeUse::kReadsPages;
    }
    return find_resized_inode(request) != 0 ? SizeUse::kExtends : SizeUse::kNone;
  }
  if (!S_ISREG(attributes->mode)) {
    return SizeUse::kNone;
  }
  const bool is_refetch =
      opcode == FUSE_GETATTR && request.is_from_job(WorkerJobKind::kRefreshAttributes) &&
      !reply.has_outdated_size &&
      size_updater_.get_state(request.header.nodeid).accepts_refetch_reply() &&
      !size_updater_.was_truncated(request.header.nodeid, request.truncation_count);
  return opcode == FUSE_SETATTR || opcode == FUSE_LINK || opcode == FUSE_CREATE || is_refetch
             ? SizeUse::kSets
             : SizeUse::kReports;
}

std::optional<uint64_t> ReplySizeGuard::find_latest_size(KernelInodeId inode) const {
  return filesystem_->find_latest_size(table_.get_inode(inode).id);
}

Task<Result<Attributes>> ReplySizeGuard::read_attributes(KernelInodeId inode) {
  const InodeId id = table_.get_inode(inode).id;
  CO_TRY(co_await filesystem_->watch_size(id));  // Updates the result of find_latest_size().
  co_return co_await filesystem_->get_attributes(id);
}

Task<Result<>> ReplySizeGuard::start_lowering(KernelInodeId inode) {
  count_probe("fuse.size_lowered_before_reply");
  const uint64_t size = CO_TRY(co_await read_attributes(inode)).size;
  size_updater_.change_state(inode, [size](CachedSize& state) { state.lower_to(size); });
  co_return {};
}

Task<bool> ReplySizeGuard::wait_for_lowering(KernelInodeId inode, TimePoint deadline) {
  return size_updater_.wait_for_state(
      inode,
      [count = size_updater_.get_state(inode).get_lowering_count()](const CachedSize& state) {
        return !state.is_lowering() || state.get_lowering_count() != count;
      },
      deadline);
}

// The holder of the directory's lock can be waiting for the lock of `inode`, and so for this reply.
// After the timeout, CachedSize restores `size` once that caller has finished.
Task<bool> ReplySizeGuard::wait_for_creation(KernelInodeId inode, uint64_t size) {
  return size_updater_.get_state(inode).may_creation_undo(size)
             ? size_updater_.wait_for_callers(inode, loop_.get_time() + kBlockedHolderTimeout)
             : Task<bool>(true);
}

// For a request that holds the kernel's lock on `inode`.
Task<Result<>> ReplySizeGuard::lower_under_lock(KernelInodeId inode) {
  const uint64_t size = CO_TRY(co_await read_attributes(inode)).size;
  size_updater_.change_state(inode, [size](CachedSize& state) {
    state.merge_extension();
    state.lower_to(size);
    state.allow_refetch();
  });
  co_await wait_for_lowering(inode);
  co_await size_updater_.wait_for_callers(inode, loop_.get_time() + kCallerDelayTimeout);
  co_return {};
}

bool ReplySizeGuard::blocks_size_change(const Request& request) {
  if (request.is_page_read()) {
    return size_updater_.get_state(request.header.nodeid).is_waiting_for_caller();
  }
  const KernelInodeId inode = find_locked_inode(request);
  return inode != 0 && (size_updater_.get_state(inode).is_lowering() ||
                        (size_updater_.get_state(inode).is_unstable() &&
                         page_invalidator_.has_pending_read(inode)));
}

// An UNLINK or RENAME also holds the locks of its files. Those matter only after an inflation.
std::array<KernelInodeId, 2> ReplySizeGuard::list_locked_inodes(const Request& request) const {
  if (request.has_call_lock()) {  // The call keeps the kernel's lock for its next WRITE.
    return {};
  }
  if (const KernelInodeId inode = find_locked_inode(request);
      inode != 0 || inflated_inodes_.empty()) {
    return {inode};
  }
  if (request.unlinked_inodes[0] != 0 || request.unlinked_inodes[1] != 0) {
    return request.unlinked_inodes;
  }
  if (request.header.opcode == FUSE_UNLINK) {
    return {
        table_.find_name({request.header.nodeid, ArgumentReader(request.arguments).read_string()})};
  }
  std::array<KernelInodeId, 2> inodes{};
  std::ranges::transform(list_renamed_names(request, /*includes_replaced_name=*/true),
                         inodes.begin(), [this](NameView name) { return table_.find_name(name); });
  return inodes;
}

// The next holder of the lock can be an append. See SizeInflater.
bool ReplySizeGuard::would_expose_inflation(KernelInodeId locked_inode) {
  return locked_inode != 0 && size_updater_.get_state(locked_inode).is_inflated() &&
         !size_updater_.get_state(locked_inode).is_unstable();
}

Task<> ReplySizeGuard::remove_inflation(const Request& request) {
  for (const KernelInodeId inode : list_locked_inodes(request)) {
    if (would_expose_inflation(inode)) {
      std::ignore = co_await lower_under_lock(inode);
    }
  }
}

bool ReplySizeGuard::needs_preparation(const Request& request, const Result<Reply>& reply) {
  if (const auto [first, second] = list_locked_inodes(request);
      would_expose_inflation(first) || would_expose_inflation(second)) {
    return true;
  }
  switch (reply ? classify_reply(request, *reply) : SizeUse::kNone) {
    case SizeUse::kReadsPages:
      return true;
    case SizeUse::kReports:
      // Only the GETATTR that confirms a creation reports a freed file.
      return (request.header.opcode != FUSE_GETATTR ||
              table_.get_inode(request.header.nodeid).has_reference) &&
             (reports_larger_size(request, *reply) || reports_smaller_size(request, *reply));
    case SizeUse::kSets:
      return !can_set_size(request, *reply);
    case SizeUse::kExtends:
      return get_size_before_extension(request, *reply) > 0 ||
             extends_beyond_end(request, *reply) ||
             size_updater_.get_state(find_resized_inode(request)).has_pending_creation();
    case SizeUse::kNone:
      break;
  }
  return false;
}

Task<bool> ReplySizeGuard::prepare_reply(Request& request, Result<Reply>& reply,
                                         WritablePages::Access& access) {
  if (!reply || classify_reply(request, *reply) != SizeUse::kSets) {
    co_await remove_inflation(request);
  }
  Result<bool> can_send = true;
  switch (reply ? classify_reply(request, *reply) : SizeUse::kNone) {
    case SizeUse::kReadsPages:
      can_send = co_await prepare_page_read(request, *reply, access);
      break;
    case SizeUse::kReports:
      can_send = co_await prepare_report(request, *reply);
      break;
    case SizeUse::kSets:
      co_await prepare_setting(request, *reply, access);
      break;
    case SizeUse::kExtends:
      co_await prepare_extension(request, *reply);
      break;
    case SizeUse::kNone:
      break;
  }
  if (!can_send) {
    reply = Failure(can_send.error());
  }
  co_return can_send.value_or(true);
}

// Without the worker, only the reply itself can lower the size.
bool ReplySizeGuard::ends_below_cached_size(const Request& request, const Reply& reply) {
  const CachedSize& state = size_updater_.get_state(request.header.nodeid);
  return get_total_size(reply.data) < request.get_argument<fuse_read_in>().size &&
         state.get_bounds().max > get_data_end(request, reply) && state.is_open() &&
         !state.is_unreachable();
}

Task<Result<>> ReplySizeGuard::wait_for_smaller_size(KernelInodeId inode, uint64_t end) {
  const uint64_t request_count = size_updater_.get_lock_history(inode).request_count;
  // Without /proc, nothing may show that a write which waits for the page has extended the size.
  if (!co_await wait_for_lowering(inode, loop_.get_time() + kBlockedHolderTimeout) &&
      size_updater_.get_lock_history(inode).request_count == request_count &&
      size_updater_.get_state(inode).may_extend_beyond(end)) {
    co_return make_error(EIO, "a write keeps the cached size above {} bytes", end);
  }
  co_return {};
}

bool ReplySizeGuard::has_later_read(const Request& request) const {
  return page_invalidator_.has_pending_read(request.header.nodeid,
                                            request.get_argument<fuse_read_in>().offset + 1);
}

// A sendfile() that has the last page and waits for the next one reads the size only afterward
// (filemap_get_pages()), and would return zeros if that has grown. Only the readahead under an
// inflated size locks pages beyond the end for long. A write that waits for such a page does not
// drop the last one before it extends the size.
bool ReplySizeGuard::is_followed_by_locked_page(const Request& request, const Reply& reply) const {
  const uint64_t size = get_total_size(reply.data);
  const uint64_t page_size = ::getpagesize();
  return size % page_size != 0 &&
         (inflated_inodes_.contains(request.header.nodeid) ||
          size_updater_.get_state(request.header.nodeid).has_suspended_extension()) &&
         (request.get_argument<fuse_read_in>().size > round_up(size, page_size) ||
          has_later_read(request));
}

Task<Result<bool>> ReplySizeGuard::prepare_page_read(Request& request, const Reply& reply,
                                                     WritablePages::Access& access) {
  const KernelInodeId inode = request.header.nodeid;
  const uint64_t end = get_data_end(request, reply);
  if (get_total_size(reply.data) > 0 && size_updater_.get_state(inode).may_zero_data(end)) {
    count_probe("fuse.page_read_waited_for_caller");
    access.end_page_read();
    if (!size_updater_.was_truncated(inode, request.truncation_count)) {
      co_await size_updater_.raise_size(inode, end);
    }
    if (!co_await size_updater_.wait_for_state(
            inode, [end](const CachedSize& state) { return !state.may_zero_data(end); },
            loop_.get_time() + kBlockedHolderTimeout)) {
      count_probe("fuse.page_read_failed_for_caller");
      co_return make_error(EIO, "a caller would zero the data below offset {}", end);
    }
    co_return false;
  }
  if (ends_below_cached_size(request, reply)) {
    access.end_page_read();
    CO_TRY(co_await start_lowering(inode));
    CO_TRY(co_await wait_for_smaller_size(inode, end));
    if (size_updater_.get_state(inode).is_inflated() &&
        size_updater_.get_state(inode).is_unreachable()) {
      co_return make_error(EIO, "the daemon cannot open the file to lower its cached size");
    }
    co_return false;
  }
  if (!is_followed_by_locked_page(request, reply)) {
    co_return true;
  }
  if (!has_later_read(request)) {
    inflated_inodes_.erase(inode);
    co_return make_error(EAGAIN);  // The kernel then reads the pages that it needs one by one.
  }
  access.end_page_read();
  co_await sleep_for(loop_, kLaterReadPollInterval);
  co_return false;
}

// During a truncation or a fallocate(), the kernel limits the result of stat() to its cached size.
// Either can begin after the reply was sent. See journal/kernel-attributes.md.
bool ReplySizeGuard::reports_larger_size(const Request& request, const Reply& reply) {
  if (request.header.opcode != FUSE_GETATTR) {
    return false;
  }
  const CachedSize& state = size_updater_.get_state(request.header.nodeid);
  return find_attributes(reply)->size > state.get_bounds().min;
}

bool ReplySizeGuard::reports_smaller_size(const Request& request, const Reply& reply) {
  if (request.header.opcode != FUSE_GETATTR || request.worker_job) {
    return false;
  }
  const KernelInodeId inode = request.header.nodeid;
  const CachedSize& state = size_updater_.get_state(inode);
  const uint64_t max_size = state.get_bounds().max;
  if (max_size <= find_attributes(reply)->size || !state.is_open()) {
    return false;
  }
  if (request.is_size_query()) {
    return !state.is_unreachable() || state.is_inflated();
  }
  return !request.has_waited_for_size && !state.is_unreachable() && !state.is_unstable() &&
         max_size > find_latest_size(inode);
}

// The permission check of setxattr() and similar calls sends an unmarked GETATTR with the lock of
// the inode, so it can block the proof that a pending caller has finished. It does not use the
// size. Returns false if the reply must not wait for `size`.
Task<bool> ReplySizeGuard::raise_for_report(const Request& request, uint64_t size) {
  const KernelInodeId inode = request.header.nodeid;
  size_updater_.change_state(inode, [size](CachedSize& state) { state.raise_to(size); });
  const auto is_raised = [size](const CachedSize& state) { return !state.is_raising_to(size); };
  while (!co_await size_updater_.wait_for_state(inode, is_raised,
                                                loop_.get_time() + kBlockedHolderTimeout)) {
    if (const CachedSize& state = size_updater_.get_state(inode);
        state.has_pending_caller() && state.is_running(SizeStep::kPassLock) && !state.is_locked() &&
        !request.worker_job &&
        !co_await call_on_worker(
            size_updater_.get_services().threads,
            [thread_id = request.header.pid] { return is_reading_attributes(thread_id); })) {
      count_probe("fuse.report_sent_to_lock_holder");
      co_return false;
    }
  }
  co_return true;
}

// A stat() needs no smaller size, but the discarding of its reply would also hit the refetch.
Task<Result<bool>> ReplySizeGuard::prepare_report(Request& request, Reply& reply) {
  const KernelInodeId inode = request.header.nodeid;
  if (reports_smaller_size(request, reply)) {
    if (size_updater_.get_state(inode).is_unreachable()) {
      co_return make_error(EIO, "the daemon cannot open the file to lower its cached size");
    }
    request.has_waited_for_size = true;
    CO_TRY(co_await (request.is_size_query() ? lower_under_lock(inode) : start_lowering(inode)));
    co_await wait_for_lowering(inode, loop_.get_time() + kReportDelayTimeout);
    co_return false;
  }
  if (reports_larger_size(request, reply) &&
      !size_updater_.was_truncated(inode, request.truncation_count)) {
    reply.has_outdated_size = true;  // The lock of the file can be revoked meanwhile.
    if (!co_await raise_for_report(request, find_attributes(reply)->size)) {
      co_return true;
    }
  }
  co_return !reports_larger_size(request, reply);
}

// The kernel stores such a reply even if the update of another node has overtaken it.
uint64_t ReplySizeGuard::get_real_size(const Reply& reply, KernelInodeId inode) const {
  return find_latest_size(inode).value_or(find_attributes(reply)->size);
}

// No flush ends during a truncation. Only a change of the size makes its caller drop the pages
// before it returns, and a later store beyond the old end of such a page would be lost.
bool ReplySizeGuard::must_change_size(const Request& request) const {
  return request.is_truncation() && writable_pages_.has_pinned_pages(request.header.nodeid);
}

bool ReplySizeGuard::can_set_size(const Request& request, const Reply& reply) {
  const KernelInodeId inode = get_reply_inode(request);
  if (request.entry_inode != 0 && table_.get_inode(inode).lookup_count == 1) {
    return true;
  }
  const CachedSize& state = size_updater_.get_state(inode);
  const uint64_t size = get_real_size(reply, inode);
  if (!state.can_send_size() ||
      (request.header.opcode == FUSE_CREATE && state.has_pending_creation())) {
    return false;
  }
  if (request.has_size_pin) {
    // The caller of an exact size waits for no page, and would return before a refetch.
    return must_change_size(request) ||
           (state.get_bounds().min >= size &&
            (!request.is_truncation() || !state.may_refetch_zero_data(size) ||
             state.get_bounds().min > size));
  }
  return !writable_pages_.must_delay_open(request) && request.header.opcode != FUSE_GETATTR &&
         !state.may_creation_undo(size) &&
         (!state.has_reader() || (state.is_exact(size) && !must_change_size(request) &&
                                  !(request.is_truncation() && state.may_refetch_zero_data(size))));
}

Task<> ReplySizeGuard::prepare_setting(Request& request, Reply& reply,
                                       WritablePages::Access& access) {
  const KernelInodeId inode = get_reply_inode(request);
  reply.max_name_duration = reply.max_attribute_duration = 0s;  // Locks can be revoked meanwhile.
  size_updater_.record_parent_lock(inode, request.header.nodeid);
  co_await wait_for_creation(inode, get_real_size(reply, inode));
  // Most extensions need no pin, since a STORE makes the size exact.
  bool needs_pin = request.header.opcode == FUSE_GETATTR;
  while (classify_reply(request, reply) == SizeUse::kSets && !can_set_size(request, reply)) {
    if (std::exchange(needs_pin, true) && !std::exchange(request.has_size_pin, true)) {
      std::ignore = co_await pin_and_refresh_reply(request, reply, access);
      continue;
    }
    if (request.header.opcode == FUSE_CREATE &&
        size_updater_.get_state(inode).has_pending_creation()) {
      co_await size_updater_.wait_for_callers(inode, loop_.get_time() + kCallerDelayTimeout);
    }
    if (must_change_size(request)) {
      // A refetch can be waiting for a write-back, and that for this reply.
      co_await size_updater_.wait_for_callers(inode, loop_.get_time() + kHolderPollInterval);
    } else if (classify_reply(request, reply) == SizeUse::kSets) {
      co_await size_updater_.raise_size(inode, get_real_size(reply, inode));
      if (request.is_truncation()) {
        co_await size_updater_.wait_for_callers(inode, loop_.get_time() + kHolderPollInterval);
      }
    }
    co_await size_updater_.wait_for_state(
        inode, [](const CachedSize& state) { return !state.is_running(SizeStep::kStore); },
        loop_.get_time() + kCallerDelayTimeout);
  }
}

Task<Result<>> ReplySizeGuard::pin_and_refresh_reply(Request& request, Reply& reply,
                                                     WritablePages::Access& access) {
  count_probe("fuse.reply_pinned");
  const KernelInodeId inode = get_reply_inode(request);
  CO_TRY(co_await writable_pages_.pin_for_reply(request, inode, access));
  request.truncation_count = size_updater_.get_truncation_count();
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

// Returns the size that a STORE must set first, or 0. The reply to a forwarded WRITE replaces the
// update of the write server. The caller of a FALLOCATE zeroes the pages beyond the old size.
uint64_t ReplySizeGuard::get_size_before_extension(const Request& request, const Reply& reply) {
  const KernelInodeId inode = find_resized_inode(request);
  const uint64_t extended_size = get_extended_size(request, reply);
  if (request.header.opcode == FUSE_FALLOCATE) {
    const CachedSize& state = size_updater_.get_state(inode);
    return state.has_reader() && extended_size > state.get_bounds().min ? extended_size : 0;
  }
  const uint64_t size = find_latest_size(inode).value_or(0);
  return size > extended_size && size > size_updater_.get_state(inode).get_final_min_size() ? size
                                                                                            : 0;
}

// True if the call has taken its offset before another node has shrunk the file.
bool ReplySizeGuard::extends_beyond_end(const Request& request, const Reply& reply) const {
  return get_extended_size(request, reply) >
         find_latest_size(find_resized_inode(request)).value_or(UINT64_MAX);
}

void ReplySizeGuard::record_extension(const Request& request, const Reply& reply) {
  const KernelInodeId inode = find_resized_inode(request);
  const uint64_t extended_size = get_extended_size(request, reply);
  const uint64_t size = find_latest_size(inode).value_or(extended_size);
  size_updater_.change_state(inode, [&](CachedSize& state) {
    if (size < extended_size) {
      state.lower_to(size);
    }
    state.record_extension(extended_size);
  });
}

Task<> ReplySizeGuard::prepare_extension(const Request& request, const Reply& reply) {
  const KernelInodeId inode = find_resized_inode(request);
  co_await wait_for_creation(inode, get_extended_size(request, reply));
  co_await size_updater_.raise_size(inode, get_size_before_extension(request, reply));
  if (extends_beyond_end(request, reply)) {  // A cached last page would supply zeros.
    record_extension(request, reply);
    co_await page_invalidator_.invalidate_pages(inode);
  }
}

void ReplySizeGuard::correct_reply(const Request& request, Reply& reply, KernelInodeId inode) {
  if (classify_reply(request, reply) == SizeUse::kExtends) {
    size_updater_.publish_extension(request, get_extended_size(request, reply));
  }
  fuse_attr* attributes = find_attributes(reply);
  if (attributes == nullptr || !S_ISREG(attributes->mode)) {
    return;
  }
  const bool sets_size = classify_reply(request, reply) == SizeUse::kSets;
  if (sets_size) {
    attributes->size = get_real_size(reply, inode);
  }
  if (find_entry(reply) != nullptr && table_.get_inode(inode).lookup_count == 1) {
    size_updater_.add_inode(inode, attributes->size);
    return;
  }
  if (sets_size) {
    size_updater_.publish_caller(request, inode, attributes->size);
  }
  const CachedSize& state = size_updater_.get_state(inode);
  reply.has_outdated_size |=
      !sets_size && state.is_open() && !state.is_unreachable() && !state.is_exact(attributes->size);
  reply.has_smaller_size = sets_size || attributes->size < state.get_bounds().min ||
                           (state.is_unreachable() && attributes->size < state.get_bounds().max);
}

void ReplySizeGuard::record_reply(const Request& request, const Reply& reply, KernelInodeId inode) {
  const uint32_t opcode = request.header.opcode;
  const fuse_attr* attributes = find_attributes(reply);
  const uint64_t size = attributes != nullptr ? attributes->size : 0;
  switch (classify_reply(request, reply)) {
    case SizeUse::kReadsPages:
      if (const uint64_t end = get_data_end(request, reply);
          get_total_size(reply.data) < request.get_argument<fuse_read_in>().size &&
          end < size_updater_.get_state(inode).get_bounds().max) {
        size_updater_.change_state(inode,
                                   [end](CachedSize& state) { state.record_unguarded_size(end); });
      }
      break;
    case SizeUse::kReports:
      size_updater_.change_state(inode, [&](CachedSize& state) {
        // The kernel can have forgotten a closed inode, and then discards no LOOKUP reply.
        if (!state.is_open() || (state.is_unreachable() && !reply.has_outdated_size)) {
          state.record_unguarded_size(size);
        } else if (request.worker_job && !state.is_exact(size)) {
          state.lower_to(std::max(size, find_latest_size(inode).value_or(0)));  // For its retry.
        }
      });
      break;
    case SizeUse::kSets:
      size_updater_.record_caller(request, inode, size);
      break;
    case SizeUse::kExtends:
      if (opcode == FUSE_WRITE) {
        LockHistory& history = size_updater_.get_lock_history(inode);
        history.last_write_size =
            request.ends_call ? 0 : request.get_argument<fuse_write_in>().size;
        history.last_write_thread_id = request.header.pid;
        history.next_append_offset =
            request.may_append() ? std::optional(get_extended_size(request, reply)) : std::nullopt;
      }
      record_extension(request, reply);
      break;
    case SizeUse::kNone:
      break;
  }
}

void ReplySizeGuard::keep_pin(const Request& request, WritablePages::Access& access) {
  if (std::optional<WritablePages::ReplyPin>& pin = access.get_reply_pin()) {
    tasks_.spawn_inline(hold_pin(std::move(*pin), request.header.opcode == FUSE_FALLOCATE));
  }
}

// The proof that the caller has finished can queue behind a call that waits for the node that waits
// for the pin. So the pin can end first, after which prepare_page_read() withholds newer data.
Task<> ReplySizeGuard::hold_pin(WritablePages::ReplyPin pin, bool is_hole_punch) {
  const KernelInodeId inode = pin.get_inode();
  // A reply just before the timeout leaves the caller no time to run.
  for (bool has_read = false, had_read = true; has_read || had_read;) {
    const TimePoint deadline = loop_.get_time() + kPinTimeout;
    if (co_await (is_hole_punch ? size_updater_.wait_for_locked_call(inode, deadline)
                                : size_updater_.wait_for_callers(inode, deadline))) {
      co_return;
    }
    had_read = std::exchange(has_read, page_invalidator_.has_pending_read(inode));
  }
  count_probe("fuse.reply_pin_expired");
}

}  // namespace rollfs
