// Waits for the write-backs that an invalidation did not wait for.
#pragma once

#include "fuse/state/request_queue.h"
#include "runtime/worker_threads.h"

namespace rollfs {

// True if the sender of `request` is known to hold the kernel's lock on `inode`.
bool holds_inode_lock(const Request& request, KernelInodeId inode);

// True before Linux 6.16. Such a kernel copies a page when it queues the write-back, and the page
// is clean from then on, so an invalidation can end before that WRITE has arrived.
bool has_copied_write_backs();

// The kernel withholds queued write-backs only while a thread holds the lock of the inode
// (fuse_set_nowrite). So the barrier passes through that lock, and then sends a marker through the
// queue of requests.
class WriteBackBarrier {
 public:
  WriteBackBarrier(EventLoop& loop, FuseChannel channel, WorkerThreads& workers,
                   RequestQueue& requests)
      : loop_(loop), channel_(channel), workers_(workers), requests_(requests) {}

  // Returns when the session has read the write-backs that the kernel has queued for `inode`.
  Task<> wait_for_write_backs(KernelInodeId inode);
  // Returns when the session has read the requests that are in the kernel's queue now. Returns at
  // once if the kernel does not have the regular file `inode`.
  Task<> wait_for_queued_requests(KernelInodeId inode);
  // Call it for each FUSE_NOTIFY_REPLY.
  void receive_marker(const Request& request);

 private:
  // What the unanswered requests show about the holder of the kernel's lock on an inode.
  enum class LockHolder : uint8_t {
    kIndependent,  // It needs no reply that could wait for the barrier.
    kUnknown,
    kWaiting,  // It waits for a reply, and withholds no write-back.
  };

  [[nodiscard]] LockHolder classify_lock_holder(KernelInodeId inode) const;
  Task<> wait_for_inode_lock(KernelInodeId inode);

  EventLoop& loop_;
  FuseChannel channel_;
  WorkerThreads& workers_;
  RequestQueue& requests_;
  // Starts above the markers that a previous daemon can have left in the queue.
  uint64_t sent_marker_ = loop_.get_time().time_since_epoch().count();
  uint64_t received_marker_ = 0;
  WaitQueue marker_received_;
};

}  // namespace rollfs
