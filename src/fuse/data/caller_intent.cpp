#include "fuse/data/caller_intent.h"

#include <fcntl.h>
#include <sys/syscall.h>

#include <set>

#include "fuse/host/asynchronous_calls.h"
#include "fuse/host/file_transfers.h"
#include "runtime/worker_call.h"

namespace rollfs {
namespace {

// /proc shows the interrupted call during a core dump.
bool is_dumping_core(std::string_view status) {
  bool is_dumping = false;
  find_status_field(status, "CoreDumping") >> is_dumping;
  return is_dumping;
}

// True for sendfile(), nfsd and the like, which pass no RWF flags. Any other call proves nothing,
// since io_uring can run a submission at its return.
bool is_kernel_write(pid_t thread_id) {
  const std::string status = read_thread_status(thread_id);
  if (status.empty() || is_io_uring_worker(thread_id)) {
    return false;
  }
  if (find_status_field(status, "VmSize").view().empty() || is_dumping_core(status)) {
    return true;
  }
  const std::optional<BlockedSystemCall> call = read_blocked_system_call(thread_id);
  return call && uses_kernel_buffers(*call);
}

std::optional<bool> find_append_override(const BlockedTransfer& request, bool has_append_mode) {
  std::set<bool> modes;
  for (const FileTransfer& transfer : list_file_transfers(request, TransferDirection::kWrite)) {
    const bool is_append = transfer.is_append(has_append_mode);
    if (is_append ? request.size <= transfer.get_size() : transfer.contains(request)) {
      modes.insert(is_append);
    }
  }
  if (modes.size() == 1) {
    return *modes.begin() != has_append_mode;
  }
  return is_kernel_write(request.thread_id) ? std::optional(false) : std::nullopt;
}

// Returns nothing if /proc does not show whether a truncation of the thread undoes a write.
std::optional<bool> find_write_rollback(pid_t thread_id) {
  if (is_dumping_core(read_thread_status(thread_id))) {
    return false;
  }
  if (is_io_uring_worker(thread_id)) {
    return std::nullopt;  // It can also be running IORING_OP_FTRUNCATE.
  }
  const std::optional<BlockedSystemCall> call = read_blocked_system_call(thread_id);
  if (call && (call->number == SYS_io_submit || call->number == SYS_io_uring_enter ||
               call->number == SYS_ftruncate)) {
    return call->number != SYS_ftruncate;
  }
  return std::nullopt;
}

}  // namespace

void CallerIntent::record_failed_write(const Request& request) {
  const KernelInodeId inode = request.header.nodeid;
  failed_writes_[inode] = {request.header.pid, request.get_argument<fuse_write_in>().fh,
                           size_updater_.get_state(inode).get_append_offsets(),
                           size_updater_.get_lock_history(inode).request_count};
}

Task<std::optional<bool>> CallerIntent::is_write_rollback(const Request& request) {
  const KernelInodeId inode = request.header.nodeid;
  const auto input = request.get_argument<fuse_setattr_in>();
  const auto found = failed_writes_.find(inode);
  const bool follows_failed_write =
      found != failed_writes_.end() && found->second.thread_id == request.header.pid &&
      found->second.file_handle == input.fh && found->second.sizes.contains(input.size) &&
      size_updater_.get_lock_history(inode).request_count == found->second.locked_request_count + 1;
  // A rollback reads the cached size under the lock of the inode, like an append. The bounds can
  // be too high after a failed WRITE: the kernel ignores the later WRITEs of the same call.
  const bool may_be_cached_size = size_updater_.may_be_append_offset(inode, input.size);
  if (found == failed_writes_.end() && !may_be_cached_size) {
    co_return false;
  }
  // A write that fails with EFAULT sends no request.
  const std::optional<bool> is_rollback =
      co_await call_on_worker(workers_, [thread_id = static_cast<pid_t>(request.header.pid)] {
        return find_write_rollback(thread_id);
      });
  if (!is_rollback && !follows_failed_write && may_be_cached_size) {
    co_return std::nullopt;
  }
  co_return is_rollback.value_or(follows_failed_write);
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

Task<bool> CallerIntent::may_be_positioned_ring_write(const Request& request) {
  return call_on_worker(
      workers_, std::bind_front(has_ring_write, static_cast<pid_t>(request.header.pid),
                                request.get_argument<fuse_write_in>().offset, kNoAppendFlag));
}

}  // namespace rollfs
