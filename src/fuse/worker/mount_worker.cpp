#include "fuse/worker/mount_worker.h"

#include <unistd.h>

#include "fuse/names/inode_paths.h"
#include "runtime/worker_call.h"

namespace rollfs {

std::shared_ptr<WorkerJob> MountWorker::start_job(WorkerJobKind kind, KernelInodeId inode) {
  std::shared_ptr<WorkerJob> job =
      queue_.add_job({kind, inode}, describe_mounted_file(table_, device_number_, inode));
  start_ready_jobs();
  return job;
}

Task<WorkerResult> MountWorker::run_job(WorkerJobKind kind, KernelInodeId inode) {
  const std::shared_ptr<WorkerJob> job = start_job(kind, inode);
  co_return co_await job->wait();
}

void MountWorker::identify_request(Request& request) const {
  for (const std::shared_ptr<Execution>& execution : executions_) {
    if (request.header.pid != 0 && execution->thread_id == request.header.pid) {
      request.worker_job = execution->key;
    }
  }
}

void MountWorker::start_ready_jobs() {
  while (std::shared_ptr<WorkerJob> job = queue_.start_next_job()) {
    tasks_.spawn_inline(execute_job(std::move(job)));
  }
}

Task<> MountWorker::execute_job(std::shared_ptr<WorkerJob> job) {
  const auto execution = std::make_shared<Execution>();
  execution->key = job->get_key();
  executions_.push_back(execution);
  const WorkerResult result =
      co_await call_on_worker(threads_, [execution, file = job->get_file(), channel = channel_] {
        execution->thread_id = ::gettid();
        const ScopeExit end_execution([&] { execution->thread_id = 0; });
        return execute_attribute_job(execution->key.kind, file, channel);
      });
  executions_.remove(execution);
  queue_.finish_job(*job, result);
  start_ready_jobs();
}

}  // namespace rollfs
