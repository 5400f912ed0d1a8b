#include "node/control/control_server.h"

#include <sys/socket.h>

#include <array>
#include <list>

#include "base/log.h"
#include "base/rate_limit.h"
#include "base/scope_exit.h"
#include "node/control/cluster_commands.h"
#include "node/control/control_protocol.h"
#include "node/control/control_socket.h"
#include "node/control/inspection_protocol.h"
#include "node/control/quota_commands.h"
#include "node/control/snapshot_commands.h"
#include "runtime/combinators.h"

namespace rollfs {
namespace {

using Json = nlohmann::json;

constexpr size_t kMaxClientCount = 256;
// Other commands can wait for as long as the volume stalls, also after their clients have exited.
constexpr std::array kNonblockingCommands = {
    kStatusCommand,          kInspectCommand,   kFilterPeersCommand,  kSpaceSummaryCommand,
    kSnapshotSummaryCommand, kEvictNodeCommand, kEndQuarantineCommand};
constexpr size_t kMaxBlockingCommandCount = kMaxClientCount - 64;
// Limits the transfer of the request and of the response, but not the handler.
constexpr Duration kTransferTimeout = 10s;
constexpr Duration kAcceptRetryDelay = 100ms;
constexpr size_t kMaxPublicClientCount = 8;
constexpr size_t kMaxPublicRequestSize = 256;
constexpr Duration kPublicRequestTimeout = 2s;

Task<Result<std::string>> receive_request(int socket, DescriptorWatch& watch, size_t max_size) {
  std::string request;
  std::array<char, 4 * kKiB> buffer{};
  while (request.size() <= max_size) {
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
  co_return make_error(EMSGSIZE, "the request exceeds {} bytes", max_size);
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

Result<uid_t> authorize_client(int socket) {
  const uid_t user_id = TRY(get_peer_user_id(socket));
  if (user_id != 0 && user_id != ::geteuid()) {
    return make_error(EACCES, "user {} is neither root nor the owner of the mount, user {}",
                      user_id, ::geteuid());
  }
  return user_id;
}

class SocketControlServer final : public ControlServer {
 public:
  SocketControlServer(Reactor& reactor, ControlCommandTable commands)
      : reactor_(reactor),
        loop_(reactor.get_environment().loop),
        commands_(std::move(commands)),
        clients_(loop_),
        acceptor_(loop_) {}

  Result<> add_listener(FileDescriptor listener) override {
    std::unique_ptr<DescriptorWatch> watch = TRY(reactor_.watch_descriptor(listener.get()));
    listeners_.push_back({std::move(listener), std::move(watch)});
    acceptor_.spawn(accept_clients(&listeners_.back()));
    return {};
  }

  [[nodiscard]] int get_listener() const override { return listeners_.front().socket.get(); }

  void set_accepting(bool is_accepting) override {
    acceptor_.cancel_all();
    if (is_accepting) {
      for (Listener& listener : listeners_) {
        acceptor_.spawn(accept_clients(&listener));
      }
    }
  }

  [[nodiscard]] size_t get_client_count() const override {
    return clients_.get_task_count() - public_client_count_;
  }

  void adopt_client(FileDescriptor connection, Task<Result<Json>> handler) override {
    clients_.spawn(serve_client(std::move(connection), std::move(handler)));
  }

 private:
  struct Listener {
    FileDescriptor socket;
    std::unique_ptr<DescriptorWatch> watch;
  };

  Task<> accept_clients(Listener* listener) {
    while (true) {
      if (clients_.get_task_count() >= kMaxClientCount) {
        co_await sleep_for(loop_, kAcceptRetryDelay);
        continue;
      }
      FileDescriptor socket(
          ::accept4(listener->socket.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
      if (socket.is_valid()) {
        clients_.spawn(serve_client(std::move(socket), std::nullopt));
        co_await yield_to_loop();
      } else if (errno == EAGAIN) {
        co_await listener->watch->readable.wait();
      } else {
        co_await sleep_for(loop_, kAcceptRetryDelay);
      }
    }
  }

  // Without a `handler`, reads a request to select one.
  Task<> serve_client(FileDescriptor socket, std::optional<Task<Result<Json>>> handler) {
    const Result<> result = co_await exchange_messages(socket.get(), std::move(handler));
    if (!result) {
      log_debug("control connection: {}", result.error().to_string());
    }
  }

  Task<Result<>> exchange_messages(int socket, std::optional<Task<Result<Json>>> handler) {
    const auto watch = CO_TRY(reactor_.watch_socket(socket));
    if (!handler) {
      handler.emplace(execute_request(socket, *watch));
    }
    const std::string response = encode_response(co_await *handler);
    co_return co_await run_with_timeout(loop_, kTransferTimeout,
                                        send_response(socket, *watch, response));
  }

  Task<Result<Json>> receive_message(int socket, DescriptorWatch& watch, size_t max_size,
                                     Duration timeout) {
    co_return parse_control_message(CO_TRY(
        co_await run_with_timeout(loop_, timeout, receive_request(socket, watch, max_size))));
  }

  // Returns nothing for any other request. Such clients occupy only a few connections, briefly.
  Task<std::optional<Result<Json>>> execute_public_request(int socket, DescriptorWatch& watch) {
    const Result<uid_t> user_id = get_peer_user_id(socket);
    if (!user_id || public_client_count_ == kMaxPublicClientCount) {
      co_return std::nullopt;
    }
    ++public_client_count_;
    const ScopeExit end_request([this] { --public_client_count_; });
    Json message =
        (co_await receive_message(socket, watch, kMaxPublicRequestSize, kPublicRequestTimeout))
            .value_or(Json());
    const auto command = commands_.find(make_public_command_name(
        get_control_argument<std::string>(message, "command").value_or("")));
    if (command == commands_.end()) {
      co_return std::nullopt;
    }
    co_return co_await command->second(
        {.message = std::move(message), .user_id = *user_id, .connection = socket});
  }

  Task<Result<Json>> execute_request(int socket, DescriptorWatch& watch) {
    const Result<uid_t> authorization = authorize_client(socket);
    if (!authorization) {
      if (std::optional<Result<Json>> result = co_await execute_public_request(socket, watch)) {
        co_return std::move(*result);
      }
      if (refusal_log_limit_.try_acquire(loop_.get_time())) {
        log_warning("refused a control connection: {}", authorization.error().message);
      }
    }
    const uid_t user_id = CO_TRY(authorization);
    Json message =
        CO_TRY(co_await receive_message(socket, watch, kMaxControlMessageSize, kTransferTimeout));
    const auto name = CO_TRY(get_control_argument<std::string>(message, "command"));
    const auto command = commands_.find(name);
    if (command == commands_.end()) {
      co_return make_error(EOPNOTSUPP, "{} '{}'", kUnknownCommandMessage, name);
    }
    const size_t weight = std::ranges::count(kNonblockingCommands, name) == 0 ? 1 : 0;
    if (blocking_command_count_ + weight > kMaxBlockingCommandCount) {
      co_return make_error(EBUSY, "{} earlier commands are still running; see `rollfs status`",
                           blocking_command_count_);
    }
    blocking_command_count_ += weight;
    const ScopeExit end_command([this, weight] { blocking_command_count_ -= weight; });
    co_return co_await command->second(
        {.message = std::move(message), .user_id = user_id, .connection = socket});
  }

  Reactor& reactor_;
  EventLoop& loop_;
  ControlCommandTable commands_;
  std::list<Listener> listeners_;
  size_t public_client_count_ = 0;
  size_t blocking_command_count_ = 0;
  RateLimit refusal_log_limit_{10s, 4};
  TaskScope clients_;
  TaskScope acceptor_;
};

}  // namespace

Result<std::unique_ptr<ControlServer>> ControlServer::create(Reactor& reactor,
                                                             FileDescriptor listener,
                                                             ControlCommandTable commands) {
  std::unique_ptr<ControlServer> server =
      std::make_unique<SocketControlServer>(reactor, std::move(commands));
  TRY(server->add_listener(std::move(listener)));
  return server;
}

}  // namespace rollfs
