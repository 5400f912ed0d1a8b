// Finds the open file description behind a descriptor or a mapping of another process.
#pragma once

#include <sys/types.h>

#include <optional>

#include "fuse/protocol/request.h"
#include "runtime/worker_threads.h"

namespace rollfs {

// /proc does not show it, so a probe causes a request on it, which names its file handle.
struct ProbedDescription {
  KernelInodeId inode = 0;
  uint64_t file_handle = 0;
};

// These return nothing unless the daemon may attach to the thread. The event loop must not call
// them.
std::optional<ProbedDescription> probe_descriptor(pid_t thread_id, int descriptor);
// Also returns nothing if the kernel does not evict the page at `address`.
std::optional<ProbedDescription> probe_mapping(pid_t thread_id, uint64_t address);

// Returns false after a timeout: a probe can wait for a lock of the kernel whose holder waits for
// the result.
Task<bool> wait_for_probes(WorkerThreads::Job& job);
// Returns false unless a probe has caused `request`.
bool try_answer_probe(const Request& request, FuseChannel channel);

}  // namespace rollfs
