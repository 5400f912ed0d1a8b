#include "fuse/data/failed_appends.h"

#include <fcntl.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include "fuse/host/file_transfers.h"
#include "fuse/host/thread_status.h"
#include "fuse/protocol/file_handle.h"

namespace rollfs {
namespace {

constexpr StateSection kSection{"fuse.failed_appends", SectionKind::kCritical};

// Returns nothing unless `call` is a synchronous write.
std::optional<uint64_t> count_buffers(const std::optional<BlockedSystemCall>& call) {
  switch (call ? call->number : -1) {
    case SYS_write:
    case SYS_pwrite64:
      return 1;
    case SYS_writev:
    case SYS_pwritev:
    case SYS_pwritev2:
      return call->arguments[2];
    default:
      return std::nullopt;
  }
}

bool is_ring_request(const Request& request, const std::optional<BlockedSystemCall>& call) {
  return (call && call->number == SYS_io_uring_enter) ||
         is_io_uring_worker(static_cast<pid_t>(request.header.pid));
}

// False if the WRITE `request` is known to have an offset, or to be the first one of its call.
bool may_continue_append(const Request& request, const std::optional<BlockedSystemCall>& call,
                         const LockHistory& history) {
  const auto input = request.get_argument<fuse_write_in>();
  if (is_single_buffer_call(call, input.size) ||
      !history.may_continue_append(input.offset, input.size, count_buffers(call))) {
    return false;
  }
  if ((input.flags & O_APPEND) != 0 || request.overrides_append_mode) {
    return true;
  }
  if (call && call->number == SYS_pwritev2) {
    return (call->arguments[5] & RWF_APPEND) != 0;
  }
  // A resent WRITE has not been compared with the cached size.
  return (request.is_resent() || request.may_append()) &&
         (!call || call->number == SYS_io_submit || is_ring_request(request, call));
}

}  // namespace

std::optional<FailedAppends::Writer> FailedAppends::decode_writer(const Request& request) {
  const auto make_writer = [&](uint64_t file_handle, uint64_t lock_owner) {
    return Writer{request.header.nodeid, decode_file_handle(file_handle).serial_number,
                  request.header.pid, lock_owner};
  };
  if (request.header.opcode == FUSE_WRITE && !request.is_write_back()) {
    const auto input = request.get_argument<fuse_write_in>();
    return make_writer(input.fh, input.lock_owner);
  }
  if (request.header.opcode == FUSE_FLUSH) {
    const auto input = request.get_argument<fuse_flush_in>();
    return make_writer(input.fh, input.lock_owner);
  }
  if (request.header.opcode == FUSE_FSYNC) {
    return make_writer(request.get_argument<fuse_fsync_in>().fh, 0);
  }
  return std::nullopt;
}

bool FailedAppends::take_error(const Request& request) {
  // A resent request can be the one whose failure the crashed daemon has recorded.
  const std::optional<Writer> caller =
      writers_.empty() || request.is_resent() ? std::nullopt : decode_writer(request);
  if (caller && request.header.opcode == FUSE_WRITE) {
    for (const uint32_t thread_id : {caller->thread_id, 0U}) {
      const Writer writer{caller->inode, caller->handle_number, thread_id, caller->lock_owner};
      if (writers_.erase(writer) > 0) {
        table_.get_record().erase_entry(EntryKind::kFailedAppend, writer.inode,
                                        writer.get_entry_key());
        return true;
      }
    }
  }
  return caller && std::ranges::any_of(writers_, [&](const Writer& writer) {
           return writer.inode == caller->inode && writer.handle_number == caller->handle_number &&
                  (writer.lock_owner == caller->lock_owner || request.header.opcode == FUSE_FSYNC);
         });
}

void FailedAppends::record_io_error(const Request& request) {
  std::optional<Writer> caller = decode_writer(request);
  if (!caller || request.header.opcode != FUSE_WRITE) {
    return;
  }
  const std::optional<BlockedSystemCall> call = try_read_blocked_system_call(request.header.pid);
  if (may_continue_append(request, call, size_updater_.get_lock_history(caller->inode))) {
    if (is_ring_request(request, call)) {
      caller->thread_id = 0;  // Any thread can run the next submission.
    }
    writers_.insert(*caller);
    publish_writer(*caller);
  }
}

void FailedAppends::record_release(KernelInodeId inode, uint64_t file_handle) {
  const uint32_t number = decode_file_handle(file_handle).serial_number;
  const auto end = writers_.lower_bound({inode, number + 1});
  for (auto writer = writers_.lower_bound({inode, number}); writer != end;
       writer = writers_.erase(writer)) {
    table_.get_record().erase_entry(EntryKind::kFailedAppend, inode, writer->get_entry_key());
  }
}

void FailedAppends::save_state(StateWriter& writer) const {
  if (!writers_.empty()) {
    writer.write_section(kSection, [&] { writer.write(writers_); });
  }
}

void FailedAppends::restore_state(StateReader& reader) {
  reader.read_section(kSection, [&] { reader.read_into(writers_); });
}

void FailedAppends::publish_writer(const Writer& writer) {
  table_.get_record().set_entry(EntryKind::kFailedAppend, writer.inode, writer.get_entry_key(),
                                writer.lock_owner);
}

void FailedAppends::publish_state() {
  for (const Writer& writer : writers_) {
    publish_writer(writer);
  }
}

void FailedAppends::recover_state() {
  for (const RecordedEntry& entry : table_.get_record().list_entries(EntryKind::kFailedAppend)) {
    writers_.insert({entry.inode, static_cast<uint32_t>(entry.key >> 32U),
                     static_cast<uint32_t>(entry.key), entry.value});
  }
}

}  // namespace rollfs
