// What /proc reveals about the io_uring and AIO calls of a process.
#pragma once

#include <sys/types.h>

#include <cstdint>

namespace rollfs {

// Nothing in /proc proves that a request of io_uring has ended. Its counters of submissions and
// completions can be equal with a request in flight, since a multishot request has several
// completions, and can differ without one, since a request can have none.
enum class AsynchronousUse : uint8_t {
  kNone,
  kDescriptors,  // It uses AIO, or only rings that have a descriptor and no registered file.
  kHiddenFiles,  // A request can use a file of which it has no descriptor.
};

// These block like list_file_mappings(), and find nothing if this process may not trace the caller.

AsynchronousUse find_asynchronous_use(pid_t process_id);
// True if a submission queue of the thread has a write to `offset` with one of the RWF `flags`. The
// entry can be a finished one, and the program can have overwritten the running one.
bool has_ring_write(pid_t thread_id, uint64_t offset, uint32_t flags);

}  // namespace rollfs
