// Makes the calls into the mount through which the daemon changes and observes the kernel's caches.
#pragma once

#include "fuse/host/job_queue.h"
#include "fuse/host/worker_process.h"
#include "fuse/protocol/request.h"
#include "fuse/state/inode_table.h"

namespace rollfs {

// The file handle of the worker's descriptors. No descriptor of a program has it.
inline constexpr uint64_t kWorkerFileHandle = UINT64_MAX;

// No notification can lower a cached size or change cached permissions, and only the return of a
// call proves that the kernel has processed its reply. The requests of a job have
// Request::worker_job. They start during a drain too, and a SETATTR among them changes nothing.
//
// The jobs run in a WorkerProcess. If that ends, the next one repeats its unfinished jobs. See
// journal/mount-worker.md.
class MountWorker {
 public:
  MountWorker(Reactor& reactor, FuseChannel channel, InodeTable& table, WorkerOptions options)
      : reactor_(reactor),
        loop_(reactor.get_environment().loop),
        channel_(channel),
        table_(table),
        options_(std::move(options)) {}

  // Starts the first process. Earlier jobs fail with ENOTCONN.
  Result<> start();
  // Waits for all jobs, and ends the process. Later jobs fail likewise.
  Task<> stop();
  // While it is suspended, no job makes a call, since a successor would not recognize the request.
  void set_suspended(bool is_suspended);

  // Returns a job whose system calls begin after this call. Callers share a job until it starts.
  // It runs to its end even if nobody waits. Keep the pointer while waiting.
  std::shared_ptr<WorkerJob> start_job(WorkerJobKind kind, KernelInodeId inode) {
    return start_job({kind, inode}, {});
  }
  std::shared_ptr<WorkerJob> start_job(WorkerJobKey key, WorkerArguments arguments,
                                       std::shared_ptr<const FileDescriptor> pipe = nullptr);
  Task<WorkerResult> run_job(WorkerJobKind kind, KernelInodeId inode) {
    return run_job({kind, inode}, {});
  }
  Task<WorkerResult> run_job(WorkerJobKey key, WorkerArguments arguments);

  [[nodiscard]] dev_t get_device_number() const { return options_.device_number; }
  [[nodiscard]] bool has_unfinished_job() const { return !queue_.is_empty(); }
  // True if the thread of a running job with `key` waits for a lock of the kernel.
  [[nodiscard]] bool is_waiting_for_lock(WorkerJobKey key) const;

  // Sets Request::worker_job. Call it when `request` arrives.
  void identify_request(Request& request);
  // Follows it. Answers and returns true if `request` only opens or closes a worker's descriptor.
  bool try_answer_request(const Request& request);
  // True until the session has read the RELEASE of each such descriptor.
  [[nodiscard]] bool has_open_files() const { return open_file_count_ > 0; }

 private:
  struct Execution {
    std::shared_ptr<WorkerJob> job;
    JobStage stage = JobStage::kSent;
    uint32_t thread_id = 0;
    uint32_t proc_thread_id = 0;
  };

  Task<> supervise_processes();
  Task<> serve_process();
  Task<> retire_process(std::unique_ptr<WorkerProcess> process);
  Task<> call_when_ready(WaitQueue& readiness, void (MountWorker::*transfer)());
  void send_commands();
  void receive_reports();
  void finish_job(uint64_t job_id, const WorkerResult& result);
  const Execution* find_execution(uint32_t thread_id);

  Reactor& reactor_;
  EventLoop& loop_;
  FuseChannel channel_;
  InodeTable& table_;
  WorkerOptions options_;
  JobQueue queue_;
  std::map<uint64_t, Execution> executions_;  // Of the started jobs, by their identifiers.
  uint64_t last_job_id_ = 0;
  uint64_t last_sent_job_id_ = 0;  // To the current process.
  size_t open_file_count_ = 0;
  bool is_suspended_ = false;
  bool is_stopped_ = true;
  bool expects_termination_ = false;
  WaitQueue state_changed_;
  std::unique_ptr<WorkerProcess> process_;  // Null between two processes.
  TaskScope retirements_{loop_};
  TaskScope supervision_{loop_};
};

}  // namespace rollfs
