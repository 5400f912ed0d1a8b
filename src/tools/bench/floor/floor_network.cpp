#include "tools/bench/floor/floor_network.h"

#include <sys/epoll.h>
#include <sys/socket.h>
#include <sys/syscall.h>

#include <span>

#include "runtime/system_clock.h"

namespace rollfs {
namespace {

// Bounds the delay with which a thread notices its end.
constexpr Duration kMaxPollTimeout = 200ms;
constexpr size_t kBatchSize = 16;

sockaddr_in make_loopback_address(in_port_t port) {
  return {.sin_family = AF_INET, .sin_port = port, .sin_addr = {htonl(INADDR_LOOPBACK)}};
}

}  // namespace

Result<FloorEndpoint> FloorEndpoint::create() {
  FloorEndpoint endpoint;
  endpoint.socket_ = FileDescriptor(::socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  endpoint.epoll_ = FileDescriptor(::epoll_create1(EPOLL_CLOEXEC));
  const int descriptor = endpoint.socket_.get();
  // A dropped message would block its caller. Without CAP_NET_ADMIN, the default size remains.
  constexpr int kBufferSize = 16 * kMiB;
  ::setsockopt(descriptor, SOL_SOCKET, SO_RCVBUFFORCE, &kBufferSize, sizeof(kBufferSize));
  sockaddr_in address = make_loopback_address(0);
  socklen_t size = sizeof(address);
  if (::bind(descriptor, reinterpret_cast<sockaddr*>(&address), size) != 0 ||
      ::getsockname(descriptor, reinterpret_cast<sockaddr*>(&address), &size) != 0) {
    return make_system_error("cannot bind a UDP socket to the loopback address");
  }
  endpoint.port_ = address.sin_port;
  TRY(endpoint.watch_descriptor(descriptor));
  return endpoint;
}

Result<> FloorEndpoint::watch_descriptor(int descriptor) {
  epoll_event event{.events = EPOLLIN, .data = {.fd = descriptor}};
  if (::epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, descriptor, &event) != 0) {
    return make_system_error("cannot watch descriptor {}", descriptor);
  }
  return {};
}

void FloorEndpoint::send_message(const FloorMessage& message) const {
  const sockaddr_in address = make_loopback_address(message.hops.at(message.hop_index).port);
  ::sendto(socket_.get(), &message, sizeof(message), 0, reinterpret_cast<const sockaddr*>(&address),
           sizeof(address));
}

bool FloorEndpoint::poll_events(const std::function<void(uint64_t)>& handle_arrival) {
  Duration timeout = kMaxPollTimeout;
  while (!delayed_messages_.empty()) {
    const auto first = delayed_messages_.begin();
    if (const Duration delay = first->first - SystemClock().get_time(); delay > 0s) {
      timeout = delay;
      break;
    }
    send_message(delayed_messages_.extract(first).mapped());
  }
  const timespec encoded_timeout{.tv_nsec = timeout.count()};
  std::array<epoll_event, 2> events{};
  // glibc 2.34 has no wrapper.
  const int64_t count = ::syscall(SYS_epoll_pwait2, epoll_.get(), events.data(), events.size(),
                                  &encoded_timeout, nullptr, 0);
  bool is_readable = false;
  for (const epoll_event& event : std::span(events).first(std::max<int64_t>(count, 0))) {
    if (event.data.fd == socket_.get()) {
      receive_messages(handle_arrival);
    } else {
      is_readable = true;
    }
  }
  return is_readable;
}

void FloorEndpoint::receive_messages(const std::function<void(uint64_t)>& handle_arrival) {
  std::array<FloorMessage, kBatchSize> messages;
  std::array<iovec, kBatchSize> vectors{};
  std::array<mmsghdr, kBatchSize> headers{};
  for (size_t index = 0; index < kBatchSize; ++index) {
    vectors.at(index) = {&messages.at(index), sizeof(FloorMessage)};
    headers.at(index).msg_hdr = {.msg_iov = &vectors.at(index), .msg_iovlen = 1};
  }
  const int count = ::recvmmsg(socket_.get(), headers.data(), kBatchSize, MSG_DONTWAIT, nullptr);
  for (FloorMessage& message : std::span(messages).first(std::max(count, 0))) {
    const Duration delay = message.hops.at(message.hop_index++).delay;
    if (message.hop_index < message.hop_count) {
      delayed_messages_.emplace(SystemClock().get_time() + delay, message);
    } else if (message.request_id != 0) {
      handle_arrival(message.request_id);
    }
  }
}

}  // namespace rollfs
