#include "mount/clean_thread.h"

#include <unistd.h>

#include <climits>
#include <condition_variable>
#include <future>
#include <mutex>
#include <thread>
#include <utility>
#include <vector>

#include "base/check.h"

namespace rollfs {

void run_without_descriptors(const std::function<void()>& function) {
  struct Queue {
    std::mutex mutex;
    std::condition_variable changed;
    std::vector<std::packaged_task<void()>> tasks;
  };
  // Never destroyed, because its thread outlives main().
  static Queue& queue = *new Queue;
  static std::once_flag start_flag;
  std::call_once(start_flag, [] {
    std::thread([] {
      CHECK(::close_range(STDERR_FILENO + 1, UINT_MAX, CLOSE_RANGE_UNSHARE) == 0);
      for (std::unique_lock lock(queue.mutex);; queue.changed.wait(lock)) {
        for (std::packaged_task<void()>& task : std::exchange(queue.tasks, {})) {
          std::thread(std::move(task)).detach();
        }
      }
    }).detach();
  });
  std::unique_lock lock(queue.mutex);
  std::future<void> result = queue.tasks.emplace_back(function).get_future();
  queue.changed.notify_one();
  lock.unlock();
  result.get();
}

}  // namespace rollfs
