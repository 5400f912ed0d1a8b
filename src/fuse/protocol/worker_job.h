// The jobs of the MountWorker, and their results.
#pragma once

#include <vector>

#include "fs/permissions.h"
#include "fuse/protocol/node_id.h"

namespace rollfs {

// Each kind has threads of its own, so a job never queues behind one of another kind.
enum class WorkerJobKind : uint8_t {
  // statx(AT_STATX_DONT_SYNC). Sends no request while another job has the inode open.
  kReadCachedAttributes,
  // statx(AT_STATX_FORCE_SYNC), then the above. If it lowers the size, it waits for the page READs
  // beyond the new one.
  kRefreshAttributes,
  // utimensat(), whose SETATTR changes nothing, and whose reply the kernel never discards. Waits
  // for the kernel's lock on the inode, and holds it until the reply is stored.
  kForceAttributes,
  // The same, with a reply that may be withheld.
  kHoldInodeLock,
  // A refresh and a forced change for PermissionSynchronizer.
  kFetchPermissions,
  kForcePermissions,
  // The same, but answered from the message of another node.
  kFetchPushedPermissions,
  kForcePushedPermissions,
  // open_by_handle_at(). The handle of a removed directory is stale unless it has a dentry.
  kOpenHandle,
  // These look up one name in the directory. If the table has the `entry_inode` under it, the first
  // finds that, and the second gets ENOENT. Any other LOOKUP gets EINTR, which changes no dentry.
  kRevalidateName,
  kDropName,
  // The lookup of an unused name, which shows that no rename holds the `entry_inode` there.
  kProbeDirectoryLock,
  // Looks up the path of a renamed directory, which moves its dentry. The inode is its new parent.
  kMoveDirectory,
  // Splices cached pages into a pipe, through a descriptor that stays open until kCloseFile. Needs
  // CAP_SYS_ADMIN, without which that would make umount(2) fail.
  kSplicePages,
  kSelectDirtyPages,  // Uses the same descriptor.
  kCloseFile,
  // sync_file_range(), which writes the dirty pages in large requests and keeps them cached.
  // Fails with ECANCELED, and writes none, if they take less than `min_dirty_size` bytes.
  kWriteBackPages,
  // Wakes the waiters of each futex that lacks its expected value. Causes page READs.
  kWakeFutexes,
};

struct WorkerJobKey {
  WorkerJobKind kind{};
  KernelInodeId inode = 0;
  KernelInodeId entry_inode = 0;

  auto operator<=>(const WorkerJobKey&) const = default;
};

// What statx() has returned to the worker.
struct KernelAttributes {
  Permissions permissions;
  uint32_t link_count = 0;
  uint64_t size = 0;

  bool operator==(const KernelAttributes&) const = default;
};

struct WorkerResult {
  // The errno of the failed system call. ESTALE if the worker cannot open the inode.
  int32_t error_code = 0;
  // Those of the reply to a fetch or a refresh, which the kernel may have discarded.
  KernelAttributes fetched;
  // Those that the kernel had stored at the end of the job.
  KernelAttributes cached;
  std::vector<uint64_t> dirty_offsets;
};

}  // namespace rollfs
