// The process of the new binary in a live upgrade, as the old daemon sees it.
#pragma once

#include "daemon/upgrade/handover_protocol.h"
#include "runtime/worker_threads.h"

namespace rollfs {

// A child in a process group of its own, until it greets the daemon. It inherits the standard
// streams, the environment and one end of the channel.
class SuccessorProcess {
 public:
  // Runs execve() on one of `workers`, because it can block, even on the mount of the caller.
  static Task<Result<std::shared_ptr<SuccessorProcess>>> start(WorkerThreads& workers,
                                                               std::string binary,
                                                               std::filesystem::path mountpoint);
  explicit SuccessorProcess(HandoverChannel channel) : channel_(std::move(channel)) {}
  SuccessorProcess(const SuccessorProcess&) = delete;
  SuccessorProcess& operator=(const SuccessorProcess&) = delete;
  ~SuccessorProcess() { terminate_process(); }

  // Kills the process and its group, and reaps it. Returns how it ended, as in "exited with
  // status 1". Blocks the thread, but not for long: a killed process runs no further instruction.
  std::string terminate_process();

  [[nodiscard]] pid_t get_process_id() const { return process_id_; }
  HandoverChannel& get_channel() { return channel_; }

 private:
  Result<> spawn_process(HandoverCommandLine command, int socket);

  HandoverChannel channel_;
  pid_t process_id_ = 0;  // 0 before the start and after terminate_process().
};

}  // namespace rollfs
