// Reads requests, and handles those that need no filesystem.
#include "fuse/host/file_identity.h"
#include "fuse/protocol/file_handle.h"
#include "fuse/session/kernel_session.h"
#include "fuse/session/request_translation.h"

namespace rollfs {
namespace {

// How long requests are served before the reactor polls its sockets.
constexpr Duration kTimeSlice = 200us;

}  // namespace

Task<Result<>> KernelSession::receive_requests() {
  std::optional<TimePoint> slice_end;
  while (true) {
    if (memory_limiter_.check_full()) {
      co_await memory_limiter_.wait_for_memory();
    }
    if (mode_ == Mode::kSuspended) {
      co_await wait_until_resumed();
    }
    const RequestIterator request = CO_TRY(requests_.read_request(channel_));
    if (request == requests_.end()) {
      throttle_.record_idle();
      offload_policy_.record_empty_queue();
      slice_end.reset();
      co_await channel_watch_->readable.wait();
      continue;
    }
    offload_policy_.record_request();
    const TimePoint now = loop_.get_time();
    request->arrival_time = memory_limiter_.estimate_arrival_time(*request, now);
    CO_TRY(dispatch_request(request));
    slice_end = slice_end.value_or(now + kTimeSlice);
    if (now >= *slice_end) {
      slice_end.reset();
      co_await sleep_until(now);  // Unlike a yield, a timer resumes only after a poll.
    }
  }
}

Result<> KernelSession::dispatch_request(RequestIterator request) {
  const uint32_t opcode = request->header.opcode;
  if (opcode < request_counts_.size()) {
    ++request_counts_[opcode];
  }
  table_.get_record().record_request(request->header.unique & ~kResentRequestFlag);
  if (table_.is_exported() && !translate_node_ids(*request, table_)) {
    channel_.send_error(request->header.unique, ESTALE);
    requests_.erase(request);
    return {};
  }
  mount_worker_.identify_request(*request);
  if (mount_worker_.try_answer_request(*request) ||
      (opcode == FUSE_GETXATTR &&
       try_answer_identity_request(channel_, *request, options_.device_number,
                                   table_.get_inode(request->header.nodeid).id.number))) {
    requests_.erase(request);
    return {};
  }
  if (request->is_write_back()) {
    recorder_.record_write_back(request->header.nodeid);
    mapped_reads_.record_write_back(*request);
  }
  metadata_cache_.observe_request(*request);
  close_barrier_.observe_request(*request);
  split_calls_.observe_request(*request);
  if (opcode == FUSE_FLUSH) {
    close_descriptor(request);
    return {};
  }
  if (failed_appends_.take_error(*request)) {
    channel_.send_error(request->header.unique, EIO);
    requests_.erase(request);
    return {};
  }
  if (Operations::find_handler(opcode).execute == nullptr || request->is_write_back()) {
    Result<> result = handle_session_request(*request);
    requests_.erase(request);
    return result;
  }
  submit_request(*request);
  return {};
}

Result<> KernelSession::handle_session_request(const Request& request) {
  const fuse_in_header& header = request.header;
  ArgumentReader arguments(request.arguments);
  switch (header.opcode) {
    case FUSE_INIT:
      TRY(init_responder_.accept_request(request));
      if (supports_name_expiry(request.get_argument<fuse_init_in>())) {
        metadata_cache_.enable_name_expiry();
      }
      if (filesystem_ != nullptr) {
        init_responder_.send_reply(*filesystem_, options_.mount_flags);
      }
      break;
    case FUSE_FORGET:
      handle_forget(header.nodeid, arguments.read<fuse_forget_in>().nlookup);
      break;
    case FUSE_BATCH_FORGET:
      for (uint32_t count = arguments.read<fuse_batch_forget_in>().count; count > 0; --count) {
        const auto forget = arguments.read<fuse_forget_one>();
        handle_forget(forget.nodeid, forget.nlookup);
      }
      break;
    case FUSE_WRITE:
      statistics_.record_write_back(request.get_argument<fuse_write_in>().size);
      page_watcher_.receive_write_back(request);
      break;
    case FUSE_NOTIFY_REPLY:
      if (!RequestMemoryLimiter::is_time_marker(request)) {
        write_back_barrier_.receive_marker(request);
      }
      break;
    case FUSE_GETLK:
    case FUSE_SETLK:
    case FUSE_SETLKW: {
      auto input = arguments.read<fuse_lk_in>();
      open_files_.get_size_inflater().correct_lock_range(header.nodeid, input.lk);
      file_locks_.start_request({.header = header, .arguments = as_message(input)});
      break;
    }
    case FUSE_INTERRUPT:
      record_interrupt(arguments.read<fuse_interrupt_in>().unique);
      break;
    case FUSE_RELEASE:
      release_descriptor(request);
      [[fallthrough]];
    case FUSE_RELEASEDIR:
    case FUSE_DESTROY:
      channel_.send_reply(header.unique, {});
      break;
    default:
      channel_.send_error(header.unique, ENOSYS);
  }
  return {};
}

void KernelSession::close_descriptor(RequestIterator request) {
  const KernelInodeId inode = request->header.nodeid;
  const bool may_ignore_loss = writable_pages_.record_close(*request);
  file_locks_.record_close(*request);
  if (const Result<> result = lost_locks_.record_close(*request); !result && !may_ignore_loss) {
    page_writer_.reject_close(*request, result.error().code);
  } else if (failed_appends_.take_error(*request)) {
    page_writer_.reject_close(*request, EIO);
  } else if (prepare_close(inode) || may_ignore_loss ||
             store_errors_.get_reports().get_written_end(*request) > 0) {
    request->ignores_timeout = may_ignore_loss;  // The exit would discard the error.
    submit_request(*request);
    return;
  } else {
    finish_close(*request);
  }
  requests_.erase(request);
}

bool KernelSession::prepare_close(KernelInodeId inode) {
  const KernelInode& state = table_.get_inode(inode);
  if (filesystem_ != nullptr && state.has_reference) {
    return filesystem_->prepare_close(state.id);
  }
  // The file can be unreadable until the rejoin has withdrawn its write intent.
  return !operations_ && store_errors_.may_have_deferred_writes() &&
         open_files_.get_open_counts(state.id).writable > 0;
}

void KernelSession::finish_close(const Request& request) {
  const KernelInodeId inode = request.header.nodeid;
  recorder_.remove_outdated_marks(inode);
  // Also after an fsync has reported the loss: a successful close implies readable data.
  if (const uint64_t handle = request.get_argument<fuse_flush_in>().fh;
      store_errors_.has_lost_data(inode) && handle != kWorkerFileHandle &&
      decode_file_handle(handle).loss_count != table_.get_inode(inode).loss_count) {
    page_writer_.reject_close(request, EIO);
  } else {
    page_watcher_.finish_close(request);
  }
}

void KernelSession::release_descriptor(const Request& request) {
  const KernelInodeId inode = request.header.nodeid;
  const auto input = request.get_argument<fuse_release_in>();
  file_locks_.release_description_locks(inode, input.fh);
  failed_appends_.record_release(inode, input.fh);
  store_errors_.record_release(inode, input.fh);
  store_errors_.get_reports().erase_descriptor(inode, input.fh);
  if (recorder_.record_release(request)) {
    --table_.get_inode(inode).open_count;
    open_files_.record_release(inode, input.flags);
    writable_pages_.remove_descriptor(inode, input.flags);
    mapped_reads_.record_release(inode);
    futexes_.record_release(inode);
  }
}

}  // namespace rollfs
