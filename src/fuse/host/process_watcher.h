// Detects the exit of processes that hold POSIX locks, which the kernel reports only through FLUSH.
#pragma once

#include <sys/types.h>

#include <map>
#include <memory>

#include "base/saved_state.h"
#include "runtime/reactor.h"

namespace rollfs {

// Returns a pidfd, which becomes readable when the process has exited. Sets errno on failure.
FileDescriptor open_process(pid_t process_id);
// Duplicates `descriptor` of another process, which needs the right to trace it. Sets errno
// likewise.
FileDescriptor copy_descriptor(pid_t process_id, int descriptor);

// Describes the `status` of waitpid(), as in "exited with status 1".
std::string describe_exit_status(int status);

// True if the thread `thread_id`, which awaits the reply to a lock request, is in F_SETLK or
// F_SETLKW. False for their OFD variants, which FUSE encodes identically, and if it is unknown.
Task<bool> is_setting_process_lock(EventLoop& loop, pid_t thread_id);

class ProcessWatcher {
 public:
  static Result<ProcessWatcher> create(Reactor& reactor);

  // Does nothing if the process is already watched.
  Result<> watch_process(pid_t process_id);
  // Returns a watched process that has exited, and stops watching it. Never blocks.
  std::optional<pid_t> take_exited_process();
  // Call it after take_exited_process() has returned nothing.
  Suspension wait_for_exit() { return watch_->readable.wait(); }

  // Passes the process descriptors, because the identifier of a process that exits can be reused.
  void save_state(StateWriter& writer) const;
  Result<> restore_state(StateReader& reader);

 private:
  ProcessWatcher(FileDescriptor epoll, std::unique_ptr<DescriptorWatch> watch)
      : epoll_(std::move(epoll)), watch_(std::move(watch)) {}

  Result<> add_process(pid_t process_id, FileDescriptor process);

  FileDescriptor epoll_;
  std::unique_ptr<DescriptorWatch> watch_;
  std::map<pid_t, FileDescriptor> processes_;
};

}  // namespace rollfs
