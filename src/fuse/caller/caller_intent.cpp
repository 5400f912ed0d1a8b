#include "fuse/caller/caller_intent.h"

#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <climits>
#include <set>

#include "fs/filesystem.h"
#include "fuse/caller/file_transfers.h"
#include "runtime/worker_call.h"

namespace rollfs {
namespace {

constexpr uint32_t kNoAppendFlag = 0x20;  // RWF_NOAPPEND, which older headers lack.

// False if the thread is known to write without RWF flags: in sendfile(), for example, or as nfsd.
bool may_pass_write_flags(pid_t thread_id) {
  const std::string status = read_thread_status(thread_id);
  if (status.empty() || is_io_uring_worker(thread_id)) {
    return true;
  }
  if (find_status_field(status, "VmSize").view().empty()) {
    return false;  // A kernel thread.
  }
  const std::optional<BlockedSystemCall> call = read_blocked_system_call(thread_id);
  return !call || call->number == SYS_pwritev2 || call->number == SYS_io_submit ||
         call->number == SYS_io_uring_enter;
}

struct InspectedWrite {
  BlockedTransfer request;
  Bytes data;
  bool has_append_mode = false;
};

bool is_append(const FileTransfer& transfer, bool has_append_mode) {
  return (transfer.flags & RWF_APPEND) != 0 ||
         (has_append_mode && (transfer.flags & kNoAppendFlag) == 0);
}

// Returns the indexes in the buffers of `transfer` at which the kernel starts a request.
std::vector<uint64_t> list_request_starts(const FileTransfer& transfer) {
  std::vector<uint64_t> starts{0};
  uint64_t index = 0;
  uint64_t capacity = Filesystem::kMaxTransferSize;  // A partial page takes a whole one.
  for (const iovec& buffer : transfer.buffers) {
    uint64_t page_offset = reinterpret_cast<uint64_t>(buffer.iov_base) % ::getpagesize();
    for (const uint64_t end = std::min<uint64_t>(index + buffer.iov_len, INT_MAX); index < end;
         page_offset = 0) {
      if (capacity == 0) {
        starts.push_back(index);
        capacity = Filesystem::kMaxTransferSize;
      }
      const uint64_t size = std::min(end - index, capacity - page_offset);
      capacity -= round_up(page_offset + size, ::getpagesize());
      index += size;
    }
  }
  return starts;
}

enum class Match : uint8_t { kExcluded, kPossible, kConfirmed };

// A submission queue keeps finished entries, also of other registered files, and can have lost the
// running one. Only the buffer of that must still have the data, and not even its vector must last.
Match match_transfer(const FileTransfer& transfer, const InspectedWrite& write) {
  const BlockedTransfer& request = write.request;
  const bool has_offset =
      !is_append(transfer, write.has_append_mode) && !transfer.has_unknown_offset;
  const auto has_data = [&](uint64_t index) {
    return index + request.size <= transfer.get_size() &&
           (!transfer.is_ring_entry ||
            has_data_in_memory(request.thread_id, transfer, index, write.data));
  };
  if (has_offset ? transfer.contains(request) && has_data(request.offset - transfer.offset)
                 : std::ranges::any_of(list_request_starts(transfer), has_data)) {
    return Match::kConfirmed;
  }
  if (!transfer.may_have_reused_vector) {
    return Match::kExcluded;
  }
  if (has_offset && transfer.offset != request.offset) {
    return transfer.contains(request) ? Match::kPossible : Match::kExcluded;
  }
  return !transfer.has_registered_file && (has_offset || transfer.is_in_complete_ring)
             ? Match::kConfirmed
             : Match::kPossible;
}

std::optional<bool> find_append_override(const InspectedWrite& write) {
  std::set<bool> possible_modes;
  std::set<bool> confirmed_modes;
  bool has_only_request = false;
  for (const FileTransfer& transfer :
       list_file_transfers(write.request, TransferDirection::kWrite)) {
    if (const Match match = match_transfer(transfer, write); match != Match::kExcluded) {
      (match == Match::kConfirmed ? confirmed_modes : possible_modes)
          .insert(is_append(transfer, write.has_append_mode));
      has_only_request |= match == Match::kConfirmed && transfer.is_only_request &&
                          !transfer.may_have_reused_vector;
    }
  }
  if (confirmed_modes.size() == 1 &&
      (has_only_request || !possible_modes.contains(!*confirmed_modes.begin()))) {
    return *confirmed_modes.begin() != write.has_append_mode;
  }
  return may_pass_write_flags(write.request.thread_id) ? std::nullopt : std::optional(false);
}

// Returns nothing if /proc does not show whether a truncation of the thread undoes a write.
std::optional<bool> find_write_rollback(pid_t thread_id) {
  // A core dump starts with a truncation, while /proc still shows the interrupted call.
  if (bool is_dumping = false;
      (find_status_field(read_thread_status(thread_id), "CoreDumping") >> is_dumping) &&
      is_dumping) {
    return false;
  }
  if (is_io_uring_worker(thread_id)) {
    return has_ring_truncation(thread_id) ? std::nullopt : std::optional(true);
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
  const CachedSize& cached = sizes_.get_state(request.header.nodeid);
  failed_writes_[request.header.nodeid] = {
      request.header.pid, request.get_argument<fuse_write_in>().fh, cached.min_append_offset,
      cached.max_append_offset, cached.locked_request_count};
}

Task<std::optional<bool>> CallerIntent::is_write_rollback(const Request& request) {
  const KernelInodeId inode = request.header.nodeid;
  const auto input = request.get_argument<fuse_setattr_in>();
  const auto found = failed_writes_.find(inode);
  const bool follows_failed_write =
      found != failed_writes_.end() && found->second.thread_id == request.header.pid &&
      found->second.file_handle == input.fh && input.size >= found->second.min_size &&
      input.size <= found->second.max_size &&
      sizes_.get_state(inode).locked_request_count == found->second.locked_request_count + 1;
  // A rollback reads the cached size under the lock of the inode, like an append. The bounds can
  // be too high after a failed WRITE: the kernel ignores the later WRITEs of the same call.
  const bool may_be_cached_size = sizes_.get_state(inode).may_be_append_offset(input.size);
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
  ArgumentReader arguments(request.arguments);
  const auto input = arguments.read<fuse_write_in>();
  const ByteSpan data = arguments.get_remaining();
  InspectedWrite write{{static_cast<pid_t>(request.header.pid), device_number_, inode_number,
                        input.offset, input.size},
                       Bytes(data.begin(), data.end()),
                       (input.flags & O_APPEND) != 0};
  return call_on_worker(workers_,
                        [moved = std::move(write)] { return find_append_override(moved); });
}

}  // namespace rollfs
