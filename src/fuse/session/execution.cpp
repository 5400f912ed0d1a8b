// Executes a request and sends its reply.
#include "base/log.h"
#include "base/probe.h"
#include "fuse/session/kernel_session.h"

namespace rollfs {

Task<> KernelSession::run_request(RequestIterator request) {
  const auto execute = Operations::find_handler(request->header.opcode).execute;
  Result<> admission;
  if (lost_locks_.is_active()) {
    admission = co_await lost_locks_.check_request(*request);
  }
  if (admission && open_files_.needs_preparation(*request)) {
    admission = co_await open_files_.prepare_request(*request);
  }
  if (!admission) {
    co_await scheduler_.confirm_lease();
    if (request->state == RequestState::kRunning) {
      send_error(*request, admission.error().code);
    }
    co_return;
  }
  WritablePages::Access access;
  while (request->state == RequestState::kRunning) {
    Result<> preparation;
    if (!writable_pages_.try_begin_execution(*request, access)) {
      preparation = co_await writable_pages_.prepare_execution(*request, access);
    }
    if (metadata_cache_.is_blocked(*request)) {
      co_await metadata_cache_.wait_until_unblocked(*request);
    }
    Result<Reply> reply = preparation ? co_await (*operations_.*execute)(*request)
                                      : Result<Reply>(Failure(preparation.error()));
    writable_pages_.end_execution(*request, access, reply.has_value());
    if (const bool is_abandoned = request->state == RequestState::kAbandoned;
        reply && open_files_.needs_completion(*request, *reply, is_abandoned)) {
      co_await open_files_.complete_request(*request, *reply, is_abandoned);
    }
    if (reply && metadata_cache_.needs_size_update(*request, *reply, requests_) &&
        !co_await metadata_cache_.update_size(*request, *reply)) {
      continue;
    }
    if (reply && mapped_reads_.may_lose_data(*request)) {
      const Result<> result =
          co_await mapped_reads_.write_data(*filesystem_, *request, reply->data);
      if (!result) {
        reply = Failure(result.error());
      }
    }
    if (metadata_cache_.may_hide_permissions(*request)) {
      co_await metadata_cache_.wait_for_stored_permissions(request->header.nodeid);
    }
    // The result may be cached only if this task is not suspended again.
    const bool is_current = co_await scheduler_.confirm_lease();
    if (request->is_page_read() && (!is_current || pages_.is_invalidating(request->header.nodeid) ||
                                    (reply && !writable_pages_.can_send_pages(*request, access)))) {
      count_probe("fuse.page_read_repeated");
      co_await pages_.wait_for_invalidation(request->header.nodeid);
    } else if (request->state == RequestState::kRunning &&
               (is_current || !mapped_reads_.may_lose_data(*request))) {
      send_result(*request, reply, is_current);
      statistics_.record_result(request->header.opcode, reply,
                                loop_.get_time() - request->arrival_time);
      break;
    }
  }
}

void KernelSession::send_result(PendingRequest& request, Result<Reply>& result, bool is_current) {
  metadata_cache_.invalidate_changed_attributes(request);
  if (result && (request.header.opcode == FUSE_FSYNC || request.header.opcode == FUSE_FSYNCDIR)) {
    const uint64_t file_handle = request.get_argument<fuse_fsync_in>().fh;
    if (const Result<> stores = store_errors_.take_error(request.header.nodeid, file_handle);
        !stores) {
      result = Failure(stores.error());
    }
  }
  if (!result) {
    if (!result.error().message.empty()) {
      log_warning("FUSE opcode {} on inode {} failed: {}", request.header.opcode,
                  table_.get_inode(request.header.nodeid).id.number, result.error().message);
    }
    send_error(request, result.error().code);
    return;
  }
  const KernelInodeId entry_inode = std::exchange(request.entry_inode, 0);
  const KernelInodeId inode = entry_inode != 0 ? entry_inode : request.header.nodeid;
  if (request.header.opcode == FUSE_OPEN || std::holds_alternative<CreateReply>(result->body)) {
    ++table_.get_inode(inode).open_count;
    // The arguments of OPEN, CREATE and TMPFILE all begin with the flags.
    writable_pages_.add_descriptor(inode, request.get_argument<fuse_open_in>().flags);
  } else if (request.is_page_read()) {
    shared_state_.inodes_with_pages.insert(inode);
    writable_pages_.record_page_read(request, get_total_size(result->data));
  }
  // A store changes the times and the block count without a request.
  if (writable_pages_.may_have_stores(inode)) {
    metadata_cache_.invalidate_attributes(inode);
    result->max_attribute_duration = 0s;
  }
  open_files_.correct_reply(request, *result);
  pages_.end_request(request);
  mapped_reads_.record_reply(request);
  metadata_cache_.send_reply(request, *result, inode,
                             is_current ? backend_->get_lease_expiry() : TimePoint());
  open_files_.record_reply(request, &*result);
  if (entry_inode != 0) {
    shared_state_.inodes_with_pages.extend(entry_inode);
    names_.enforce_inode_limit();
  }
}

void KernelSession::send_error(const Request& request, int error_code) {
  pages_.end_request(request);
  open_files_.record_reply(request, nullptr);
  // The kernel takes ENOSYS to mean that the operation, even FSYNC, never needs to be sent.
  // Applications know no errno for damage other than EIO.
  const bool is_io_error = error_code == ENOSYS || error_code == kErrorCorrupt;
  const int reported_code = is_io_error ? EIO : error_code;
  statistics_.record_error(reported_code);
  channel_.send_error(request.header.unique, reported_code);
}

void KernelSession::undo_lookup(Request& request) {
  if (const KernelInodeId inode = std::exchange(request.entry_inode, 0)) {
    references_.forget_inode(inode, 1);
  }
}

}  // namespace rollfs
