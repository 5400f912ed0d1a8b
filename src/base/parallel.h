// Runs independent blocking calls on several threads.
#pragma once

#include <algorithm>
#include <atomic>
#include <functional>
#include <vector>

#include "base/threads.h"

namespace rollfs {

// Calls `function` once with each index below `count`, on at most `max_thread_count` threads, and
// returns when every call has.
inline void run_on_threads(size_t count, size_t max_thread_count,
                           const std::function<void(size_t index)>& function) {
  std::atomic<size_t> next_index = 0;
  const auto run_calls = [&] {
    for (size_t index = next_index++; index < count; index = next_index++) {
      function(index);
    }
  };
  std::vector<std::jthread> threads;
  while (threads.size() < std::min(count, max_thread_count)) {
    Result<std::jthread> thread = try_start_thread(run_calls);
    if (!thread) {
      run_calls();
      return;
    }
    threads.push_back(std::move(*thread));
  }
}

}  // namespace rollfs
