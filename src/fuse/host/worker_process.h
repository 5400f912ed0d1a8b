// One worker process, as its daemon sees it.
#pragma once

#include <sys/types.h>

#include <filesystem>

#include "runtime/reactor.h"

namespace rollfs {

struct WorkerOptions {
  std::filesystem::path executable;  // Must be the binary of the daemon.
  dev_t device_number = 0;
  std::filesystem::path mountpoint;
  int channel_descriptor = -1;  // Of /dev/fuse, in the daemon.
};

// It keeps no descriptor of /dev/fuse, the disk or the network, so a thread that stays blocked on
// the mount keeps nothing from the next daemon. It is killed when its daemon ends, and the
// supervisor then reaps it.
class WorkerProcess {
 public:
  // The calling thread must outlive the result.
  static Result<std::unique_ptr<WorkerProcess>> start(Reactor& reactor,
                                                      const WorkerOptions& options);
  WorkerProcess(const WorkerProcess&) = delete;
  WorkerProcess& operator=(const WorkerProcess&) = delete;
  ~WorkerProcess() { kill_process(); }

  void kill_process() const;
  // Returns when the process has begun to exit. Its threads can stay blocked on the mount.
  Task<> wait_for_termination();
  // Returns when the last of those has ended.
  Task<> reap_process(EventLoop& loop);

  [[nodiscard]] pid_t get_process_id() const { return process_id_; }
  [[nodiscard]] int get_socket() const { return socket_.get(); }  // Non-blocking.
  DescriptorWatch& get_socket_watch() { return *socket_watch_; }

 private:
  WorkerProcess() = default;

  Result<> spawn_process(const WorkerOptions& options, int socket, int liveness_pipe);

  pid_t process_id_ = 0;  // 0 once it is reaped.
  FileDescriptor socket_;
  FileDescriptor liveness_pipe_;
  std::unique_ptr<DescriptorWatch> socket_watch_;
  std::unique_ptr<DescriptorWatch> liveness_watch_;
};

}  // namespace rollfs
