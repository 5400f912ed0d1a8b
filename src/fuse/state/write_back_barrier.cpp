#include "fuse/state/write_back_barrier.h"

#include "base/probe.h"
#include "fuse/protocol/kernel_release.h"

namespace rollfs {
namespace {

constexpr Duration kPollInterval = 1ms;
// How long the barrier waits for a thread that may in turn be waiting for it. If the thread was
// only slow, its write-backs arrive too late and are reported as lost.
constexpr Duration kDeadlockTimeout = 250ms;

// A holder can wait for the page of a READ or for a GETATTR. The others name only a directory.
bool may_delay_lock_holder(const Request& request, KernelInodeId inode) {
  const uint32_t opcode = request.header.opcode;
  return request.header.nodeid == inode || opcode == FUSE_UNLINK || opcode == FUSE_RENAME ||
         opcode == FUSE_RENAME2 || request.is_page_read();
}

}  // namespace

bool holds_inode_lock(const Request& request, KernelInodeId inode) {
  switch (request.header.opcode) {
    case FUSE_WRITE:
    case FUSE_SETATTR:
    case FUSE_FALLOCATE:
    case FUSE_FSYNC:
    case FUSE_SETXATTR:
    case FUSE_REMOVEXATTR:
      return request.header.nodeid == inode && !request.is_write_back();
    case FUSE_COPY_FILE_RANGE:
      return request.get_argument<fuse_copy_file_range_in>().nodeid_out == inode;
    case FUSE_LINK:
      return request.get_argument<fuse_link_in>().oldnodeid == inode;
    default:
      return false;
  }
}

bool has_copied_write_backs() { return !is_kernel_at_least("6.16"); }

Task<> WriteBackBarrier::wait_for_write_backs(KernelInodeId inode) {
  count_probe("fuse.write_back_barrier");
  co_await wait_for_inode_lock(inode);
  co_await wait_for_queued_requests(inode);
}

Task<> WriteBackBarrier::wait_for_queued_requests(KernelInodeId inode) {
  const uint64_t marker = ++sent_marker_;
  if (channel_.request_marker(inode, marker)) {
    while (received_marker_ < marker && channel_.is_connected()) {
      co_await marker_received_.wait_until(loop_.get_time() + kDeadlockTimeout);
    }
  }
}

void WriteBackBarrier::receive_marker(const Request& request) {
  received_marker_ = request.header.unique;
  marker_received_.notify_all();
}

WriteBackBarrier::LockHolder WriteBackBarrier::classify_lock_holder(KernelInodeId inode) const {
  LockHolder holder = LockHolder::kIndependent;
  for (const PendingRequest& request : requests_) {
    if (request.state == RequestState::kAbandoned) {
      continue;
    }
    if (holds_inode_lock(request, inode)) {
      return request.is_truncation() ? LockHolder::kIndependent : LockHolder::kWaiting;
    }
    if (may_delay_lock_holder(request, inode)) {
      holder = LockHolder::kUnknown;
    }
  }
  return holder;
}

Task<> WriteBackBarrier::wait_for_inode_lock(KernelInodeId inode) {
  std::shared_ptr<WorkerThreads::Job> job;
  TimePoint deadline = loop_.get_time() + kDeadlockTimeout;
  for (LockHolder holder = classify_lock_holder(inode); holder != LockHolder::kWaiting;
       holder = classify_lock_holder(inode)) {
    if (holder == LockHolder::kIndependent) {
      deadline = loop_.get_time() + kDeadlockTimeout;
    } else if (loop_.get_time() >= deadline) {
      count_probe("fuse.write_back_barrier_timed_out");
      break;
    }
    if (!job) {
      job = workers_.start_job([channel = channel_, inode] { channel.wait_for_inode_lock(inode); });
    }
    if (co_await job->wait_until(loop_.get_time() + kPollInterval)) {
      break;
    }
  }
}

}  // namespace rollfs
