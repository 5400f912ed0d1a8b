// A library for LD_PRELOAD. It appends the bytes that the process sends on each TCP socket to a
// file of that socket in the directory $ROLLFS_WIRE_DIRECTORY.
#include <fcntl.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <cstdlib>
#include <span>
#include <string>

namespace {

void record_bytes(int socket, std::span<const iovec> vectors, size_t size) {
  int protocol = 0;
  socklen_t protocol_size = sizeof(protocol);
  struct stat attributes{};
  if (::getsockopt(socket, SOL_SOCKET, SO_PROTOCOL, &protocol, &protocol_size) != 0 ||
      protocol == 0 || ::fstat(socket, &attributes) != 0) {
    return;
  }
  const char* directory = std::getenv("ROLLFS_WIRE_DIRECTORY");
  if (directory == nullptr) {
    std::abort();
  }
  const std::string path = directory + ("/" + std::to_string(attributes.st_ino));
  const int file = ::open(path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600);
  for (const iovec& vector : vectors) {
    const size_t sent_size = std::min(vector.iov_len, size);
    if (::write(file, vector.iov_base, sent_size) != static_cast<ssize_t>(sent_size)) {
      std::abort();
    }
    size -= sent_size;
  }
  ::close(file);
}

}  // namespace

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): those of glibc are reserved.
extern "C" ssize_t sendmsg(int socket, const msghdr* message, int flags) {
  const ssize_t size = ::syscall(SYS_sendmsg, socket, message, flags);
  if (size > 0) {
    record_bytes(socket, {message->msg_iov, message->msg_iovlen}, size);
  }
  return size;
}

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" ssize_t send(int socket, const void* data, size_t size, int flags) {
  iovec vector{const_cast<void*>(data), size};  // NOLINT(*-const-cast): sendmsg() only reads it.
  const msghdr message{.msg_iov = &vector, .msg_iovlen = 1};
  return sendmsg(socket, &message, flags);
}
