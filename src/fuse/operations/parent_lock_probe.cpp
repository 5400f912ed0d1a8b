#include "fuse/operations/parent_lock_probe.h"

namespace rollfs {
namespace {

constexpr Duration kPollInterval = 1ms;
// A probe can also wait for a worker, or for a GETATTR that waits for the lock.
constexpr Duration kProbeTimeout = 2s;
// Other kernel locks on the way cause the same sleep, but only briefly.
constexpr int kBlockedSampleCount = 3;

}  // namespace

Task<ParentLockState> probe_parent_locks(EventLoop& loop, MountWorker& worker, InodeTable& table,
                                         KernelInodeId inode, std::vector<Name> names) {
  std::map<KernelInodeId, std::shared_ptr<WorkerJob>> probes;
  for (const Name& name : names) {
    // No call holds a dentry in a directory that the kernel has forgotten.
    if (table.get_inode(name.parent).is_directory && !probes.contains(name.parent)) {
      probes[name.parent] =
          worker.start_job({WorkerJobKind::kProbeDirectoryLock, name.parent, inode},
                           {.path = {{.name = fmt::format(".rollfs-probe-{}", inode)}}});
    }
  }
  const TimePoint deadline = loop.get_time() + kProbeTimeout;
  ParentLockState state = ParentLockState::kUnlocked;
  for (const auto& [parent, probe] : probes) {
    for (int count = 0; count < kBlockedSampleCount && loop.get_time() < deadline &&
                        !co_await probe->wait_until(loop.get_time() + kPollInterval);) {
      count = worker.is_waiting_for_lock(probe->get_key()) ? count + 1 : 0;
    }
    if (!probe->is_finished()) {
      state = ParentLockState::kLocked;
    } else if (probe->get_result().error_code != 0) {
      co_return ParentLockState::kUnknown;
    }
  }
  co_return state;
}

}  // namespace rollfs
