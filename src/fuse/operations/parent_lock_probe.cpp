#include "fuse/operations/parent_lock_probe.h"

#include <unistd.h>

#include <atomic>
#include <filesystem>
#include <fstream>

#include "fuse/names/inode_paths.h"
#include "fuse/worker/attribute_refetch.h"

namespace rollfs {
namespace {

constexpr Duration kPollInterval = 1ms;
// A probe can also wait for a worker, or for a GETATTR that waits for the lock.
constexpr Duration kProbeTimeout = 2s;
// Other kernel locks on the way cause the same sleep, but only briefly.
constexpr int kBlockedSampleCount = 3;

struct ProbeProgress {
  std::atomic<pid_t> thread_id = 0;  // In the PID namespace of /proc.
  bool has_succeeded = false;
};

struct Probe {
  std::shared_ptr<ProbeProgress> progress;
  std::shared_ptr<WorkerThreads::Job> job;
};

// The wait for a FUSE reply is interruptible, and that for the lock of a directory is not.
bool sleeps_uninterruptibly(pid_t thread_id) {
  std::string line;
  std::getline(std::ifstream(fmt::format("/proc/self/task/{}/stat", thread_id)), line);
  return line.find(") D ") != std::string::npos;
}

Probe start_probe(WorkerThreads& workers, const MountedFile& parent, KernelInodeId inode) {
  const auto progress = std::make_shared<ProbeProgress>();
  return {progress, workers.start_job([parent, inode, progress] {
            pid_t thread_id = 0;
            std::ifstream("/proc/thread-self/stat") >> thread_id;
            progress->thread_id = thread_id;
            progress->has_succeeded =
                thread_id != 0 &&
                look_up_with_overrides(parent, fmt::format(".rollfs-probe-{}", thread_id),
                                       {{inode, LookupOverride::Kind::kLockProbe}});
          })};
}

}  // namespace

Task<ParentLockState> probe_parent_locks(EventLoop& loop, WorkerThreads& workers, InodeTable& table,
                                         dev_t device_number, KernelInodeId inode,
                                         std::vector<Name> names) {
  std::map<KernelInodeId, Probe> probes;
  for (const Name& name : names) {
    // No call holds a dentry in a directory that the kernel has forgotten.
    if (table.get_inode(name.parent).is_directory && !probes.contains(name.parent)) {
      probes[name.parent] =
          start_probe(workers, describe_mounted_file(table, device_number, name.parent), inode);
    }
  }
  const TimePoint deadline = loop.get_time() + kProbeTimeout;
  ParentLockState state = ParentLockState::kUnlocked;
  for (const auto& [parent, probe] : probes) {
    for (int count = 0; count < kBlockedSampleCount && loop.get_time() < deadline &&
                        !co_await probe.job->wait_until(loop.get_time() + kPollInterval);) {
      count = sleeps_uninterruptibly(probe.progress->thread_id) ? count + 1 : 0;
    }
    if (!probe.job->is_finished()) {
      state = ParentLockState::kLocked;
    } else if (!probe.progress->has_succeeded) {
      co_return ParentLockState::kUnknown;
    }
  }
  co_return state;
}

}  // namespace rollfs
