// Executes a request and sends its reply. A request that need not wait takes no coroutine here.
#include <fcntl.h>

#include "base/log.h"
#include "base/probe.h"
#include "fs/snapshot/snapshot_id.h"
#include "fuse/session/kernel_session.h"
#include "runtime/continuation.h"

namespace rollfs {
namespace {

bool has_failed_end_check(const Request& request, const Result<Reply>& reply) {
  return request.end_check != EndCheck::kNone && !reply && reply.error().code == kErrorNotAtEnd;
}

// Returns the inode whose quota has refused `request`, or 0.
KernelInodeId find_refused_inode(const Request& request, const Result<Reply>& reply) {
  const bool is_refused =
      !reply && reply.error().code == EDQUOT && !is_applied(get_receipt(request));
  return is_refused ? find_resized_inode(request) : 0;
}

// No write ends a loss, whose length is unknown. A job that has written the file again up to
// `written_end` must learn that it is still unreadable.
Task<Result<>> check_written_data(Filesystem& filesystem, InodeId id, uint64_t written_end) {
  const std::optional<uint64_t> offset = CO_TRY(co_await filesystem.read_lost_offset(id, 0));
  if (offset && written_end > *offset) {
    co_return make_error(EIO, "it has lost data from offset {}; truncate it, or run `sync FILE`",
                         *offset);
  }
  co_return {};
}

// A copy does not show O_SYNC. EOPNOTSUPP makes the kernel use WRITE requests, which do.
Task<Result<>> check_copy_target(Filesystem& filesystem, InodeId id) {
  const std::optional<uint64_t> offset = CO_TRY(co_await filesystem.read_lost_offset(id, 0));
  co_return offset ? make_error(EOPNOTSUPP) : Result<>();
}

}  // namespace

Task<> KernelSession::run_request(PendingRequest& request) {
  split_calls_.record_admission(request);
  return then(admit_request(request), [this, &request](const Result<>& admission) {
    return admission ? start_execution(request) : reject_request(request, admission.error().code);
  });
}

Task<Result<>> KernelSession::admit_request(PendingRequest& request) {
  if (request.header.opcode == FUSE_OPEN &&
      (scheduler_.get_change_policy() == ChangePolicy::kFail ||
       is_snapshot_inode(table_.get_inode(request.header.nodeid).id))) {
    // Root can remount a snapshot read-write, and write-backs bypass the change policy.
    if ((request.get_argument<fuse_open_in>().flags & O_ACCMODE) != O_RDONLY) {
      return make_error(EROFS);
    }
    // An exported mount cannot give a file a new inode. See detach_filesystem().
    request.has_immutable_file =
        !table_.is_exported() || scheduler_.get_change_policy() != ChangePolicy::kFail;
  }
  const auto inspect_kernel_cache = [this, &request]() -> Task<Result<>> {
    return page_watcher_.has_pages() ? page_watcher_.prepare_request(request) : Result<>();
  };
  const auto check_locks = [this, &request]() -> Task<Result<>> {
    return lost_locks_.is_active() ? lost_locks_.check_request(request) : Result<>();
  };
  return and_then(
      and_then(
          request.header.opcode == FUSE_FLUSH
              ? and_then(writable_pages_.wait_for_loss_records(request.header.nodeid), check_locks)
              : check_locks(),
          inspect_kernel_cache),
      [this, &request]() -> Task<Result<>> {
        if (request.header.opcode == FUSE_FLUSH) {
          const uint64_t end = store_errors_.get_reports().get_written_end(request);
          const InodeId id = table_.get_inode(request.header.nodeid).id;
          return end > 0 ? check_written_data(*filesystem_, id, end) : Result<>();
        }
        if (open_files_.needs_preparation(request)) {
          return start_task(loop_, open_files_.prepare_request(request));
        }
        if (request.header.opcode == FUSE_COPY_FILE_RANGE) {
          const KernelInode& target =
              table_.get_inode(request.get_argument<fuse_copy_file_range_in>().nodeid_out);
          return target.has_reference ? check_copy_target(*filesystem_, target.id) : Result<>();
        }
        return Result<>();
      });
}

Task<> KernelSession::reject_request(PendingRequest& request, int error_code) {
  split_calls_.end_call(request);
  co_await open_files_.get_size_guard().remove_inflation(request);
  co_await scheduler_.confirm_lease();
  if (request.state == RequestState::kRunning) {
    send_error(request, error_code);
  }
}

Task<> KernelSession::start_execution(PendingRequest& request) {
  WritablePages::Access access;
  if (request.state != RequestState::kRunning || metadata_cache_.is_blocked(request) ||
      !try_begin_execution(request, access)) {
    return repeat_execution(request, std::move(access));
  }
  return then(start_task(loop_, call_operation(request)),
              [this, &request, pages = std::move(access)](Result<Reply>&& reply) mutable {
                const bool needs_completion = end_operation(request, pages, reply);
                if (needs_completion || may_delay_reply(request, reply)) {
                  return reply_or_repeat(request, std::move(pages), std::move(reply),
                                         needs_completion);
                }
                send_result(request, reply, /*is_current=*/true);
                return Task<>();
              });
}

// The first part of a call has made the preparation, and later stores wait for its lock.
bool KernelSession::try_begin_execution(const Request& request, WritablePages::Access& access) {
  return request.has_call_lock() || writable_pages_.try_begin_execution(request, access);
}

Task<Result<Reply>> KernelSession::call_operation(PendingRequest& request) {
  request.truncation_count = size_updater_.get_truncation_count();
  request.has_size_pin = false;
  return (*operations_.*Operations::find_handler(request.header.opcode).execute)(request);
}

bool KernelSession::end_operation(PendingRequest& request, WritablePages::Access& access,
                                  const Result<Reply>& reply) {
  writable_pages_.end_execution(request, access, reply.has_value());
  return reply &&
         open_files_.needs_completion(request, *reply, request.state == RequestState::kAbandoned);
}

bool KernelSession::may_delay_reply(const PendingRequest& request, const Result<Reply>& reply) {
  return request.state != RequestState::kRunning || request.is_page_read() ||
         open_files_.get_size_guard().needs_preparation(request, reply) ||
         has_failed_end_check(request, reply) || find_refused_inode(request, reply) != 0 ||
         permissions_.needs_preparation(request, reply) ||
         (reply &&
          (link_counts_.find_link_removal(request, *reply) != 0 ||
           writable_pages_.must_delay_open(request) || mapped_reads_.may_lose_data(request))) ||
         !has_lease();
}

Task<bool> KernelSession::try_send_reply(PendingRequest& request, WritablePages::Access& access,
                                         Result<Reply>& reply, bool needs_completion) {
  if (!co_await verify_result(request, reply, needs_completion)) {
    co_return false;
  }
  // The result may be cached only if this task has not waited for the lease.
  for (bool is_current = true; co_await prepare_kernel(request, access, reply);
       is_current = false) {
    if (co_await scheduler_.confirm_lease()) {
      co_return send_if_valid(request, access, reply, is_current);
    }
    if (request.is_page_read() || mapped_reads_.may_lose_data(request)) {
      break;
    }
  }
  co_return false;
}

// For a writable page, WritablePages has checked that before the execution.
bool KernelSession::needs_shared_memory_recovery(const Request& request) const {
  const KernelInodeId inode = request.header.nodeid;
  return request.is_page_read() && !writable_pages_.has_writable_descriptor(inode) &&
         file_locks_.has_range_lock(inode) && !table_.get_inode(inode).is_immutable &&
         scheduler_.get_change_policy() != ChangePolicy::kFail &&
         !is_snapshot_inode(table_.get_inode(inode).id) &&
         filesystem_->has_abandoned_transaction(table_.get_inode(inode).id);
}

Task<bool> KernelSession::verify_result(PendingRequest& request, Result<Reply>& reply,
                                        bool needs_completion) {
  if (has_failed_end_check(request, reply) && request.state == RequestState::kRunning) {
    const Result<> resolution = co_await open_files_.resolve_append_mode(request);
    if (resolution) {
      co_return false;
    }
    reply = Failure(resolution.error());
  }
  if (const KernelInode& file = table_.get_inode(find_refused_inode(request, reply));
      !file.names.empty() && request.state == RequestState::kRunning) {
    const Name& name = *file.names.front();
    const Result<bool> has_moved =
        co_await filesystem_->correct_project(file.id, table_.get_inode(name.parent).id, name.text);
    if (has_moved.value_or(false)) {
      co_return false;
    }
  }
  if (permissions_.needs_preparation(request, reply) &&
      !co_await permissions_.prepare_reply(request, reply)) {
    undo_lookup(request);
    co_return false;
  }
  if (needs_completion) {
    co_await open_files_.complete_request(request, *reply, metadata_cache_.get_reply_tracker());
  }
  if (const KernelInodeId inode = reply ? link_counts_.find_link_removal(request, *reply) : 0) {
    co_await link_counts_.refresh_link_count(request, inode);
    undo_lookup(request);
    co_return false;
  }
  if (reply && needs_shared_memory_recovery(request)) {
    const Result<> result = co_await writable_pages_.recover_shared_memory(request.header.nodeid);
    if (result) {
      co_return false;
    }
    reply = Failure(result.error());
  }
  if (ProgramGuard& programs = open_files_.get_program_guard();
      reply && request.is_page_read() && programs.is_running(request.header.nodeid)) {
    if (const Result<> result =
            co_await programs.check_content(*filesystem_, request.header.nodeid);
        !result) {
      reply = Failure(result.error());
    }
  }
  co_return true;
}

Task<bool> KernelSession::prepare_kernel(PendingRequest& request, WritablePages::Access& access,
                                         Result<Reply>& reply) {
  if (reply && writable_pages_.must_delay_open(request)) {
    co_await writable_pages_.delay_open(request, access);
  }
  if (reply && mapped_reads_.may_lose_data(request)) {
    const Result<> result = co_await mapped_reads_.write_data(*filesystem_, request, reply->data);
    if (!result) {
      reply = Failure(result.error());
    }
  }
  if (ReplySizeGuard& size_guard = open_files_.get_size_guard();
      request.state == RequestState::kRunning && size_guard.needs_preparation(request, reply) &&
      !co_await size_guard.prepare_reply(request, reply, access)) {
    co_return false;
  }
  if (request.is_page_read() && page_invalidator_.is_invalidating(request.header.nodeid)) {
    count_probe("fuse.page_read_repeated");
    co_await page_invalidator_.wait_for_invalidation(request.header.nodeid);
    co_return false;
  }
  co_return true;
}

bool KernelSession::send_if_valid(PendingRequest& request, WritablePages::Access& access,
                                  Result<Reply>& reply, bool is_current) {
  if (request.state != RequestState::kRunning ||
      (request.is_page_read() && reply && !writable_pages_.can_send_pages(request, access))) {
    return false;
  }
  send_result(request, reply, is_current);
  open_files_.get_size_guard().keep_pin(request, access);
  return true;
}

Task<> KernelSession::reply_or_repeat(PendingRequest& request, WritablePages::Access access,
                                      Result<Reply> reply, bool needs_completion) {
  if (!co_await try_send_reply(request, access, reply, needs_completion)) {
    co_await repeat_execution(request, std::move(access));
  }
}

Task<> KernelSession::repeat_execution(PendingRequest& request, WritablePages::Access access) {
  for (bool is_sent = false; !is_sent && request.state == RequestState::kRunning;) {
    Result<> preparation;
    if (!try_begin_execution(request, access)) {
      preparation = co_await writable_pages_.prepare_execution(request, access);
    }
    if (metadata_cache_.is_blocked(request)) {
      co_await metadata_cache_.wait_until_unblocked(request);
    }
    Result<Reply> reply = preparation ? co_await call_operation(request)
                                      : Result<Reply>(Failure(preparation.error()));
    is_sent =
        co_await try_send_reply(request, access, reply, end_operation(request, access, reply));
  }
}

void KernelSession::send_result(PendingRequest& request, Result<Reply>& result, bool is_current) {
  metadata_cache_.invalidate_changed_attributes(request);
  if (result && request.is_truncation()) {  // The kernel zeroes the rest of the last page.
    page_watcher_.ignore_range(request.header.nodeid,
                               {.begin = request.get_argument<fuse_setattr_in>().size});
  }
  if (result && request.is_truncation() && request.get_argument<fuse_setattr_in>().size == 0) {
    store_errors_.clear_lost_data(request.header.nodeid);
  }
  if ((result || result.error().code == EIO) &&
      (request.header.opcode == FUSE_FSYNC || request.header.opcode == FUSE_FSYNCDIR)) {
    const uint64_t file_handle = request.get_argument<fuse_fsync_in>().fh;
    if (const Result<> stores = store_errors_.take_error(request.header.nodeid, file_handle);
        !stores) {
      result = Failure(stores.error());
    } else if (store_errors_.get_reports().has_begun_late_report(request)) {
      result = make_error(EIO);
    }
  }
  statistics_.record_result(request.header, result, request.arrival_time, loop_.get_time());
  if (!result) {
    if (!result.error().message.empty()) {
      log_warning("FUSE opcode {} on inode {} failed: {}", request.header.opcode,
                  table_.get_inode(request.header.nodeid).id.number, result.error().message);
    }
    send_error(request, result.error().code);
    return;
  }
  if (request.header.opcode == FUSE_FLUSH) {
    finish_close(request);
    return;
  }
  if (request.header.opcode == FUSE_WRITE || request.header.opcode == FUSE_FALLOCATE) {
    store_errors_.get_reports().record_write(request);
  }
  if (request.header.opcode == FUSE_READDIRPLUS && result->max_name_duration > 0s && is_current) {
    send_listing(request, *result);
    return;
  }
  const KernelInodeId entry_inode = std::exchange(request.entry_inode, 0);
  const KernelInodeId inode = entry_inode != 0 ? entry_inode : request.header.nodeid;
  if (request.header.opcode == FUSE_OPEN || std::holds_alternative<CreateReply>(result->body)) {
    // The arguments of OPEN, CREATE and TMPFILE all begin with the flags.
    const uint32_t flags = request.get_argument<fuse_open_in>().flags;
    KernelInode& state = table_.get_inode(inode);
    state.may_have_synchronous_descriptor &= state.open_count++ > 0;
    state.may_have_synchronous_descriptor |= (flags & O_DSYNC) != 0;  // O_SYNC includes this bit.
    writable_pages_.add_descriptor(inode, flags, request.header.pid);
  } else if ((request.is_page_read() || request.header.opcode == FUSE_READLINK) &&
             is_snapshot_inode(table_.get_inode(inode).id)) {
    shared_state_.inodes_with_pages.insert(inode);  // They end with the snapshot.
  } else if (request.is_page_read() && !table_.get_inode(inode).is_immutable) {
    shared_state_.inodes_with_pages.insert(inode);
    futexes_.record_page_read(inode);
    // A thread may now wait for a mutex of LMDB, whose owner's death causes no invalidation.
    if (file_locks_.has_range_lock(inode) && writable_pages_.has_writable_descriptor(inode) &&
        file_locks_.get_wal_index_use(inode) == WalIndexUse::kNone) {
      futexes_.record_invalidation(inode);
    }
    writable_pages_.record_page_read(request, get_total_size(result->data));
  }
  // A store changes the times and the block count without a request.
  if (writable_pages_.may_have_stores(inode)) {
    metadata_cache_.invalidate_attributes(inode);
    result->max_attribute_duration = 0s;
  }
  open_files_.correct_reply(request, *result, inode);
  page_invalidator_.end_request(request);
  mapped_reads_.record_reply(request);
  recorder_.record_reply(request, entry_inode);
  if (!try_offload_reply(request, *result)) {
    metadata_cache_.send_reply(request, *result, inode,
                               is_current ? backend_->get_lease_expiry() : TimePoint());
  }
  open_files_.record_reply(request, &*result, inode);
  if (entry_inode != 0) {
    shared_state_.inodes_with_pages.extend(entry_inode);
    name_invalidator_.enforce_inode_limit();
  }
}

// The data of a direct READ goes only to the buffer of its caller. If that can be a mapping of the
// volume, its write-back must not overtake the reply.
bool KernelSession::try_offload_reply(const Request& request, const Reply& reply) {
  if (request.header.opcode != FUSE_READ || request.is_page_read() || request.has_call_lock() ||
      writable_pages_.may_have_mapped_files() || mapped_reads_.may_lose_data(request)) {
    return false;
  }
  return (offload_policy_.record_reply(get_total_size(reply.data), loop_.get_time()) ||
          options_.forces_reply_writers) &&
         reply_writers_.try_submit(request.header.unique, reply.data);
}

void KernelSession::send_listing(const Request& request, Reply& reply) {
  const std::vector<ListingEntry> entries = operations_.value().add_listed_files(
      request, reply, [this](KernelInodeId inode, uint64_t size) {
        return size_updater_.get_state(inode).is_exact(size) &&
               !writable_pages_.may_have_stores(inode);
      });
  if (entries.empty()) {
    channel_.send_reply(request.header.unique, {}, reply.data);
    return;
  }
  for (const auto& [inode, encoding, may_cache_attributes] : entries) {
    if (const fuse_attr& attributes = encoding->entry_out.attr;
        S_ISREG(attributes.mode) && table_.get_inode(inode).lookup_count == 1) {
      size_updater_.add_inode(inode, attributes.size);
    }
    table_.publish_inode(inode);
    shared_state_.inodes_with_pages.extend(inode);
  }
  metadata_cache_.send_listing(request, reply, entries, backend_->get_lease_expiry());
  for (size_t count = entries.size(); count > 0; --count) {
    name_invalidator_.enforce_inode_limit();
  }
}

void KernelSession::send_error(const Request& request, int error_code) {
  split_calls_.end_call(request);
  page_invalidator_.end_request(request);
  open_files_.record_reply(request, nullptr, /*reply_inode=*/0);
  // The kernel takes ENOSYS to mean that the operation, even FSYNC, never needs to be sent.
  // Any other error would tell the caller that its change has not happened.
  const bool is_io_error = is_applied(get_receipt(request)) || error_code == ENOSYS;
  const int reported_code = is_io_error ? EIO : translate_damage_code(error_code);
  statistics_.record_error(reported_code);
  if (reported_code == EIO) {
    failed_appends_.record_io_error(request);
  }
  if (reported_code == EIO || get_pending_request(request).state == RequestState::kAbandoned) {
    metadata_cache_.revoke_changed_names(request);
  }
  if (request.header.opcode == FUSE_FLUSH) {
    page_writer_.reject_close(request, reported_code);
  } else {
    channel_.send_error(request.header.unique, reported_code);
  }
}

void KernelSession::undo_lookup(Request& request) {
  if (const KernelInodeId inode = std::exchange(request.entry_inode, 0)) {
    references_.forget_inode(inode, 1);
  }
}

}  // namespace rollfs
