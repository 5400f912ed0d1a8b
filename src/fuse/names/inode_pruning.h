// Makes the kernel drop unused dentries, which unlike an invalidation detaches no mount.
#pragma once

#include "fuse/state/inode_table.h"
#include "runtime/worker_threads.h"

namespace rollfs {

// Drops all unused dentries of the mount with `device_number`, on any kernel. Blocks, and does
// nothing without CAP_SYS_ADMIN.
void prune_all_dentries(dev_t device_number);

// Asks the kernel to forget the inodes that no process uses, until `table` is small, since the
// pause of a live upgrade grows with it. Does nothing before Linux 6.18.
Task<> prune_idle_inodes(EventLoop& loop, WorkerThreads& workers, FuseChannel channel,
                         const InodeTable& table);

}  // namespace rollfs
