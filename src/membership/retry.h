// Repetition of disk operations after I/O errors.
#pragma once

#include "base/log.h"
#include "base/probe.h"
#include "base/result.h"
#include "runtime/event_loop.h"
#include "runtime/task.h"

namespace rollfs {

// EOPNOTSUPP: the device cannot fence. EBUSY, EACCES and EROFS: this process may not write to it.
inline bool is_permanent_disk_error(int code) {
  return code == kErrorFenced || code == kErrorCorrupt || code == EOPNOTSUPP || code == EBUSY ||
         code == EACCES || code == EROFS;
}

// Awaits `start_operation()` until it succeeds, fails with a permanent error, or fails after
// `deadline`. Returns the last result.
template <typename Function>
auto retry_operation(EventLoop& loop, Function start_operation,
                     TimePoint deadline = TimePoint::max()) -> decltype(start_operation()) {
  for (Duration delay = 10ms;; delay = std::min<Duration>(2 * delay, 1s)) {
    auto result = co_await start_operation();
    if (result || is_permanent_disk_error(result.error().code) || loop.get_time() >= deadline) {
      co_return result;
    }
    count_probe("membership.disk_retry");
    log_warning("retrying after a disk error: {}", result.error().to_string());
    co_await sleep_for(loop, delay);
  }
}

}  // namespace rollfs
