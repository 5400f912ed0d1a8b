// Distinguishes system calls for which the kernel sends the same request.
#pragma once

#include <algorithm>

#include "fuse/host/thread_status.h"
#include "runtime/worker_call.h"

namespace rollfs {

// True if the thread is blocked in one of the calls `numbers`. Yields nothing if that is unknown.
inline Task<std::optional<bool>> is_in_system_call(WorkerThreads& workers, uint32_t thread_id,
                                                   std::vector<int64_t> numbers) {
  return call_on_worker(workers, [thread_id, numbers = std::move(numbers)] {
    const std::optional<BlockedSystemCall> call = read_blocked_system_call(thread_id);
    return call ? std::optional(std::ranges::count(numbers, call->number) > 0) : std::nullopt;
  });
}

}  // namespace rollfs
