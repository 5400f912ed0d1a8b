// Raises the size that the kernel has cached for a file, before a GETATTR reply needs it.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "fuse/cache/page_invalidator.h"
#include "fuse/protocol/request.h"
#include "fuse/worker_threads.h"

namespace rollfs {

// The kernel discards a GETATTR reply that an invalidation has overtaken, and lseek(SEEK_END) then
// uses the cached size. During a truncate or fallocate it also limits the size that stat() returns
// to the cached one. Either can begin after the reply was sent, so the cached size must be right
// before. See journal/kernel-attributes.md.
class SizeUpdater {
 public:
  SizeUpdater(EventLoop& loop, FuseChannel channel, WorkerThreads& workers, PageInvalidator& pages)
      : loop_(loop), channel_(channel), workers_(workers), pages_(pages) {}

  // Call for the reply from which the kernel creates `inode`.
  void add_inode(KernelInodeId inode, uint64_t size) {
    inodes_[inode] = {.min_size = size, .last_size = size};
  }
  // Call for each later successful reply about `inode`.
  void record_reply(const Request& request, const Reply& reply, KernelInodeId inode);
  void erase_inode(KernelInodeId inode) { inodes_.erase(inode); }

  [[nodiscard]] bool has_shrunk(KernelInodeId inode, uint64_t size) {
    return size < inodes_[inode].last_size;
  }
  // True if the cached size of the regular file `inode` may be below `size`.
  [[nodiscard]] bool needs_update(KernelInodeId inode, uint64_t size);
  // Raises the cached size of the file of the GETATTR `request` to `size`. If that changes it, the
  // kernel returns the reply to a stat(), but does not store it. Returns false if it had to wait
  // for the kernel instead, so that `size` may be outdated. No update of the file may be running.
  Task<bool> try_raise_size(const Request& request, uint64_t size);

  // A running update would undo a reply with a smaller size.
  [[nodiscard]] bool is_updating(KernelInodeId inode) {
    return inodes_[inode].updating_request_id != 0;
  }
  Task<> wait_for_update(KernelInodeId inode);

 private:
  struct InodeState {
    uint64_t min_size = 0;   // A lower bound of the cached size, once all replies are processed.
    uint64_t last_size = 0;  // The cached size if the kernel has discarded no reply.
    // The size in the last SETATTR reply. The kernel stores it even after an invalidation, at the
    // latest by `setattr_deadline`.
    uint64_t setattr_size = 0;
    TimePoint setattr_deadline;
    uint64_t updating_request_id = 0;  // Of the running update, which `min_size` includes, or 0.
  };

  // For a request that holds the lock of `inode`, and can extend the cached size to `end`.
  void record_extension(KernelInodeId inode, uint64_t end);
  Task<> wait_for_setattr(KernelInodeId inode, TimePoint deadline);
  Task<> run_update(KernelInodeId inode, uint64_t request_id, uint64_t size);

  EventLoop& loop_;
  FuseChannel channel_;
  WorkerThreads& workers_;
  PageInvalidator& pages_;
  boost::unordered_flat_map<KernelInodeId, InodeState> inodes_;
  WaitQueue update_finished_;
};

}  // namespace rollfs
