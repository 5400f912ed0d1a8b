#include "fuse/host/fork_monitor.h"

#include <fcntl.h>
#include <linux/cn_proc.h>
#include <linux/connector.h>
#include <linux/filter.h>
#include <linux/netlink.h>
#include <netinet/in.h>
#include <sched.h>
#include <sys/socket.h>
#include <sys/syscall.h>

#include <cstring>

#include "base/log.h"
#include "fuse/host/process_status.h"
#include "fuse/host/process_watcher.h"
#include "fuse/host/thread_status.h"

namespace rollfs {
namespace {

constexpr size_t kPayloadOffset = sizeof(nlmsghdr) + sizeof(cn_msg);
constexpr uint32_t kForkEvent = 1;  // PROC_EVENT_FORK, whose scope depends on the kernel headers.
// The kernel doubles it, and charges about 1 KiB per queued event.
constexpr int kReceiveBufferSize = 64 * kMiB;

template <typename T>
bool set_socket_option(int socket, int level, int name, const T& value) {
  return ::setsockopt(socket, level, name, &value, sizeof(value)) == 0;
}

bool has_socket_option(int socket, int name, int expected_value) {
  int value = 0;
  socklen_t size = sizeof(value);
  return ::getsockopt(socket, SOL_SOCKET, name, &value, &size) == 0 && value == expected_value;
}

// Accepts the forks of processes, and neither those of threads nor other events.
bool attach_fork_filter(int socket) {
  constexpr uint16_t kLoadWord = BPF_LD | BPF_ABS;  // It reads network byte order.
  auto instructions = std::to_array<sock_filter>({
      BPF_STMT(kLoadWord, kPayloadOffset + offsetof(proc_event, what)),
      BPF_JUMP(BPF_JMP | BPF_JEQ, htonl(kForkEvent), 0, 5),
      BPF_STMT(kLoadWord, kPayloadOffset + offsetof(proc_event, event_data.fork.child_pid)),
      BPF_STMT(BPF_MISC | BPF_TAX, 0),
      BPF_STMT(kLoadWord, kPayloadOffset + offsetof(proc_event, event_data.fork.child_tgid)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_X, 0, 0, 1),
      BPF_STMT(BPF_RET, UINT32_MAX),
      BPF_STMT(BPF_RET, 0),
  });
  return set_socket_option(socket, SOL_SOCKET, SO_ATTACH_FILTER,
                           sock_fprog{instructions.size(), instructions.data()});
}

Duration read_clock(clockid_t clock) {
  timespec time{};
  ::clock_gettime(clock, &time);
  return time.tv_sec * 1s + Duration(time.tv_nsec);
}

// Also binds the socket.
bool send_subscription(int socket) {
  const proc_cn_mcast_op operation = PROC_CN_MCAST_LISTEN;
  std::array<std::byte, kPayloadOffset + sizeof(operation)> message{};
  const nlmsghdr header{.nlmsg_len = message.size(), .nlmsg_type = NLMSG_DONE};
  const cn_msg address{.id = {CN_IDX_PROC, CN_VAL_PROC}, .len = sizeof(operation)};
  std::memcpy(message.data(), &header, sizeof(header));
  std::memcpy(&message[sizeof(header)], &address, sizeof(address));
  std::memcpy(&message[kPayloadOffset], &operation, sizeof(operation));
  return ::send(socket, message.data(), message.size(), 0) >= 0;
}

}  // namespace

// The connector exists only in the initial network namespace, which root can enter.
Result<FileDescriptor> create_fork_socket() {
  if (!sees_all_processes()) {
    return make_error(EPERM, "the daemon is outside the initial PID namespace");
  }
  const FileDescriptor own_namespace(::open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC));
  const bool has_switched =
      own_namespace.is_valid() && ::setns(open_process(1).get(), CLONE_NEWNET) == 0;
  FileDescriptor socket(
      ::socket(AF_NETLINK, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, NETLINK_CONNECTOR));
  CHECK(!has_switched || ::setns(own_namespace.get(), CLONE_NEWNET) == 0);
  if (!socket.is_valid()) {
    return make_system_error("cannot open the process event connector");
  }
  return socket;
}

