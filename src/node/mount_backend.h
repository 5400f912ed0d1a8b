// The contract between a node and the mount that it serves.
#pragma once

#include <vector>

#include "file_locks/file_lock_manager.h"
#include "fs/filesystem.h"

namespace rollfs {

// The mount, as the node sees it. It outlives the incarnations of the node.
class MountFrontend : public KernelCache {
 public:
  // A new incarnation is ready. Takes a reference to each inode that the kernel still knows, then
  // serves from `filesystem`. Cancelled if the incarnation ends first.
  virtual Task<> attach_filesystem(Filesystem& filesystem) = 0;
  // Replaces attach_filesystem() after Node::restore_state(). `filesystem` already has the
  // references of the predecessor, and the kernel caches are still valid.
  virtual void resume_filesystem(Filesystem& filesystem) = 0;
  // Follows either of the two. `file_locks` may be used until detach_filesystem().
  virtual void attach_file_locks(FileLockManager& file_locks) = 0;
  // The incarnation ends. Cancels every call into its filesystem before returning, and starts to
  // invalidate the kernel caches. The descriptors of `lost_files` fail from now on.
  virtual void detach_filesystem(const std::vector<InodeId>& lost_files) = 0;
  // False if it was mounted before the volume had ACLs. The kernel cannot start to check them.
  [[nodiscard]] virtual bool can_enforce_acls() const { return true; }
};

// The node, as the mount sees it.
class MountBackend {
 public:
  virtual ~MountBackend() = default;

  // A result of the filesystem may be returned only if the clock, read after the result was
  // computed, is before this time. In the past while the node is not a member.
  [[nodiscard]] virtual TimePoint get_lease_expiry() const = 0;
  // Returns when the lease is next extended.
  virtual Task<> wait_for_lease_renewal() = 0;
  // True if the lease has expired although the other members have not evicted this node. If that
  // lasts, none of them can use the disk either.
  [[nodiscard]] virtual bool is_waiting_for_disk() = 0;
  // True if a member is a suspect or awaits its recovery.
  [[nodiscard]] virtual bool has_unreachable_node() { return false; }
  // True if a log is too damaged to be replayed, so that its locks are never released. Call it
  // periodically while a request is overdue; the first calls only start the check.
  [[nodiscard]] virtual bool has_damaged_log() { return false; }
};

}  // namespace rollfs
