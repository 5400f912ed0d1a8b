// Sends SIGBUS to the processes to which no call may ever report their lost stores.
#pragma once

#include <sys/types.h>

#include <set>

#include "format/file_types.h"
#include "runtime/task_scope.h"
#include "runtime/worker_threads.h"

namespace rollfs {

// munmap() cannot fail. So a process that has a writable shared mapping of the file, but no
// descriptor whose close() would fail, gets the signal that its next access would raise anyway.
class LostStoreSignaler {
 public:
  LostStoreSignaler(EventLoop& loop, WorkerThreads& workers, dev_t device_number)
      : workers_(workers), device_number_(device_number), tasks_(loop) {}

  // Signals in the background. Omits the processes that the daemon may not trace.
  void add_file(RecordNumber inode_number);

 private:
  Task<> scan_processes();

  WorkerThreads& workers_;
  dev_t device_number_;
  std::set<RecordNumber> queued_numbers_;
  TaskScope tasks_;
};

}  // namespace rollfs
