// Makes the calls into the mount through which the daemon changes and observes the kernel's caches.
#pragma once

#include <atomic>
#include <list>

#include "fuse/names/inode_table.h"
#include "fuse/protocol/request.h"
#include "fuse/worker/job_queue.h"
#include "runtime/worker_threads.h"

namespace rollfs {

// No notification can lower a cached size or change cached permissions, and only the return of a
// call proves that the kernel has processed its reply. The requests of a job have
// Request::worker_job. They start during a drain too, and a SETATTR among them changes nothing.
class MountWorker {
 public:
  MountWorker(EventLoop& loop, FuseChannel channel, WorkerThreads& threads, InodeTable& table,
              dev_t device_number)
      : channel_(channel),
        threads_(threads),
        table_(table),
        device_number_(device_number),
        tasks_(loop) {}

  // Returns a job whose system calls begin after this call. Callers share a job until it starts.
  // It runs to its end even if nobody waits. Keep the pointer while waiting.
  std::shared_ptr<WorkerJob> start_job(WorkerJobKind kind, KernelInodeId inode);
  Task<WorkerResult> run_job(WorkerJobKind kind, KernelInodeId inode);

  // Sets Request::worker_job. Call it when `request` arrives.
  void identify_request(Request& request) const;

 private:
  struct Execution {
    WorkerJobKey key;
    std::atomic<uint32_t> thread_id = 0;
  };

  void start_ready_jobs();
  Task<> execute_job(std::shared_ptr<WorkerJob> job);

  FuseChannel channel_;
  WorkerThreads& threads_;
  InodeTable& table_;
  dev_t device_number_;
  JobQueue queue_;
  std::list<std::shared_ptr<Execution>> executions_;
  TaskScope tasks_;
};

}  // namespace rollfs
