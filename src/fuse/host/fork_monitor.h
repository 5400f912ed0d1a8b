// Reports each new process of the machine, from the kernel's process event connector or perf
// events.
#pragma once

#include <sys/types.h>

#include <functional>
#include <optional>

#include "base/file_descriptor.h"
#include "base/result.h"
#include "base/units.h"
#include "fuse/host/perf_fork_reader.h"

namespace rollfs {

// Returns a socket of the connector that receives nothing yet. The supervisor keeps one open, so
// that it queues the events while no daemon runs. Fails outside the initial PID namespace.
Result<FileDescriptor> create_fork_socket();
// Returns a duplicate of that socket of the process. Fails with ENOENT if it has none.
Result<FileDescriptor> duplicate_fork_socket(pid_t process_id);
// True if a ForkMonitor has been created for `socket`, in any process.
bool is_fork_socket_subscribed(int socket);

// /proc does not show the origin of a process whose parent has exited. The kernel queues the event
// in copy_process(), before the child runs.
class ForkMonitor {
 public:
  // Subscribes `socket`, until its last close. Before Linux 6.6, that needs CAP_NET_ADMIN.
  static Result<ForkMonitor> create(FileDescriptor socket);
  // For a daemon that cannot use the connector. No other daemon gets the events of `reader`.
  explicit ForkMonitor(PerfForkReader reader) : perf_reader_(std::move(reader)) {}

  // Removes each event only after `handle_fork` has returned, so that a crash loses none. If the
  // kernel has dropped events, returns a lower bound of read_start_time() for their processes.
  std::optional<Duration> read_forks(
      const std::function<void(pid_t child_id, pid_t parent_id)>& handle_fork);

 private:
  explicit ForkMonitor(FileDescriptor socket) : socket_(std::move(socket)) {}

  FileDescriptor socket_;
  // CLOCK_BOOTTIME minus CLOCK_MONOTONIC, from before the queued events. A suspension raises it.
  Duration boot_time_offset_{0};
  std::optional<PerfForkReader> perf_reader_;  // Replaces `socket_`.
};

}  // namespace rollfs
