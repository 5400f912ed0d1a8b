// Recognizes the descriptors through which programs and shared libraries are mapped.
#pragma once

#include "fuse/protocol/request.h"
#include "fuse/state/inode_table.h"
#include "runtime/worker_threads.h"

namespace rollfs {

// Each mmap() of a descriptor with FOPEN_DIRECT_IO drops the pages of all mappings of its file
// (fuse_file_mmap()). That flag makes read() atomic and coherent. execve() and the dynamic loader
// do not need it: they read only headers, right after the open, and pass the descriptor to nobody.

// True if the OPEN `request` of `inode` has the flags and the name that suggest the loader.
bool may_load_library(const Request& request, const KernelInode& inode);
// True if the code of glibc's dynamic loader has made the system call of `request`.
Task<bool> is_called_by_loader(WorkerThreads& workers, const Request& request);
// `reply` is that of an OPEN.
void enable_page_cache(Reply& reply);

}  // namespace rollfs
