#include "fuse/open_files/caller_intent.h"

#include <fcntl.h>
#include <sys/syscall.h>

#include "fuse/process/file_transfers.h"
#include "runtime/worker_call.h"

namespace rollfs {
namespace {

constexpr uint32_t kNoAppendFlag = 0x20;  // RWF_NOAPPEND, which older headers lack.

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

Task<bool> CallerIntent::overrides_append_mode(const Request& request, RecordNumber inode_number) {
  const auto input = request.get_argument<fuse_write_in>();
  const BlockedTransfer write{static_cast<pid_t>(request.header.pid), device_number_, inode_number,
                              input.offset, input.size};
  const std::vector<FileTransfer> transfers = co_await call_on_worker(
      workers_, [write] { return list_file_transfers(write, TransferDirection::kWrite); });
  // The offset of an append is the cached size, which no finished transfer contains.
  const auto has_positioned_transfer = [&](uint32_t required_flags) {
    return std::ranges::any_of(transfers, [&](const FileTransfer& transfer) {
      return (transfer.flags & (RWF_APPEND | required_flags)) == required_flags &&
             transfer.contains(write);
    });
  };
  if ((input.flags & O_APPEND) != 0) {
    co_return has_positioned_transfer(kNoAppendFlag);
  }
  co_return !has_positioned_transfer(0) &&
      std::ranges::any_of(transfers, [&](const FileTransfer& transfer) {
        return (transfer.flags & RWF_APPEND) != 0 && transfer.is_exact &&
               transfer.get_size() >= write.size;
      });
}

Task<std::optional<BlockedSystemCall>> CallerIntent::read_call(const Request& request) {
  return call_on_worker(
      workers_, [thread_id = request.header.pid] { return read_blocked_system_call(thread_id); });
}

}  // namespace rollfs
