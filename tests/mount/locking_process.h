// File lock calls for tests, and processes that make them.
#pragma once

#include <poll.h>
#include <sys/wait.h>

#include <csignal>

#include "mount/cluster_fixture.h"

namespace rollfs {

// A call that has not returned after this long is taken to wait.
inline constexpr Duration kWaitObservationPeriod = 300ms;

// Returns errno, or 0. A `length` of 0 extends to the end of the file.
inline int set_lock(const FileDescriptor& file, int command, int16_t type, off_t start = 0,
                    off_t length = 0) {
  struct flock lock{.l_type = type, .l_whence = SEEK_SET, .l_start = start, .l_len = length};
  return get_errno(::fcntl(file.get(), command, &lock));
}

// A child process that calls `function`, which returns an errno, and then sleeps until it is
// killed.
class LockingProcess {
 public:
  explicit LockingProcess(const std::function<int()>& function) {
    std::array<int, 2> ends{};
    EXPECT_ERRNO(0, ::pipe2(ends.data(), O_CLOEXEC));
    result_pipe_ = FileDescriptor(ends[0]);
    const FileDescriptor write_end(ends[1]);
    process_id_ = ::fork();
    if (process_id_ == 0) {
      const int result = function();
      std::ignore = ::write(write_end.get(), &result, sizeof(result));
      ::sleep(600);
      ::_exit(0);
    }
  }
  LockingProcess(const LockingProcess&) = delete;
  LockingProcess& operator=(const LockingProcess&) = delete;
  ~LockingProcess() {
    send_signal(SIGKILL);
    ::waitpid(process_id_, nullptr, 0);
  }

  [[nodiscard]] pid_t get_id() const { return process_id_; }
  void send_signal(int signal) const { ::kill(process_id_, signal); }

  // Returns nothing if `function` has not returned within `timeout`.
  [[nodiscard]] std::optional<int> wait_for_result(Duration timeout = kRecoveryTimeout) const {
    pollfd input{.fd = result_pipe_.get(), .events = POLLIN};
    int result = 0;
    if (::poll(&input, 1, static_cast<int>(timeout / 1ms)) != 1 ||
        ::read(input.fd, &result, sizeof(result)) != sizeof(result)) {
      return std::nullopt;
    }
    return result;
  }
  [[nodiscard]] bool is_waiting() const { return !wait_for_result(kWaitObservationPeriod); }

 private:
  FileDescriptor result_pipe_;
  pid_t process_id_ = 0;
};

}  // namespace rollfs
