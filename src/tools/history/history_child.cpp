#include "tools/history/history_child.h"

#include <fcntl.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <csignal>

namespace rollfs {

Result<std::unique_ptr<HistoryChild>> HistoryChild::start(BenchMount& mount) {
  std::array<int, 2> sockets{};
  if (::socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, sockets.data()) != 0) {
    return make_system_error("cannot create the socket of a child process");
  }
  FileDescriptor parent_socket(sockets[0]);
  const FileDescriptor child_socket(sockets[1]);
  const pid_t pid = ::fork();
  if (pid < 0) {
    return make_system_error("cannot start a child process");
  }
  if (pid == 0) {
    serve_requests(child_socket.get());
  }
  return std::make_unique<HistoryChild>(mount, pid, std::move(parent_socket));
}

HistoryChild::~HistoryChild() {
  ::shutdown(socket_.get(), SHUT_RDWR);
  std::ignore = mount_.invoke_call("exit", mount_.get_mountpoint(),
                                   [&] { return TEMP_FAILURE_RETRY(::waitpid(pid_, nullptr, 0)); });
}

void HistoryChild::serve_requests(int socket) {
  ::dup2(socket, STDIN_FILENO);
  ::closefrom(STDIN_FILENO + 1);
  // An interrupt from the terminal ends the recording, which then closes the socket.
  std::ignore = std::signal(SIGINT, SIG_IGN);
  std::ignore = std::signal(SIGTERM, SIG_IGN);
  // Avoids a core dump.
  std::ignore = std::signal(SIGBUS, [](int) { ::_exit(EXIT_FAILURE); });
  Request request;
  while (TEMP_FAILURE_RETRY(::recv(STDIN_FILENO, &request, sizeof(request), 0)) > 0) {
    const Reply reply{.value = request.run(request.closure), .error_code = errno};
    ::send(STDIN_FILENO, &reply, sizeof(reply), MSG_NOSIGNAL);
  }
  ::_exit(EXIT_SUCCESS);
}

int64_t HistoryChild::exchange_request(const Request& request) {
  Reply reply;
  if (TEMP_FAILURE_RETRY(::send(socket_.get(), &request, sizeof(request), MSG_NOSIGNAL)) > 0) {
    std::ignore = TEMP_FAILURE_RETRY(::recv(socket_.get(), &reply, sizeof(reply), 0));
  }
  errno = static_cast<int>(reply.error_code);
  return reply.value;
}

Result<int> HistoryChild::open_file(std::string_view path, int flags) {
  const std::string full_path = mount_.get_full_path(path);
  if (full_path.size() >= kPathCapacity) {
    return mount_.record_error("open", full_path, ENAMETOOLONG);
  }
  std::array<char, kPathCapacity> path_copy{};
  full_path.copy(path_copy.data(), full_path.size());
  return static_cast<int>(
      TRY(invoke_call("open", [=] { return ::open(path_copy.data(), flags, 0644); })));
}

void ChildClient::close_files() {
  if (child_) {
    std::ignore = record_call({.action = HistoryAction::kClose}, [&] {
      child_.reset();
      return Result<>();
    });
  }
  descriptors_.clear();
  HistoryClient::close_files();
}

Result<int> ChildClient::get_child_descriptor(uint64_t object, int flags) {
  if (!child_) {
    // While the mount is down, each step would otherwise fork in vain.
    TRY(open_file("", O_RDONLY | O_DIRECTORY));
    child_ = TRY(record_call({.action = HistoryAction::kOpen},
                             [&] { return HistoryChild::start(get_context().mount); }));
  }
  if (!descriptors_.contains(object)) {
    const int descriptor = TRY(record_call({.action = HistoryAction::kOpen}, [&] {
      return child_->open_file(get_path(object), flags);
    }));
    descriptors_.emplace(object, descriptor);
  }
  return descriptors_.at(object);
}

}  // namespace rollfs
