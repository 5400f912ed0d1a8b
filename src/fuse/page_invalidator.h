// Removes file data from the page cache, which private mappings, exec and sendfile use.
#pragma once

#include <map>

#include "fuse/request.h"
#include "fuse/shared_state.h"
#include "fuse/worker_threads.h"

namespace rollfs {

// The kernel locks a page until its READ is answered, and an invalidation waits for that lock. The
// READ may in turn wait for the cluster lock whose release needs the invalidation. So a pass skips
// the ranges of unanswered READs, whose pages are empty, and no READ of the inode is answered until
// a pass has finished. A pass that blocks on a later READ is superseded by one that skips it too.
// That ends, because each reader blocks on its READ.
class PageInvalidator {
 public:
  PageInvalidator(EventLoop& loop, FuseChannel channel, WorkerThreads& workers,
                  InodeBitmap& inodes_with_pages)
      : loop_(loop),
        channel_(channel),
        workers_(workers),
        inodes_with_pages_(inodes_with_pages),
        background_tasks_(loop) {}

  // Call these when a page READ arrives and when it is answered.
  void begin_read(const Request& request);
  void end_read(const Request& request);

  // While this is true, the data of `inode` must not be sent in reply to a page READ.
  [[nodiscard]] bool is_invalidating(KernelInodeId inode) const {
    return invalidation_counts_.contains(inode);
  }
  Task<> wait_for_invalidation(KernelInodeId inode);

  // Returns when the kernel has no page of `inode`; without suspending if it had none.
  Task<> invalidate_pages(KernelInodeId inode);
  void start_invalidating_all();
  // Returns when the invalidations of start_invalidating_all() have finished.
  Task<> join() { return background_tasks_.join(); }

  [[nodiscard]] bool has_pages(KernelInodeId inode) const {
    return inodes_with_pages_.contains(inode);
  }

 private:
  [[nodiscard]] std::vector<FileRange> list_unlocked_ranges(KernelInodeId inode) const;
  Task<> invalidate_queued_inodes();

  EventLoop& loop_;
  FuseChannel channel_;
  WorkerThreads& workers_;
  InodeBitmap& inodes_with_pages_;
  // The page-aligned range of each unanswered page READ, by inode and request identifier.
  std::map<std::pair<KernelInodeId, uint64_t>, FileRange> pending_reads_;
  std::map<KernelInodeId, size_t> invalidation_counts_;
  WaitQueue invalidation_finished_;
  std::vector<KernelInodeId> queued_inodes_;
  TaskScope background_tasks_;
};

}  // namespace rollfs
