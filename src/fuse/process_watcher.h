// Detects the exit of processes that hold POSIX locks, which the kernel reports only through FLUSH.
#pragma once

#include <sys/types.h>

#include <map>
#include <memory>

#include "base/file_descriptor.h"
#include "runtime/reactor.h"

namespace rollfs {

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

 private:
  ProcessWatcher(FileDescriptor epoll, std::unique_ptr<DescriptorWatch> watch)
      : epoll_(std::move(epoll)), watch_(std::move(watch)) {}

  FileDescriptor epoll_;
  std::unique_ptr<DescriptorWatch> watch_;
  std::map<pid_t, FileDescriptor> processes_;
};

}  // namespace rollfs
