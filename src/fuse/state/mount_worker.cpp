#include "fuse/state/mount_worker.h"

#include <sys/stat.h>

#include <fstream>

#include "base/log.h"
#include "base/probe.h"
#include "base/threads.h"
#include "fuse/host/fatal_signal.h"
#include "fuse/state/inode_paths.h"

namespace rollfs {
namespace {

// The empty utimensat() of a worker can outlive its process, or its daemon. The call of a killed
// program need not take effect either.
bool is_from_killed_worker(const Request& request) {
  return request.header.opcode == FUSE_SETATTR &&
         request.get_argument<fuse_setattr_in>().valid == (FATTR_ATIME | FATTR_ATIME_NOW) &&
         has_fatal_signal(static_cast<pid_t>(request.header.pid));
}

}  // namespace

Result<> MountWorker::start() {
  process_ = TRY(WorkerProcess::start(reactor_, options_));
  is_stopped_ = false;
  supervision_.spawn(supervise_processes());
  return {};
}

Task<> MountWorker::stop() {
  constexpr Duration kPollInterval = 10ms;
  // After an abort, each job would search /proc for its file.
  while (!queue_.is_empty() && process_ && channel_.is_connected()) {
    co_await state_changed_.wait_until(loop_.get_time() + kPollInterval);
  }
  is_stopped_ = true;
  supervision_.cancel_all();
  send_commands();
  if (process_) {
    co_await retire_process(std::move(process_));
  }
}

void MountWorker::set_suspended(bool is_suspended) {
  is_suspended_ = is_suspended;
  if (is_suspended && process_ && !executions_.empty()) {
    expects_termination_ = true;
    process_->kill_process();
  }
  state_changed_.notify_all();
  send_commands();
}

std::shared_ptr<WorkerJob> MountWorker::start_job(WorkerJobKey key, WorkerArguments arguments,
                                                  std::shared_ptr<const FileDescriptor> pipe) {
  const KernelInode& inode = table_.get_inode(key.inode);
  WorkerTarget target{
      .node_id = table_.get_node_id(key.inode), .id = inode.id, .is_open = inode.open_count > 0};
  // A path walk needs the lease.
  if (arguments.may_walk_path && key.kind != WorkerJobKind::kHoldInodeLock) {
    target.path = build_inode_path(table_, key.inode);
  }
  std::shared_ptr<WorkerJob> job =
      queue_.add_job({key, std::move(target), std::move(arguments), std::move(pipe)});
  send_commands();
  return job;
}

Task<WorkerResult> MountWorker::run_job(WorkerJobKey key, WorkerArguments arguments) {
  const std::shared_ptr<WorkerJob> job = start_job(key, std::move(arguments));
  co_return co_await job->wait();
}

// The wait for a FUSE reply is interruptible, and that for the lock of an inode is not.
bool MountWorker::is_waiting_for_lock(WorkerJobKey key) const {
  return std::ranges::any_of(std::views::values(executions_), [&](const Execution& execution) {
    std::string line;
    return execution.job->get_key() == key &&
           std::getline(
               std::ifstream(fmt::format("/proc/{0}/task/{0}/stat", execution.proc_thread_id)),
               line) &&
           line.find(") D ") != std::string::npos;
  });
}

void MountWorker::identify_request(Request& request) {
  if (const Execution* execution = find_execution(request.header.pid)) {
    request.worker_job = execution->job->get_key();
  } else if (is_from_killed_worker(request)) {
    request.worker_job = {.kind = WorkerJobKind::kForceAttributes};
  } else if (request.header.opcode == FUSE_READ &&
             request.get_argument<fuse_read_in>().fh == kWorkerFileHandle) {
    request.worker_job = {WorkerJobKind::kWakeFutexes, request.header.nodeid};  // From its child.
  }
}

Task<> MountWorker::supervise_processes() {
  constexpr Duration kMinCrashInterval = 1s;
  for (TimePoint next_start_time;;) {
    co_await serve_process();
    TimePoint start_time;
    if (!std::exchange(expects_termination_, false)) {
      start_time = std::max(next_start_time, loop_.get_time());
      next_start_time = start_time + kMinCrashInterval;
      count_probe("fuse.worker_restarted");
      log_warning("the worker (pid {}) has ended; a new one repeats its {} unfinished jobs",
                  process_->get_process_id(), executions_.size());
    }
    retirements_.spawn(retire_process(std::move(process_)));
    last_sent_job_id_ = 0;
    for (Execution& execution : std::views::values(executions_)) {
      execution = {execution.job};
    }
    co_await sleep_until(start_time);
    while (!process_) {
      co_await sleep_for(loop_, kTaskCreationRetryDelay);
      if (!is_suspended_) {
        process_ = WorkerProcess::start(reactor_, options_).value_or(nullptr);
      }
    }
  }
}

Task<> MountWorker::serve_process() {
  DescriptorWatch& watch = process_->get_socket_watch();
  TaskScope transfers(loop_);
  transfers.spawn(call_when_ready(watch.readable, &MountWorker::receive_reports));
  transfers.spawn(call_when_ready(watch.writable, &MountWorker::send_commands));
  co_await process_->wait_for_termination();
  receive_reports();
}

Task<> MountWorker::retire_process(std::unique_ptr<WorkerProcess> process) {
  process->kill_process();
  co_await process->reap_process(loop_);
}

Task<> MountWorker::call_when_ready(WaitQueue& readiness, void (MountWorker::*transfer)()) {
  while (true) {
    (this->*transfer)();
    co_await readiness.wait();
  }
}

void MountWorker::send_commands() {
  while (true) {
    while (std::shared_ptr<WorkerJob> job = queue_.start_next_job()) {
      executions_[++last_job_id_] = {std::move(job)};
    }
    const auto next = executions_.upper_bound(is_stopped_ ? 0 : last_sent_job_id_);
    if (next == executions_.end() || (!is_stopped_ && (is_suspended_ || !process_))) {
      return;
    }
    const Result<> result = is_stopped_ ? make_error(ENOTCONN)
                                        : send_command(process_->get_socket(), next->first,
                                                       next->second.job->get_call());
    if (!result && (result.error().code == EAGAIN || result.error().code == EPIPE)) {
      return;
    }
    last_sent_job_id_ = next->first;
    if (!result) {
      finish_job(next->first, {.error_code = result.error().code});
    }
  }
}

void MountWorker::receive_reports() {
  while (const Result<WorkerReport> report = receive_report(process_->get_socket())) {
    if (report->stage == JobStage::kFinished) {
      finish_job(report->job_id, report->result);
    } else {
      Execution& execution = executions_.at(report->job_id);
      execution = {execution.job, report->stage, report->thread_id, report->proc_thread_id};
    }
  }
  send_commands();
}

void MountWorker::finish_job(uint64_t job_id, const WorkerResult& result) {
  const std::shared_ptr<WorkerJob> job = executions_.extract(job_id).mapped().job;
  queue_.finish_job(*job, result);
  state_changed_.notify_all();
}

// A thread sends its report before its requests, so the socket has it by now.
const MountWorker::Execution* MountWorker::find_execution(uint32_t thread_id) {
  const auto executions = std::views::values(executions_);
  if (thread_id == 0 || !process_ ||
      std::ranges::none_of(executions, [&](const Execution& execution) {
        return execution.thread_id == thread_id || execution.stage == JobStage::kSent;
      })) {
    return nullptr;
  }
  receive_reports();
  const auto found = std::ranges::find(executions, thread_id, &Execution::thread_id);
  return found == executions.end() ? nullptr : &*found;
}

bool MountWorker::try_answer_request(const Request& request) {
  const fuse_in_header& header = request.header;
  if (header.opcode == FUSE_RELEASE &&
      request.get_argument<fuse_release_in>().fh == kWorkerFileHandle) {
    open_file_count_ -= std::min<size_t>(open_file_count_, 1);  // It can be of an earlier daemon.
    channel_.send_reply(header.unique, {});
    return true;
  }
  if (const Execution* execution = request.worker_job ? find_execution(header.pid) : nullptr;
      execution == nullptr || execution->stage != JobStage::kOpening) {
    return false;
  }
  switch (header.opcode) {
    case FUSE_GETATTR: {
      KernelInode& inode = table_.get_inode(header.nodeid);
      const uint32_t type = inode.is_directory ? S_IFDIR : S_IFREG;
      channel_.invalidate_attributes(header.nodeid);  // Makes the kernel discard the reply.
      inode.metadata.attributes.record_discarded_reply();
      channel_.send_reply(header.unique, as_message(fuse_attr_out{.attr = {.mode = type}}));
      return true;
    }
    case FUSE_GETXATTR:  // Of an ACL. The kernel continues with the capabilities.
      channel_.send_error(header.unique, EACCES);
      return true;
    case FUSE_OPEN:
      ++open_file_count_;
      [[fallthrough]];
    case FUSE_OPENDIR:  // A FLUSH would wait for the write-backs of the file.
      channel_.send_reply(
          header.unique, as_message(fuse_open_out{.fh = kWorkerFileHandle,
                                                  .open_flags = FOPEN_KEEP_CACHE | FOPEN_NOFLUSH}));
      return true;
    default:
      return false;
  }
}

}  // namespace rollfs
