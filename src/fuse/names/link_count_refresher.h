// Keeps the kernel's cached link count above 0 while the file has a link.
#pragma once

#include "fuse/names/permission_synchronizer.h"

namespace rollfs {

// link() checks that count, which the kernel decrements after an UNLINK. So a reply with the new
// count waits until it has, and the next LOOKUP waits until the worker has stored the count.
class LinkCountRefresher {
 public:
  LinkCountRefresher(EventLoop& loop, WorkerThreads& workers, InodeTable& table,
                     RequestQueue& requests, PermissionSynchronizer& permissions)
      : loop_(loop),
        workers_(workers),
        table_(table),
        requests_(requests),
        permissions_(permissions) {}

  // Returns the inode of `reply` if refresh_link_count() must precede that, else 0.
  [[nodiscard]] KernelInodeId find_link_removal(const PendingRequest& request,
                                                const Reply& reply) const;
  // The lock of the inode can be revoked meanwhile, so `request` must then be executed again.
  Task<> refresh_link_count(PendingRequest& request, KernelInodeId inode);

 private:
  Task<> wait_until_processed(LinkRemoval removal);

  EventLoop& loop_;
  WorkerThreads& workers_;
  InodeTable& table_;
  RequestQueue& requests_;
  PermissionSynchronizer& permissions_;
};

}  // namespace rollfs
