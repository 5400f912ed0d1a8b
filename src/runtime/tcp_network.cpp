#include "runtime/tcp_network.h"

#include <netinet/tcp.h>
#include <sys/socket.h>

#include "base/saved_state.h"
#include "runtime/socket_address.h"

namespace rollfs {
namespace {

constexpr int kSocketFlags = SOCK_NONBLOCK | SOCK_CLOEXEC;

bool enable_option(const FileDescriptor& socket, int level, int option) {
  const int value = 1;
  return ::setsockopt(socket.get(), level, option, &value, sizeof(value)) == 0;
}

// An accepted socket inherits the options of its listener.
Result<FileDescriptor> create_socket(const addrinfo& address) {
  FileDescriptor socket(::socket(address.ai_family, SOCK_STREAM | kSocketFlags, 0));
  if (!socket.is_valid() || !enable_option(socket, IPPROTO_TCP, TCP_NODELAY) ||
      !enable_option(socket, SOL_SOCKET, SO_KEEPALIVE)) {
    return make_system_error("create a TCP socket");
  }
  // Five lost packets in a row would otherwise stall a connection for over 6 s. Linux before 6.15
  // lacks the option.
  constexpr int kMaxRetransmissionTimeoutOption = 44;  // TCP_RTO_MAX_MS
  const int timeout_ms = 1000;
  std::ignore = ::setsockopt(socket.get(), IPPROTO_TCP, kMaxRetransmissionTimeoutOption,
                             &timeout_ms, sizeof(timeout_ms));
  return socket;
}

Result<WatchedSocket> watch_socket(Reactor& reactor, FileDescriptor socket) {
  std::unique_ptr<DescriptorWatch> watch = TRY(reactor.watch_socket(socket.get()));
  return WatchedSocket{.descriptor = std::move(socket), .watch = std::move(watch)};
}

Task<Result<WatchedSocket>> connect_socket(Reactor& reactor, const addrinfo& address) {
  FileDescriptor descriptor = CO_TRY(create_socket(address));
  if (::connect(descriptor.get(), address.ai_addr, address.ai_addrlen) != 0 &&
      errno != EINPROGRESS) {
    co_return make_error(errno);
  }
  // Watched only now, because an unconnected socket reports a hangup.
  WatchedSocket socket = CO_TRY(watch_socket(reactor, std::move(descriptor)));
  co_await socket.watch->writable.wait();
  int error_code = 0;
  socklen_t size = sizeof(error_code);
  CHECK(::getsockopt(socket.descriptor.get(), SOL_SOCKET, SO_ERROR, &error_code, &size) == 0);
  if (error_code != 0) {
    co_return make_error(error_code);
  }
  co_return socket;
}

class TcpListener final : public Listener {
 public:
  TcpListener(Reactor& reactor, TcpContext& context, WatchedSocket socket)
      : reactor_(reactor), context_(context), socket_(std::move(socket)) {}

  Task<Result<std::unique_ptr<Connection>>> accept() override {
    while (true) {
      FileDescriptor accepted(::accept4(socket_.descriptor.get(), nullptr, nullptr, kSocketFlags));
      if (accepted.is_valid()) {
        WatchedSocket socket = CO_TRY(watch_socket(reactor_, std::move(accepted)));
        co_return std::make_unique<TcpConnection>(reactor_.get_environment().loop, context_,
                                                  std::move(socket));
      }
      if (errno == EAGAIN) {
        co_await socket_.watch->readable.wait();
      } else if (errno != ECONNABORTED) {
        co_return make_system_error("accept a connection");
      }
    }
  }

  [[nodiscard]] Address get_address() const override {
    return get_socket_address(socket_.descriptor.get());
  }

  void save_state(StateWriter& writer) const override {
    writer.write_descriptor(socket_.descriptor.get());
  }

 private:
  Reactor& reactor_;
  TcpContext& context_;
  WatchedSocket socket_;
};

}  // namespace

Result<std::unique_ptr<Listener>> TcpNetwork::listen(const Address& address) {
  const AddressInfoList resolved = TRY(resolve_address(address));
  const std::string address_text = address.to_string();
  FileDescriptor descriptor = TRY(create_socket(*resolved));
  if (!enable_option(descriptor, SOL_SOCKET, SO_REUSEADDR) ||
      ::bind(descriptor.get(), resolved->ai_addr, resolved->ai_addrlen) != 0 ||
      ::listen(descriptor.get(), SOMAXCONN) != 0) {
    return make_system_error("listen on {}", address_text);
  }
  WatchedSocket socket = TRY(watch_socket(reactor_, std::move(descriptor)));
  return std::make_unique<TcpListener>(reactor_, context_, std::move(socket));
}

Result<std::unique_ptr<Listener>> TcpNetwork::restore_listener(StateReader& reader) {
  FileDescriptor descriptor = reader.read_descriptor();
  TRY(reader.get_status());
  WatchedSocket socket = TRY(watch_socket(reactor_, std::move(descriptor)));
  return std::make_unique<TcpListener>(reactor_, context_, std::move(socket));
}

Task<Result<std::unique_ptr<Connection>>> TcpNetwork::connect(Address address) {
  const HostResolver::Hosts hosts = CO_TRY(co_await resolver_.resolve_host(address.host));
  Error error;
  for (const std::string& host : hosts) {
    const AddressInfoList entry = CO_TRY(resolve_address({host, address.port}));
    Result<WatchedSocket> socket = co_await connect_socket(reactor_, *entry);
    if (socket) {
      co_return std::make_unique<TcpConnection>(reactor_.get_environment().loop, context_,
                                                std::move(*socket));
    }
    error = std::move(socket.error());
  }
  co_return add_context(error, "connect to " + address.to_string());
}

Result<std::unique_ptr<Connection>> TcpNetwork::adopt_socket(FileDescriptor descriptor) {
  WatchedSocket socket = TRY(watch_socket(reactor_, std::move(descriptor)));
  return std::make_unique<TcpConnection>(reactor_.get_environment().loop, context_,
                                         std::move(socket));
}

void TcpNetwork::shut_down_connections() {
  for (const int socket : context_.sockets) {
    ::shutdown(socket, SHUT_RDWR);
  }
}

void TcpNetwork::flush_connections() {
  while (!context_.unflushed_connections.empty()) {
    context_.unflushed_connections.front().flush_frames();
  }
}

}  // namespace rollfs
