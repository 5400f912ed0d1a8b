// Reads the activity of a thread without blocking the event loop.
#pragma once

#include "fuse/host/thread_status.h"
#include "runtime/task.h"
#include "runtime/worker_threads.h"

namespace rollfs {

// Returns nothing if the thread is not visible, or if `deadline` expires first.
inline Task<std::optional<ThreadActivity>> sample_thread_activity(WorkerThreads& workers,
                                                                  uint32_t thread_id,
                                                                  TimePoint deadline) {
  const auto activity = std::make_shared<std::optional<ThreadActivity>>();
  const std::shared_ptr<WorkerThreads::Job> job =
      workers.start_job([thread_id, activity] { *activity = read_thread_activity(thread_id); });
  co_return co_await job->wait_until(deadline) ? *activity : std::nullopt;
}

}  // namespace rollfs
