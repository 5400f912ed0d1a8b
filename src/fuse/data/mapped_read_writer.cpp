#include "fuse/data/mapped_read_writer.h"

#include "base/probe.h"
#include "base/scope_exit.h"
#include "runtime/worker_call.h"

namespace rollfs {
namespace {

constexpr StateSection kWatchedPageSection{"fuse.watched_pages"};
constexpr size_t kMaxSafeThreadCount = 65536;

bool is_direct_read(const Request& request) {
  return request.header.opcode == FUSE_READ && !request.is_page_read();
}

}  // namespace

void MappedReadWriter::record_write_back(const Request& request) {
  const auto write = request.get_argument<fuse_write_in>();
  record_written_range(request.header.nodeid, {write.offset, write.offset + write.size});
}

void MappedReadWriter::record_written_range(KernelInodeId inode, FileRange range) {
  if (const KernelInode& state = table_.get_inode(inode); state.read_write_count > 0) {
    mapped_files_[state.id.number] = inode;
    dropped_pages_.record_write_back(inode, range);
    safe_threads_.clear();
  }
}

void MappedReadWriter::record_release(KernelInodeId inode) {
  if (const KernelInode& state = table_.get_inode(inode); state.read_write_count == 0) {
    mapped_files_.erase(state.id.number);
    dropped_pages_.erase_file(inode);
    watcher_.release_file(inode);
  }
}

void MappedReadWriter::record_reply(const Request& request) {
  const KernelInodeId inode = request.header.nodeid;
  const uint32_t thread_id = request.header.pid;
  if (request.is_page_read()) {
    dropped_pages_.record_page_read(inode, thread_id);
    watcher_.record_page_read(request);
  } else if (request.header.opcode == FUSE_FSYNC && !mapped_files_.empty()) {
    dropped_pages_.record_synchronization(inode, std::ranges::any_of(requests_, is_direct_read));
  }
  // All threads outside the PID namespace of the daemon have the identifier 0.
  if (!is_direct_read(request) || thread_id == 0) {
    return;
  }
  if (read_ends_.size() == kMaxSafeThreadCount) {
    read_ends_.clear();
    safe_threads_.clear();
  }
  const auto read = request.get_argument<fuse_read_in>();
  read_ends_[thread_id] = {inode, read.offset + read.size};
  if (may_lose_data(request)) {
    safe_threads_.insert(thread_id);
  }
}

bool MappedReadWriter::may_be_continuation(const Request& request) const {
  const auto end = read_ends_.find(request.header.pid);
  return end != read_ends_.end() &&
         end->second ==
             std::pair(request.header.nodeid, request.get_argument<fuse_read_in>().offset);
}

void MappedReadWriter::record_uninspectable_read() {
  for (const auto& [number, inode] : mapped_files_) {
    dropped_pages_.record_unlocated_read(inode);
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
      record_written_range(inode, FileRange());
      dropped_pages_.record_unwatched_page(inode);
    }
  }
}

void MappedReadWriter::save_state(StateWriter& writer) const {
  if (!mapped_files_.empty() || watcher_.has_pages()) {
    writer.write_section(kWatchedPageSection, [&] {
      writer.write(mapped_files_);
      dropped_pages_.save_state(writer);
      watcher_.save_state(writer);
    });
  }
}

void MappedReadWriter::restore_state(StateReader& reader, const InodeBitmap& inodes_with_pages) {
  if (!reader.has_section(kWatchedPageSection)) {
    import_files(inodes_with_pages);
  }
  reader.read_section(kWatchedPageSection, [&] {
    reader.read_into(mapped_files_);
    for (const auto& [number, inode] : mapped_files_) {
      reader.require(inode < table_.get_id_limit(), "a mapped inode is unknown");
    }
    dropped_pages_.restore_state(reader);
    watcher_.restore_state(reader);
  });
}

bool MappedReadWriter::may_lose_data(const Request& request) const {
  if (request.header.opcode == FUSE_FSYNC) {
    return dropped_pages_.is_scanning(request.header.nodeid);
  }
  return is_direct_read(request) &&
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
  if (request.header.opcode == FUSE_FSYNC) {
    co_await dropped_pages_.wait_for_scans(request.header.nodeid);
    co_return {};
  }
  std::optional<std::vector<ReadDestination>> found =
      co_await find_destinations(request, get_total_size(data));
  if (!found) {
    record_uninspectable_read();
    co_return {};
  }
  std::vector<ReadDestination>& destinations = *found;
  // The thread of an abandoned request has left its read().
  while (request.state == RequestState::kRunning) {
    const auto destination = std::ranges::find_if(destinations, [&](const ReadDestination& part) {
      return find_affected_file(part.inode_number) != 0;
    });
    if (destination == destinations.end()) {
      break;
    }
    if (destination->certainty != Certainty::kCertain) {
      if (!follows_write_back(request)) {
        break;
      }
      const KernelInodeId inode = find_affected_file(destination->inode_number);
      // After a failed continuation, io_uring would fill the rest of the buffer with wrong data.
      if (destination->certainty == Certainty::kUnknownCall ||
          (destination->certainty == Certainty::kUnknownSubmission &&
           (!dropped_pages_.has_unwatched_page(inode) || may_be_continuation(request)))) {
        dropped_pages_.record_unlocated_read(inode);
        destinations.erase(destination);
        continue;
      }
      count_probe("fuse.mapped_read_refused");
      safe_threads_.insert(request.header.pid);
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

Task<std::optional<std::vector<ReadDestination>>> MappedReadWriter::find_destinations(
    const Request& request, size_t size) {
  if (request.header.pid == 0) {
    return std::optional<std::vector<ReadDestination>>();
  }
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
  watcher_.ignore_range(inode, {offset, offset + data.size()});
  CO_TRY(co_await filesystem.write(id, offset, data, {.is_store = true}));
  co_await page_invalidator_.invalidate_pages(inode);
  co_return {};
}

}  // namespace rollfs
