#include "fuse/mapping/mapped_read_writer.h"

#include "base/probe.h"
#include "base/scope_exit.h"
#include "runtime/worker_call.h"

namespace rollfs {
namespace {

constexpr size_t kMaxSafeThreadCount = 65536;

}  // namespace

void MappedReadWriter::record_write_back(KernelInodeId inode) {
  if (const KernelInode& state = table_.get_inode(inode); state.read_write_count > 0) {
    mapped_files_[state.id.number] = inode;
    safe_threads_.clear();
  }
}

void MappedReadWriter::record_release(KernelInodeId inode) {
  if (const KernelInode& state = table_.get_inode(inode); state.read_write_count == 0) {
    mapped_files_.erase(state.id.number);
  }
}

void MappedReadWriter::record_reply(const Request& request) {
  if (may_lose_data(request)) {
    if (safe_threads_.size() == kMaxSafeThreadCount) {
      safe_threads_.clear();
    }
    safe_threads_.insert(request.header.pid);
  }
}

void MappedReadWriter::export_files(InodeBitmap& inodes_with_pages) const {
  for (const auto& [number, inode] : mapped_files_) {
    inodes_with_pages.insert(inode);
  }
}

void MappedReadWriter::import_files(const InodeBitmap& inodes_with_pages) {
  for (const KernelInodeId inode : inodes_with_pages.list_inodes()) {
    if (inode < table_.get_id_limit()) {
      record_write_back(inode);
    }
  }
}

bool MappedReadWriter::may_lose_data(const Request& request) const {
  return request.header.opcode == FUSE_READ && !request.is_page_read() &&
         (follows_write_back(request) || writable_pages_.may_have_unread_write_backs());
}

bool MappedReadWriter::follows_write_back(const Request& request) const {
  return !mapped_files_.empty() && !safe_threads_.contains(request.header.pid);
}

// Returns 0 if no pinned page of the file can have been dropped.
KernelInodeId MappedReadWriter::find_affected_file(RecordNumber number) const {
  if (const auto found = mapped_files_.find(number); found != mapped_files_.end()) {
    return found->second;
  }
  return writable_pages_.may_have_unread_write_backs() ? writable_pages_.find_inode(number) : 0;
}

Task<Result<>> MappedReadWriter::write_data(Filesystem& filesystem, const PendingRequest& request,
                                            const BufferList& data) {
  std::vector<ReadDestination> destinations =
      co_await find_destinations(request, get_total_size(data));
  // The thread of an abandoned request has left its read().
  while (request.state == RequestState::kRunning) {
    const auto destination = std::ranges::find_if(destinations, [&](const ReadDestination& part) {
      return find_affected_file(part.inode_number) != 0;
    });
    if (destination == destinations.end()) {
      break;
    }
    if (!destination->is_certain) {
      if (!follows_write_back(request)) {
        break;
      }
      count_probe("fuse.mapped_read_refused");
      record_reply(request);
      co_return make_error(EAGAIN);
    }
    count_probe("fuse.mapped_read_written");
    const Buffer part =
        concatenate_buffers(data).slice(destination->data_offset, destination->size);
    CO_TRY(co_await write_to_file(filesystem, find_affected_file(destination->inode_number),
                                  destination->file_offset, part.get_span()));
    destinations.erase(destination);
  }
  co_return {};
}

Task<std::vector<ReadDestination>> MappedReadWriter::find_destinations(const Request& request,
                                                                       size_t size) {
  const BlockedTransfer read{.thread_id = static_cast<pid_t>(request.header.pid),
                             .device_number = device_number_,
                             .inode_number = table_.get_inode(request.header.nodeid).id.number,
                             .offset = request.get_argument<fuse_read_in>().offset,
                             .size = request.get_argument<fuse_read_in>().size};
  return call_on_worker(workers_, [read, size] { return find_read_destinations(read, size); });
}

Task<Result<>> MappedReadWriter::write_to_file(Filesystem& filesystem, KernelInodeId inode,
                                               uint64_t offset, ByteSpan data) {
  KernelInode& state = table_.get_inode(inode);
  if (!state.has_reference) {
    co_return make_error(EFAULT);  // The mapped file did not survive a rejoin.
  }
  const InodeId id = state.id;
  ++state.lookup_count;
  const ScopeExit release_inode([&] { forget_inode_(inode); });
  std::optional<WritablePages::ChangeGuard> guard;
  co_await writable_pages_.begin_change(inode, guard);
  CO_TRY(co_await filesystem.write(id, offset, data, {.is_store = true}));
  co_await pages_.invalidate_pages(inode);
  co_return {};
}

}  // namespace rollfs
