#include "daemon/supervisor/background_process.h"

#include <fcntl.h>

#include <array>
#include <climits>

#include "base/file_descriptor.h"
#include "base/log.h"
#include "base/system_log.h"

namespace rollfs {
namespace {

// The one message on the pipe is this text or an error message.
constexpr std::string_view kReadyMessage = "ready";

Result<> redirect_standard_error(const std::filesystem::path& log_path) {
  const FileDescriptor file(
      ::open(log_path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0640));
  if (!file.is_valid() || ::dup2(file.get(), STDERR_FILENO) < 0) {
    return make_system_error("cannot open log file {}", log_path.native());
  }
  return {};
}

Result<> detach_from_terminal(const std::filesystem::path& log_path) {
  ::setsid();
  const FileDescriptor null_device(::open("/dev/null", O_RDWR | O_CLOEXEC));
  if (!null_device.is_valid() || ::dup2(null_device.get(), STDIN_FILENO) < 0 ||
      ::dup2(null_device.get(), STDOUT_FILENO) < 0) {
    return make_system_error("cannot redirect the standard streams to /dev/null");
  }
  TRY(redirect_standard_error(log_path.empty() ? "/dev/null" : log_path));
  if (log_path.empty()) {
    send_log_to_syslog();
  }
  if (::chdir("/") != 0) {
    return make_system_error("cannot change the working directory to /");
  }
  return {};
}

[[noreturn]] void run_child(FileDescriptor pipe, const std::filesystem::path& log_path,
                            const BackgroundService& service) {
  const auto send_message = [&](std::string_view text) {
    const FileDescriptor closing_pipe = std::move(pipe);
    std::ignore = ::write(closing_pipe.get(), text.data(), std::min<size_t>(text.size(), PIPE_BUF));
  };
  Result<> result = detach_from_terminal(log_path);
  if (result) {
    result = service([&] { send_message(kReadyMessage); });
  }
  if (!result) {
    log_error("{}", result.error().to_string());
    send_message(result.error().to_string());
  }
  ::_exit(result ? EXIT_SUCCESS : EXIT_FAILURE);
}

}  // namespace

Result<> start_background_process(const std::filesystem::path& log_path,
                                  const BackgroundService& service) {
  std::array<int, 2> pipe{};
  if (::pipe2(pipe.data(), O_CLOEXEC) != 0) {
    return make_system_error("cannot create a pipe");
  }
  FileDescriptor reader(pipe[0]);
  FileDescriptor writer(pipe[1]);
  const pid_t child = ::fork();
  if (child < 0) {
    return make_system_error("cannot start a background process");
  }
  if (child == 0) {
    reader = {};
    run_child(std::move(writer), log_path, service);
  }
  writer = {};
  std::array<char, PIPE_BUF> buffer{};
  const ssize_t size = ::read(reader.get(), buffer.data(), buffer.size());
  if (size <= 0) {
    return make_error(EIO, "the background process (pid {}) ended before it was ready", child);
  }
  if (const std::string_view message(buffer.data(), size); message != kReadyMessage) {
    return make_error(EIO, "{}", message);
  }
  return {};
}

}  // namespace rollfs
