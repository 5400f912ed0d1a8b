// The time from which ForkMonitor reports dropped events.
#include "fuse/host/fork_monitor.h"

#include <gtest/gtest.h>
#include <sched.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <fstream>

#include "fuse/host/process_status.h"

namespace rollfs {
namespace {

constexpr int kSkipStatus = 77;

// Returns the exit status of a child that runs `function`.
int run_in_child(const std::function<int()>& function) {
  const pid_t child_id = ::fork();
  if (child_id == 0) {
    ::_exit(function());
  }
  int status = 0;
  return ::waitpid(child_id, &status, 0) == child_id && WIFEXITED(status) ? WEXITSTATUS(status)
                                                                          : -1;
}

// Overflows the socket. Returns 0 if the reported time is just before the start of this process.
int check_drop_time() {
  Result<FileDescriptor> socket = create_fork_socket();
  if (!socket) {
    return kSkipStatus;
  }
  const int descriptor = socket->get();
  Result<ForkMonitor> monitor = ForkMonitor::create(std::move(*socket));
  if (!monitor) {
    return kSkipStatus;
  }
  const auto ignore_fork = [](pid_t, pid_t) {};
  monitor->read_forks(ignore_fork);
  const int buffer_size = 0;
  ::setsockopt(descriptor, SOL_SOCKET, SO_RCVBUF, &buffer_size, sizeof(buffer_size));
  for (int count = 0; count < 50; ++count) {
    run_in_child([] { return 0; });
  }
  const std::optional<Duration> drop_time = monitor->read_forks(ignore_fork);
  const Duration start_time = read_start_time(::getpid()).value_or(0s);
  return drop_time && std::chrono::abs(*drop_time - start_time) < 10min ? 0 : 1;
}

// A time namespace advances CLOCK_BOOTTIME against CLOCK_MONOTONIC, as a suspension does.
TEST(ForkMonitorTest, DropTimeHasTheClockOfTheStartTimes) {
  const int status = run_in_child([] {
    const bool has_namespace =
        ::unshare(CLONE_NEWTIME) == 0 && std::ofstream("/proc/self/timens_offsets")
                                             << "boottime 86400 0" << std::flush;
    return has_namespace ? run_in_child(check_drop_time) : kSkipStatus;
  });
  if (status == kSkipStatus) {
    GTEST_SKIP() << "requires a time namespace and the process event connector";
  }
  EXPECT_EQ(status, 0);
}

}  // namespace
}  // namespace rollfs
