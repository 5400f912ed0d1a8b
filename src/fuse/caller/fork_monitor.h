// Reports each new process of the machine, from the kernel's process event connector.
#pragma once

#include <sys/types.h>

#include "runtime/reactor.h"

namespace rollfs {

// /proc does not show the origin of a process whose parent has exited. The kernel queues the event
// in copy_process(), before the child runs.
class ForkMonitor {
 public:
  struct Fork {
    pid_t parent_id = 0;
    pid_t child_id = 0;
  };

  // Fails outside the initial PID and network namespaces. Before Linux 6.6, it needs CAP_NET_ADMIN.
  static Result<std::unique_ptr<ForkMonitor>> create(Reactor& reactor);

  ForkMonitor(FileDescriptor socket, std::unique_ptr<DescriptorWatch> watch)
      : socket_(std::move(socket)), watch_(std::move(watch)) {}
  ForkMonitor(const ForkMonitor&) = delete;
  ForkMonitor& operator=(const ForkMonitor&) = delete;
  ~ForkMonitor();

  // Returns the oldest event. Fails with EAGAIN if there is none, and once with ENOBUFS after the
  // kernel has dropped events.
  Result<Fork> take_fork();
  // Call it after EAGAIN.
  Suspension wait_for_event() { return watch_->readable.wait(); }

 private:
  FileDescriptor socket_;
  std::unique_ptr<DescriptorWatch> watch_;
};

}  // namespace rollfs
