// Calls a blocking function without blocking the event loop.
#pragma once

#include "runtime/worker_threads.h"

namespace rollfs {

// `function` runs to its end even if the task is cancelled, so it must own its captures.
template <typename Function, typename T = std::invoke_result_t<Function>>
Task<T> call_on_worker(WorkerThreads& workers, Function function) {
  const auto result = std::make_shared<T>();
  const std::shared_ptr<WorkerThreads::Job> job =
      workers.start_job([result, function = std::move(function)] { *result = function(); });
  co_await job->wait();
  co_return std::move(*result);
}

}  // namespace rollfs
