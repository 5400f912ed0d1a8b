// What /proc reveals about the io_uring and AIO calls of a process.
#pragma once

#include <sys/types.h>

#include <cstdint>

namespace rollfs {

// These block like list_file_mappings(), and return false if this process may not trace the caller.

// True if the process uses AIO, or has submitted an io_uring entry that has no completion.
bool may_have_asynchronous_call(pid_t process_id);
// True if a submission queue of the thread has a write to `offset` with one of the RWF `flags`. The
// entry can be a finished one, and the program can have overwritten the running one.
bool has_ring_write(pid_t thread_id, uint64_t offset, uint32_t flags);

}  // namespace rollfs
