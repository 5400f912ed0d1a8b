// Reaches the page cache of a file through a descriptor of the MountWorker.
#pragma once

#include <map>

#include "fuse/data/page_references.h"
#include "fuse/state/mount_worker.h"

namespace rollfs {

// A write-back waits for the open, and a flush and other nodes wait for that. So its requests are
// answered at once, without a lock or the lease, and the rest of the session never counts the
// descriptor. It needs CAP_SYS_ADMIN.
class PageSplicer {
 public:
  PageSplicer(EventLoop& loop, MountWorker& worker) : loop_(loop), worker_(worker) {}

  // Returns a pipe with the pages of `ranges`, which are under write-back and fit into it. Fails
  // with ETIMEDOUT while the worker is slow. Only one call may run at a time.
  Task<Result<PagePipe>> splice_pages(KernelInodeId inode, std::vector<FileRange> ranges);
  // Returns those of `offsets` at which the page cache has a dirty page.
  Task<std::vector<uint64_t>> select_dirty_pages(KernelInodeId inode,
                                                 std::vector<uint64_t> offsets);
  void close_file(KernelInodeId inode);
  Task<> close_all_files();
  // True until the session has read the RELEASE of each descriptor.
  [[nodiscard]] bool has_descriptors() const { return worker_.has_open_files(); }

 private:
  Task<> close_after_job(KernelInodeId inode, std::shared_ptr<WorkerJob> job);

  EventLoop& loop_;
  MountWorker& worker_;
  std::map<KernelInodeId, std::shared_ptr<WorkerJob>> last_jobs_;  // Of the files to be closed.
  std::shared_ptr<WorkerJob> last_splice_;
  TaskScope closes_{loop_};
};

}  // namespace rollfs
