// Finds out whether a rename can be running in some directories, without inspecting any caller.
#pragma once

#include "fuse/state/mount_worker.h"

namespace rollfs {

enum class ParentLockState : uint8_t { kUnknown, kUnlocked, kLocked };

// A rename locks both parents before its first lookup, and the lookup of an unused name waits for
// that lock. Starts one in each parent of `names`, and
// returns when all have finished or one waits. kUnknown means that this process cannot make them.
Task<ParentLockState> probe_parent_locks(EventLoop& loop, MountWorker& worker, InodeTable& table,
                                         KernelInodeId inode, std::vector<Name> names);

}  // namespace rollfs
