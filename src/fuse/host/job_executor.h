// The system calls of each kind of job.
#pragma once

#include "fuse/host/inode_opener.h"

namespace rollfs {

// Thread-safe. Runs in the worker process.
class JobExecutor {
 public:
  explicit JobExecutor(InodeOpener& opener) : opener_(opener) {}

  Result<WorkerResult> execute_job(const WorkerCall& call, const StageReporter& report_stage);

 private:
  using SharedDescriptor = std::shared_ptr<const FileDescriptor>;

  Result<> move_directory(const WorkerCall& call, const StageReporter& report_stage);
  Result<SharedDescriptor> open_file(const WorkerCall& call, const StageReporter& report_stage);
  // Returns the previous descriptor, so that it is closed without the mutex.
  SharedDescriptor replace_open_file(KernelInodeId inode, const SharedDescriptor& file);

  InodeOpener& opener_;
  std::mutex mutex_;  // Guards `open_files_`.
  std::map<KernelInodeId, SharedDescriptor> open_files_;
};

}  // namespace rollfs
