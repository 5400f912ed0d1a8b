// Establishes the owner against which the kernel checks a caller whose capabilities are unknown.
#pragma once

#include "fuse/names/inode_table.h"
#include "fuse/protocol/request.h"
#include "fuse/worker/attribute_refetch.h"
#include "runtime/worker_threads.h"

namespace rollfs {

// OwnerChecker refuses such a caller with ESTALE if the kernel may have used a former owner. The
// kernel repeats a call with a path, but not one with a descriptor, so an open prepares for those.
class OwnershipVerifier {
 public:
  OwnershipVerifier(EventLoop& loop, WorkerThreads& workers, InodeTable& table, dev_t device_number)
      : loop_(loop), workers_(workers), table_(table), device_number_(device_number) {}

  // Precedes the execution of `request`, whose reply can replace an owner that the kernel has from
  // a previous daemon. Never fails.
  Task<Result<>> prepare_request(const Request& request);
  // True if verify_ownership() must precede `reply`.
  [[nodiscard]] bool needs_verification(const Request& request, const Result<Reply>& reply) const;
  // Returns true if `request` must be executed again.
  Task<bool> verify_ownership(const Request& request);

 private:
  // True if this daemon has neither sent nor read the owner that the kernel has.
  [[nodiscard]] bool is_inherited(KernelInodeId inode) const;
  Task<Result<>> read_inherited_ownership(KernelInodeId inode, std::string path);

  EventLoop& loop_;
  WorkerThreads& workers_;
  InodeTable& table_;
  dev_t device_number_;
};

}  // namespace rollfs
