// The process that owns a mount and watches its daemon.
#pragma once

#include <csignal>
#include <functional>

#include "fuse/protocol/kernel_mount.h"
#include "fuse/state/shared_state.h"

namespace rollfs {

// Returns the signals that ask the supervisor or the daemon to leave the cluster and exit.
sigset_t get_termination_signals();

// Blocks those, and sets the other signals up as both processes expect. Returns the blocked ones.
sigset_t block_process_signals();
// The sparse shared memory counts against RLIMIT_AS and RLIMIT_FSIZE with its full size.
void raise_size_limits();

// What the daemon process inherits. The termination signals are blocked in it.
struct DaemonContext {
  FuseChannel channel;
  std::filesystem::path mountpoint;
  SharedState& shared_state;
  int shared_state_descriptor = -1;
  pid_t supervisor_id = 0;
  dev_t device_number = 0;  // Of the mount.

  // Tells the supervisor that the mount serves requests.
  void report_ready() const;
  // Ends the daemon, and passes `result` to the supervisor.
  [[noreturn]] void exit_process(const Result<>& result) const;
};

struct DaemonRestart {
  TimePoint join_time;
  std::vector<pid_t> crashed_process_ids;  // The last daemon, and earlier ones that still exist.
  bool may_be_caused_by_request = true;
};

struct SupervisorCallbacks {
  std::function<Result<>(const DaemonContext&)> run_daemon;  // Called in a child process.
  std::function<void()> handle_ready;  // Null if the mount has already been reported as ready.
  // Called in a child process, after the crash of a daemon that has left a valid RecoveryMemory.
  std::function<Result<>(const DaemonContext&, const DaemonRestart&)> restart_daemon;
};

// Mounts, forks the daemon, and returns its result once it has ended. The calling process must have
// one thread, and should exit next.
//
// Forwards termination signals to the daemon, and drops the kernel's pages when the lease expires
// or the daemon ends. If the daemon fails after report_ready() and before it starts to leave,
// another one replaces it. Where that is impossible, the mount stays and fails every call, so that
// applications cannot write to the directory beneath it.
Result<> run_supervisor(const KernelMountOptions& options, const SupervisorCallbacks& callbacks);

// After a live upgrade the supervisor executes the binary of the new daemon, and so keeps its
// process identifier. That binary continues here, with the state that `socket` holds.
Result<> resume_supervisor(FileDescriptor socket, const SupervisorCallbacks& callbacks);

}  // namespace rollfs
