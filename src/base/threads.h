// Starts threads without throwing at a task limit, such as RLIMIT_NPROC or pids.max.
#pragma once

#include <thread>

#include "base/result.h"
#include "base/units.h"

namespace rollfs {

// Between two attempts to create a thread or a process.
constexpr Duration kTaskCreationRetryDelay = 20ms;

// `function` has not run if this fails.
template <typename Function>
Result<std::jthread> try_start_thread(Function function) {
  try {
    return std::jthread(std::move(function));
  } catch (const std::system_error& error) {
    return make_error(error.code().value(), "cannot create a thread: {}", error.what());
  }
}

// Blocks until the thread can be created, so the event loop must not call it.
template <typename Function>
std::jthread start_thread_with_retry(const Function& function) {
  while (true) {
    if (Result<std::jthread> thread = try_start_thread(function)) {
      return std::move(*thread);
    }
    std::this_thread::sleep_for(kTaskCreationRetryDelay);
  }
}

}  // namespace rollfs
