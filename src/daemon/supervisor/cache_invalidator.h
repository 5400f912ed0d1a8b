// Drops the kernel's caches of a mount without the help of its daemon.
#pragma once

#include <future>

#include "fuse/state/shared_state.h"
#include "runtime/thread_launcher.h"

namespace rollfs {

// An invalidation blocks at a page whose READ or write-back the daemon has not answered, and that
// page is unknown. So each invalidation has a thread, and a range that blocks is invalidated again
// in parts, down to single pages.
class CacheInvalidator {
 public:
  CacheInvalidator(FuseChannel channel, const InodeBitmap& inodes_with_pages)
      : channel_(channel), inodes_with_pages_(inodes_with_pages) {}

  // Without the attributes of a directory, the kernel uses no name in it either.
  void invalidate_attributes();
  void invalidate_pages();
  // Returns false if an invalidation is still running after `timeout`.
  bool wait_until_idle(Duration timeout);

 private:
  struct PageInvalidation {
    KernelInodeId inode = 0;
    FileRange range;
    std::shared_future<void> completion;
  };

  std::shared_future<void> start_thread(std::function<void()> function);
  PageInvalidation start_page_invalidation(KernelInodeId inode, FileRange range);
  void split_blocked_ranges(std::vector<PageInvalidation> invalidations);

  ThreadLauncher launcher_;
  FuseChannel channel_;
  const InodeBitmap& inodes_with_pages_;
  std::vector<std::shared_future<void>> completions_;  // May include finished threads.
};

}  // namespace rollfs
