#include "fuse/open_files/caller_intent.h"

#include <fcntl.h>
#include <sys/syscall.h>

#include "fuse/process/file_transfers.h"
#include "runtime/worker_call.h"

namespace rollfs {
namespace {

constexpr uint32_t kNoAppendFlag = 0x20;  // RWF_NOAPPEND, which older headers lack.

// False if the thread is known to write without RWF flags: in sendfile(), for example, or as nfsd.
bool may_pass_write_flags(pid_t thread_id) {
  const std::string status = read_thread_status(thread_id);
  if (status.empty() || status.starts_with("Name:\tiou-")) {
    return true;
  }
  if (find_status_field(status, "VmSize").view().empty()) {
    return false;  // A kernel thread.
  }
  const std::optional<BlockedSystemCall> call = read_blocked_system_call(thread_id);
  return !call || call->number == SYS_pwritev2 || call->number == SYS_io_submit ||
         call->number == SYS_io_uring_enter;
}

std::optional<bool> find_append_override(const BlockedTransfer& write, bool has_append_mode) {
  const std::vector<FileTransfer> transfers = list_file_transfers(write, TransferDirection::kWrite);
  // The offset of an append is the cached size, which no finished transfer contains.
  const uint32_t positioning_flags = has_append_mode ? kNoAppendFlag : 0;
  if (std::ranges::any_of(transfers, [&](const FileTransfer& transfer) {
        return (transfer.flags & (RWF_APPEND | positioning_flags)) == positioning_flags &&
               transfer.contains(write);
      })) {
    return has_append_mode;
  }
  if (std::ranges::any_of(transfers, [&](const FileTransfer& transfer) {
        const bool is_append = has_append_mode ? (transfer.flags & kNoAppendFlag) == 0
                                               : (transfer.flags & RWF_APPEND) != 0;
        return is_append && transfer.is_exact && transfer.get_size() >= write.size;
      })) {
    return !has_append_mode;
  }
  return may_pass_write_flags(write.thread_id) ? std::nullopt : std::optional(false);
}

}  // namespace

void CallerIntent::record_failed_write(const Request& request) {
  if (const auto write = request.get_argument<fuse_write_in>(); (write.flags & O_DIRECT) != 0) {
    const CachedSize& cached = sizes_.get_state(request.header.nodeid);
    failed_writes_[request.header.nodeid] = {request.header.pid, write.fh, cached.min_append_offset,
                                             cached.locked_request_count};
  }
}

Task<bool> CallerIntent::is_write_rollback(const Request& request) {
  const KernelInodeId inode = request.header.nodeid;
  const auto input = request.get_argument<fuse_setattr_in>();
  const auto found = failed_writes_.find(inode);
  const bool follows_failed_write =
      found != failed_writes_.end() && found->second.thread_id == request.header.pid &&
      found->second.file_handle == input.fh && input.size >= found->second.min_size &&
      input.size <= sizes_.get_state(inode).max_size &&
      sizes_.get_state(inode).locked_request_count == found->second.locked_request_count + 1;
  // A write that fails with EFAULT sends no request.
  const std::optional<BlockedSystemCall> call = co_await read_call(request);
  if (call && (call->number == SYS_io_submit || call->number == SYS_ftruncate)) {
    co_return call->number == SYS_io_submit;
  }
  co_return follows_failed_write;
}

Task<std::optional<bool>> CallerIntent::overrides_append_mode(const Request& request,
                                                              RecordNumber inode_number) {
  const auto input = request.get_argument<fuse_write_in>();
  const BlockedTransfer write{static_cast<pid_t>(request.header.pid), device_number_, inode_number,
                              input.offset, input.size};
  return call_on_worker(workers_, [write, has_append_mode = (input.flags & O_APPEND) != 0] {
    return find_append_override(write, has_append_mode);
  });
}

Task<std::optional<BlockedSystemCall>> CallerIntent::read_call(const Request& request) {
  return call_on_worker(
      workers_, [thread_id = request.header.pid] { return read_blocked_system_call(thread_id); });
}

}  // namespace rollfs
