// Makes the kernel store the new permissions of an inode before it checks an access against them.
#pragma once

#include <atomic>
#include <boost/unordered/unordered_flat_map.hpp>

#include "fuse/cache/inode_table.h"
#include "fuse/protocol/request_queue.h"
#include "runtime/worker_threads.h"

namespace rollfs {

// A permission check sends one GETATTR, and uses the stored mode if an invalidation, a size update
// or a write makes the kernel discard the reply. The daemon cannot tell whether that has happened.
// So a GETATTR with new permissions waits while a worker repeats stat() through the mount until
// the kernel has them. See journal/permission-checks.md.
class PermissionRefresher {
 public:
  struct Dependencies {
    EventLoop& loop;
    WorkerThreads& workers;
    InodeTable& table;
    RequestQueue& requests;
    dev_t device_number = 0;
    std::function<bool()> is_draining;  // True while new requests are not executed.
  };

  explicit PermissionRefresher(Dependencies dependencies)
      : dependencies_(std::move(dependencies)), tasks_(dependencies_.loop) {}

  // True if refresh_permissions() must precede `reply`.
  [[nodiscard]] bool needs_refresh(const PendingRequest& request, const Reply& reply) const;
  // The lock of the inode can be revoked meanwhile, so `request` must then be executed again.
  Task<> refresh_permissions(PendingRequest& request, const Reply& reply);

  // True if wait_for_refresh() must precede the reply to `request`. A stream of writes would make
  // the kernel discard each reply to the worker.
  [[nodiscard]] bool may_hide_permissions(const Request& request) const {
    return request.header.opcode == FUSE_WRITE && refreshes_.contains(request.header.nodeid);
  }
  Task<> wait_for_refresh(KernelInodeId inode);

 private:
  struct Refresh {
    std::atomic<uint32_t> thread_id = 0;  // Of the worker, while it runs the job.
    std::atomic<bool> is_finished = false;
    WaitQueue finished;
  };

  Task<> run_refresh(KernelInodeId inode, std::shared_ptr<Refresh> refresh);
  [[nodiscard]] bool has_running_request(const Refresh& refresh) const;

  Dependencies dependencies_;
  boost::unordered_flat_map<KernelInodeId, std::shared_ptr<Refresh>> refreshes_;
  TaskScope tasks_;
};

}  // namespace rollfs
