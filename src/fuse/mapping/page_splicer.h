// Reaches the page cache of a file through a descriptor on the daemon's own mount.
#pragma once

#include <atomic>
#include <map>

#include "fuse/mapping/page_references.h"
#include "fuse/names/inode_table.h"
#include "fuse/protocol/request.h"
#include "runtime/worker_threads.h"

namespace rollfs {

// A write-back waits for the open, and a flush and other nodes wait for that. So its requests are
// answered at once, without a lock or the lease, and the rest of the session never counts the
// descriptor. It needs CAP_SYS_ADMIN.
class PageSplicer {
 public:
  PageSplicer(EventLoop& loop, FuseChannel channel, WorkerThreads& workers, InodeTable& table,
              dev_t device_number)
      : loop_(loop),
        channel_(channel),
        workers_(workers.get_reactor()),
        table_(table),
        device_number_(device_number) {}

  // Returns a pipe with the pages of `ranges`, which are under write-back and fit into it, or
  // nothing after a failure. Only one call may run at a time.
  Task<std::optional<PagePipe>> splice_pages(KernelInodeId inode, std::vector<FileRange> ranges);
  // Returns those of `offsets` at which the page cache has a dirty page.
  Task<std::vector<uint64_t>> select_dirty_pages(KernelInodeId inode,
                                                 std::vector<uint64_t> offsets);
  void close_file(KernelInodeId inode) { sources_.erase(inode); }
  Task<> close_all_files() {
    sources_.clear();
    return workers_.join();
  }
  // True until the session has read the RELEASE of each descriptor.
  [[nodiscard]] bool has_descriptors() const { return descriptor_count_ > 0; }

  // Returns true if `request` opens or closes such a descriptor, and has been answered.
  bool try_answer_request(const Request& request);

 private:
  struct Source {
    FileDescriptor descriptor;
    std::shared_ptr<WorkerThreads::Job> job;  // The last splice. The first one sets `descriptor`.
  };

  EventLoop& loop_;
  FuseChannel channel_;
  WorkerThreads workers_;  // Unlike those of the session, they share its descriptor table.
  InodeTable& table_;
  dev_t device_number_;
  std::map<KernelInodeId, std::shared_ptr<Source>> sources_;
  std::shared_ptr<std::atomic<uint32_t>> worker_thread_id_ =
      std::make_shared<std::atomic<uint32_t>>(0);
  std::shared_ptr<WorkerThreads::Job> last_job_;
  size_t descriptor_count_ = 0;
};

}  // namespace rollfs
