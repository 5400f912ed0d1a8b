// Ends the waits for futexes in shared mappings whose value another node has changed.
#pragma once

#include <sys/types.h>

#include <set>

#include "format/file_types.h"
#include "runtime/task_scope.h"
#include "runtime/worker_threads.h"

namespace rollfs {

// FUTEX_WAKE reaches only the waiters of one kernel, and sends no request. So the futex of each
// waiter is polled. If it has changed, ptrace(2) interrupts the wait, which the kernel restarts and
// which then returns. Omits the threads that the daemon may not trace.
class FutexRestarter {
 public:
  // `list_files` returns the mapped files that other nodes may change.
  FutexRestarter(EventLoop& loop, WorkerThreads& workers, dev_t device_number,
                 std::function<std::set<RecordNumber>()> list_files)
      : loop_(loop),
        workers_(workers),
        device_number_(device_number),
        list_files_(std::move(list_files)) {}

  // Continues until `list_files` returns none.
  void start_polling();

 private:
  Task<> poll_processes();

  EventLoop& loop_;
  WorkerThreads& workers_;
  dev_t device_number_;
  std::function<std::set<RecordNumber>()> list_files_;
  TimePoint next_scan_time_;
  TaskScope tasks_{loop_};
};

}  // namespace rollfs
