#include "fuse/caller/fork_monitor.h"

#include <linux/cn_proc.h>
#include <linux/connector.h>
#include <linux/netlink.h>
#include <sys/socket.h>

#include <cstring>

#include "fuse/caller/process_status.h"

namespace rollfs {
namespace {

constexpr size_t kPayloadOffset = sizeof(nlmsghdr) + sizeof(cn_msg);
constexpr uint32_t kForkEvent = 1;  // PROC_EVENT_FORK, whose scope depends on the kernel headers.
constexpr int kReceiveBufferSize = 16 * kMiB;

bool send_operation(int socket, proc_cn_mcast_op operation) {
  std::array<std::byte, kPayloadOffset + sizeof(operation)> message{};
  const nlmsghdr header{.nlmsg_len = message.size(), .nlmsg_type = NLMSG_DONE};
  const cn_msg address{.id = {CN_IDX_PROC, CN_VAL_PROC}, .len = sizeof(operation)};
  std::memcpy(message.data(), &header, sizeof(header));
  std::memcpy(&message[sizeof(header)], &address, sizeof(address));
  std::memcpy(&message[kPayloadOffset], &operation, sizeof(operation));
  return ::send(socket, message.data(), message.size(), 0) >= 0;
}

}  // namespace

Result<std::unique_ptr<ForkMonitor>> ForkMonitor::create(Reactor& reactor) {
  if (!sees_all_processes()) {
    return make_error(EPERM, "the daemon is outside the initial PID namespace");
  }
  FileDescriptor socket(
      ::socket(AF_NETLINK, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, NETLINK_CONNECTOR));
  const sockaddr_nl address{.nl_family = AF_NETLINK, .nl_groups = CN_IDX_PROC};
  if (!socket.is_valid() ||
      ::bind(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) != 0) {
    return make_system_error("cannot open the process event connector");
  }
  ::setsockopt(socket.get(), SOL_SOCKET, SO_RCVBUFFORCE, &kReceiveBufferSize, sizeof(int));
  std::unique_ptr<DescriptorWatch> watch = TRY(reactor.watch_descriptor(socket.get()));
  if (!send_operation(socket.get(), PROC_CN_MCAST_LISTEN)) {
    return make_system_error("cannot subscribe to process events");
  }
  return std::make_unique<ForkMonitor>(std::move(socket), std::move(watch));
}

// Before Linux 6.6, closing the socket does not lower the kernel's count of listeners.
ForkMonitor::~ForkMonitor() { send_operation(socket_.get(), PROC_CN_MCAST_IGNORE); }

Result<ForkMonitor::Fork> ForkMonitor::take_fork() {
  while (true) {
    std::array<std::byte, kPayloadOffset + sizeof(proc_event)> message{};
    sockaddr_nl sender{};
    socklen_t sender_size = sizeof(sender);
    if (::recvfrom(socket_.get(), message.data(), message.size(), 0,
                   reinterpret_cast<sockaddr*>(&sender), &sender_size) < 0) {
      return make_error(errno);
    }
    proc_event event{};
    std::memcpy(&event, &message[kPayloadOffset], sizeof(event));
    const auto& fork = event.event_data.fork;  // NOLINT(*-union-access)
    if (sender.nl_pid == 0 && event.what == kForkEvent && fork.child_pid == fork.child_tgid) {
      return Fork{fork.parent_tgid, fork.child_tgid};
    }
  }
}

}  // namespace rollfs
