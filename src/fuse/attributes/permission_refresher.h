// Makes the kernel store the new permissions of an inode before it checks an access against them.
#pragma once

#include <atomic>
#include <boost/unordered/unordered_flat_map.hpp>

#include "fuse/names/inode_table.h"
#include "fuse/protocol/request_queue.h"
#include "fuse/worker/attribute_refetch.h"
#include "runtime/worker_threads.h"

namespace rollfs {

// A permission check sends one GETATTR, and uses the stored mode if an invalidation, a size update
// or a write makes the kernel discard the reply. The daemon cannot tell whether that has happened.
// So a GETATTR with new permissions waits while a worker repeats stat() through the mount until
// the kernel has them. If those are discarded too, a second worker queues a SETATTR, which alone
// would deadlock with a caller that holds the lock of the inode. See journal/permission-checks.md.
//
// link() also checks the cached link count, which the kernel decrements after an UNLINK. So a reply
// with the new count waits until it has, and the next LOOKUP waits for a refresh.
class PermissionRefresher {
 public:
  struct Dependencies {
    EventLoop& loop;
    WorkerThreads& workers;
    InodeTable& table;
    RequestQueue& requests;
    dev_t device_number = 0;
  };

  explicit PermissionRefresher(const Dependencies& dependencies)
      : dependencies_(dependencies), tasks_(dependencies_.loop) {}

  // True if refresh_permissions() must precede `reply`.
  [[nodiscard]] bool needs_refresh(const PendingRequest& request, const Reply& reply) const;
  // The lock of the inode can be revoked meanwhile, so `request` must then be executed again.
  Task<> refresh_permissions(PendingRequest& request, const Reply& reply);

 private:
  struct Refresh {
    std::atomic<uint32_t> thread_id = 0;  // Of the worker, while it runs the job.
    std::atomic<int> discard_count = 0;
    std::atomic<RefetchOutcome> forced_outcome = RefetchOutcome::kDiscarded;
    std::atomic<bool> is_finished = false;
    WaitQueue finished;
  };

  static RefetchOutcome repeat_refetch(const MountedFile& file, Refresh& refresh);
  [[nodiscard]] bool has_new_permissions(const PendingRequest& request, const Reply& reply) const;
  // Returns the inode of `reply` if its LinkRemoval delays that, else 0.
  [[nodiscard]] KernelInodeId find_link_removal(const PendingRequest& request,
                                                const Reply& reply) const;
  Task<> wait_until_processed(LinkRemoval removal);
  Task<> refresh_link_count(PendingRequest& request, KernelInodeId inode);
  // Without `may_use_path`, only a daemon with CAP_DAC_READ_SEARCH reaches the inode.
  void start_refresh(KernelInodeId inode, bool may_use_path);
  Task<> wait_for_refresh(KernelInodeId inode);
  Task<> run_refresh(KernelInodeId inode, bool may_use_path, std::shared_ptr<Refresh> refresh);
  [[nodiscard]] Task<bool> is_worker_blocked(const Refresh& refresh) const;
  [[nodiscard]] bool has_running_request(const Refresh& refresh) const;

  Dependencies dependencies_;
  boost::unordered_flat_map<KernelInodeId, std::shared_ptr<Refresh>> refreshes_;
  TaskScope tasks_;
};

}  // namespace rollfs
