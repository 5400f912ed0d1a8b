#include "node/control_server.h"

#include <array>

#include "base/file_descriptor.h"
#include "base/log.h"
#include "node/control_protocol.h"
#include "runtime/combinators.h"

namespace rollfs {
namespace {

using Json = nlohmann::json;

constexpr size_t kMaxClientCount = 64;
constexpr Duration kClientTimeout = 10s;
constexpr Duration kAcceptRetryDelay = 100ms;

Task<Result<std::string>> receive_request(int socket, DescriptorWatch& watch) {
  std::string request;
  std::array<char, 4 * kKiB> buffer{};
  while (request.size() <= kMaxControlMessageSize) {
    const ssize_t size = ::recv(socket, buffer.data(), buffer.size(), 0);
    if (size == 0) {
      co_return request;
    }
    if (size > 0) {
      request.append(buffer.data(), size);
    } else if (errno == EAGAIN) {
      co_await watch.readable.wait();
    } else {
      co_return make_system_error("cannot receive the request");
    }
  }
  co_return make_error(EMSGSIZE, "the request exceeds {} bytes", kMaxControlMessageSize);
}

Task<Result<>> send_response(int socket, DescriptorWatch& watch, std::string_view response) {
  while (!response.empty()) {
    const ssize_t size = ::send(socket, response.data(), response.size(), MSG_NOSIGNAL);
    if (size >= 0) {
      response.remove_prefix(size);
    } else if (errno == EAGAIN) {
      co_await watch.writable.wait();
    } else {
      co_return make_system_error("cannot send the response");
    }
  }
  co_return {};
}

std::string encode_response(const Result<Json>& result) {
  return serialize_control_message(
      result ? Json{{"result", *result}}
             : Json{{"error_code", result.error().code}, {"error", result.error().to_string()}});
}

Result<> authorize_client(int socket) {
  const uid_t user_id = TRY(get_peer_user_id(socket));
  if (user_id != 0 && user_id != ::geteuid()) {
    return make_error(EACCES, "user {} is neither root nor the owner of the mount, user {}",
                      user_id, ::geteuid());
  }
  return {};
}

class SocketControlServer final : public ControlServer {
 public:
  SocketControlServer(Reactor& reactor, Node& node, FileDescriptor listener,
                      std::unique_ptr<DescriptorWatch> watch)
      : reactor_(reactor),
        loop_(reactor.get_environment().loop),
        node_(node),
        listener_(std::move(listener)),
        watch_(std::move(watch)),
        tasks_(loop_) {
    tasks_.spawn(accept_clients());
  }

 private:
  Task<> accept_clients() {
    while (true) {
      if (tasks_.get_task_count() > kMaxClientCount) {
        co_await sleep_for(loop_, kAcceptRetryDelay);
        continue;
      }
      FileDescriptor socket(
          ::accept4(listener_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
      if (socket.is_valid()) {
        tasks_.spawn(serve_client(std::move(socket)));
        co_await yield_to_loop();
      } else if (errno == EAGAIN) {
        co_await watch_->readable.wait();
      } else {
        co_await sleep_for(loop_, kAcceptRetryDelay);
      }
    }
  }

  Task<> serve_client(FileDescriptor socket) {
    const Result<> result =
        co_await run_with_timeout(loop_, kClientTimeout, exchange_messages(socket.get()));
    if (!result) {
      log_debug("control connection: {}", result.error().to_string());
    }
  }

  Task<Result<>> exchange_messages(int socket) {
    const auto watch = CO_TRY(reactor_.watch_descriptor(socket));
    // An unauthorized client is answered at once, so that it cannot occupy a connection.
    Result<Json> result = Json();
    if (const Result<> authorization = authorize_client(socket); authorization) {
      const std::string request = CO_TRY(co_await receive_request(socket, *watch));
      result = execute_request(Json::parse(request, nullptr, /*allow_exceptions=*/false));
    } else {
      result = Failure(authorization.error());
    }
    const std::string response = encode_response(result);
    co_return co_await send_response(socket, *watch, response);
  }

  Result<Json> execute_request(const Json& request) {
    const auto command = request.find("command");
    if (command == request.end() || !command->is_string()) {
      return make_error(EINVAL, "the request is not a JSON object with a command");
    }
    const auto& name = command->get_ref<const std::string&>();
    if (name == kStatusCommand) {
      return encode_status(node_.get_status());
    }
    if (name == kFilterPeersCommand) {
      const TrafficFilter filter = TRY(decode_peer_filter(request));
      node_.set_peer_filter(filter);
      return Json();
    }
    return make_error(EOPNOTSUPP, "unknown control command '{}'", name);
  }

  Reactor& reactor_;
  EventLoop& loop_;
  Node& node_;
  FileDescriptor listener_;
  std::unique_ptr<DescriptorWatch> watch_;
  TaskScope tasks_;
};

}  // namespace

Result<std::unique_ptr<ControlServer>> ControlServer::create(
    Reactor& reactor, Node& node, const std::filesystem::path& mountpoint) {
  const ControlAddress address = TRY(get_control_address(mountpoint));
  FileDescriptor listener(::socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!listener.is_valid() || ::bind(listener.get(), address.get(), sizeof(sockaddr_un)) != 0 ||
      ::listen(listener.get(), SOMAXCONN) != 0) {
    if (errno == EADDRINUSE) {
      return make_error(EADDRINUSE, "another rollfs daemon serves {}", mountpoint.string());
    }
    return make_system_error("cannot create the control socket of {}", mountpoint.string());
  }
  auto watch = TRY(reactor.watch_descriptor(listener.get()));
  return std::make_unique<SocketControlServer>(reactor, node, std::move(listener),
                                               std::move(watch));
}

}  // namespace rollfs