Result<FileDescriptor> duplicate_fork_socket(pid_t process_id) {
  const FileDescriptor process = open_process(process_id);
  int table_size = 0;
  find_status_field(read_thread_status(process_id), "FDSize") >> table_size;
  for (int number = 0; process.is_valid() && number < table_size; ++number) {
    FileDescriptor file(static_cast<int>(::syscall(SYS_pidfd_getfd, process.get(), number, 0)));
    if (!file.is_valid() && errno != EBADF) {
      return make_system_error("cannot inspect process {}", process_id);
    }
    if (file.is_valid() && has_socket_option(file.get(), SO_DOMAIN, AF_NETLINK) &&
        has_socket_option(file.get(), SO_PROTOCOL, NETLINK_CONNECTOR)) {
      return file;
    }
  }
  return make_error(process.is_valid() ? ENOENT : ESRCH);
}

bool is_fork_socket_subscribed(int socket) {
  sockaddr_nl address{};
  socklen_t size = sizeof(address);
  return ::getsockname(socket, reinterpret_cast<sockaddr*>(&address), &size) == 0 &&
         address.nl_groups != 0;
}

Result<ForkMonitor> ForkMonitor::create(FileDescriptor socket) {
  set_socket_option(socket.get(), SOL_SOCKET, SO_RCVBUFFORCE, kReceiveBufferSize);
  if (!attach_fork_filter(socket.get()) ||
      !set_socket_option(socket.get(), SOL_NETLINK, NETLINK_ADD_MEMBERSHIP, CN_IDX_PROC) ||
      !send_subscription(socket.get())) {
    return make_system_error("cannot subscribe to process events");
  }
  return ForkMonitor(std::move(socket));
}

// A full socket keeps its oldest events, so the dropped ones are later than the first that is read.
std::optional<Duration> ForkMonitor::read_forks(
    const std::function<void(pid_t, pid_t)>& handle_fork) {
  constexpr Duration kStartTimeError = 1s;  // It is rounded down, and precedes the event.
  if (perf_reader_) {
    const std::optional<Duration> drop_time = perf_reader_->read_forks(handle_fork);
    return drop_time ? std::optional(*drop_time - kStartTimeError) : std::nullopt;
  }
  // The events have CLOCK_MONOTONIC, and the start times CLOCK_BOOTTIME.
  const Duration boot_time = read_clock(CLOCK_BOOTTIME);
  const Duration offset = std::exchange(boot_time_offset_, boot_time - read_clock(CLOCK_MONOTONIC));
  std::optional<Duration> first_event_time;
  for (bool has_dropped_events = false;;) {
    std::array<std::byte, kPayloadOffset + sizeof(proc_event)> message{};
    sockaddr_nl sender{};
    socklen_t sender_size = sizeof(sender);
    if (::recvfrom(socket_.get(), message.data(), message.size(), MSG_PEEK,
                   reinterpret_cast<sockaddr*>(&sender), &sender_size) < 0) {
      if (errno != ENOBUFS) {
        return has_dropped_events ? std::optional(first_event_time.value_or(0s) - kStartTimeError)
                                  : std::nullopt;
      }
      log_warning("the kernel has dropped process events, so the origin of an orphan is unknown");
      has_dropped_events = true;
      continue;
    }
    proc_event event{};
    std::memcpy(&event, &message[kPayloadOffset], sizeof(event));
    const auto& fork = event.event_data.fork;  // NOLINT(*-union-access)
    if (sender.nl_pid == 0) {
      first_event_time = first_event_time.value_or(Duration(event.timestamp_ns) + offset);
      handle_fork(fork.child_tgid, fork.parent_tgid);
    }
    ::recv(socket_.get(), nullptr, 0, 0);
  }
}

}  // namespace rollfs
