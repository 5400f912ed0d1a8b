#include "fuse/cache/size_updater.h"

#include "base/probe.h"
#include "base/scope_exit.h"
#include "fuse/protocol/reply_body.h"

namespace rollfs {

void SizeUpdater::record_reply(const Request& request, const Reply& reply, KernelInodeId inode) {
  const uint32_t opcode = request.header.opcode;
  if (const fuse_attr* attributes = find_attributes(reply)) {
    InodeState& state = inodes_[inode];
    state.min_size = std::min(state.min_size, attributes->size);
    state.last_size = attributes->size;
    if (opcode == FUSE_SETATTR) {
      state.setattr_size = attributes->size;
      state.setattr_deadline = loop_.get_time() + kMaxCallerDelay;
    }
  } else if (request.is_page_read()) {
    const auto read = request.get_argument<fuse_read_in>();
    if (const size_t size = get_total_size(reply.data); size < read.size) {
      InodeState& state = inodes_[inode];
      state.min_size = std::min(state.min_size, read.offset + size);
    }
  } else if (opcode == FUSE_WRITE) {
    const auto write = request.get_argument<fuse_write_in>();
    record_extension(inode, write.offset + write.size);
    InodeState& state = inodes_[inode];
    state.min_size = std::max(state.min_size, write.offset + write.size);
  } else if (opcode == FUSE_FALLOCATE) {
    const auto range = request.get_argument<fuse_fallocate_in>();
    record_extension(inode, range.offset + range.length);
  } else if (opcode == FUSE_COPY_FILE_RANGE) {
    const auto copy = request.get_argument<fuse_copy_file_range_in>();
    record_extension(copy.nodeid_out, copy.off_out + std::get<fuse_write_out>(reply.body).size);
  }
}

void SizeUpdater::record_extension(KernelInodeId inode, uint64_t end) {
  InodeState& state = inodes_[inode];
  state.last_size = std::max(state.last_size, end);
  state.setattr_deadline = {};
}

bool SizeUpdater::needs_update(KernelInodeId inode, uint64_t size) {
  return size > inodes_[inode].min_size;
}

Task<> SizeUpdater::wait_for_update(KernelInodeId inode) {
  const uint64_t request_id = inodes_[inode].updating_request_id;
  while (request_id != 0 && inodes_[inode].updating_request_id == request_id) {
    co_await update_finished_.wait();
  }
}

Task<bool> SizeUpdater::try_raise_size(const Request& request, uint64_t size) {
  const KernelInodeId inode = request.header.nodeid;
  // An lseek() holds the lock of the inode, so an earlier SETATTR has finished.
  if (const InodeState state = inodes_[inode]; size > state.setattr_size &&
                                               loop_.get_time() < state.setattr_deadline &&
                                               !request.is_size_query()) {
    count_probe("fuse.size_update_waited_for_setattr");
    co_await wait_for_setattr(inode, state.setattr_deadline);
    co_return false;
  }
  count_probe("fuse.size_raised");
  co_await run_update(inode, request.header.unique, size);
  co_return true;
}

Task<> SizeUpdater::wait_for_setattr(KernelInodeId inode, TimePoint deadline) {
  const std::shared_ptr<WorkerThreads::Job> job =
      workers_.start_job([channel = channel_, inode] { channel.wait_for_inode_lock(inode); });
  co_await job->wait_until(deadline);
  if (InodeState& state = inodes_[inode]; state.setattr_deadline == deadline) {
    state.setattr_deadline = {};
  }
}

Task<> SizeUpdater::run_update(KernelInodeId inode, uint64_t request_id, uint64_t size) {
  CHECK(std::exchange(inodes_[inode].updating_request_id, request_id) == 0);
  const ScopeExit finish_update([&] {
    inodes_[inode].updating_request_id = 0;
    update_finished_.notify_all();
  });
  inodes_[inode].min_size = size;
  const std::shared_ptr<WorkerThreads::Job> job =
      workers_.start_job([channel = channel_, inode, size] { channel.raise_size(inode, size); });
  // A job that is still running at the deadline has raised the size, and waits for a page.
  co_await job->wait_until(loop_.get_time() + kMaxCallerDelay);
  // The kernel may have zeroed the last page beyond the old size. No reply may report the new size
  // while that page is cached, so this is part of the update.
  co_await pages_.invalidate_pages(inode);
}

}  // namespace rollfs
