// Shrinks the inode table before a live upgrade, whose pause grows with it.
#pragma once

#include "fuse/cache/inode_table.h"
#include "runtime/worker_threads.h"

namespace rollfs {

// Asks the kernel to forget the inodes that no process uses, until `table` is small. Does nothing
// before Linux 6.18: invalidating the names instead would detach the mounts on them.
Task<> prune_idle_inodes(EventLoop& loop, WorkerThreads& workers, FuseChannel channel,
                         const InodeTable& table);

}  // namespace rollfs
