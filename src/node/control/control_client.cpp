#include "node/control/control_client.h"

#include <fcntl.h>
#include <sys/socket.h>

#include <array>
#include <thread>

#include "node/control/control_protocol.h"
#include "node/control/control_socket.h"
#include "node/mount_table.h"
#include "runtime/system_clock.h"

namespace rollfs {
namespace {

using Json = nlohmann::json;

constexpr Duration kConnectRetryDelay = 20ms;

// An expired socket timeout is reported as EAGAIN.
Failure make_socket_error(std::string_view action) {
  return errno == EAGAIN ? make_error(ETIMEDOUT, "the daemon does not answer")
                         : make_system_error("cannot {}", action);
}

// Only the mountpoint that the daemon was given names the socket that outlasts a live upgrade.
Result<FileDescriptor> connect_through_path(const std::filesystem::path& path) {
  const auto is_refused = [](const Result<FileDescriptor>& socket) {
    return !socket && socket.error().code == ECONNREFUSED;
  };
  Result<FileDescriptor> socket = connect_to_control_listener(path);
  if (is_refused(socket)) {
    for (const std::filesystem::path& mountpoint : list_mountpoints_of(path)) {
      if (is_refused(socket)) {
        socket = connect_to_control_listener(mountpoint);
      }
    }
  }
  return is_refused(socket) ? connect_to_device_listener(path) : std::move(socket);
}

using Connector = decltype(&connect_through_path);

Result<FileDescriptor> connect_to_daemon(const std::filesystem::path& mountpoint, Duration timeout,
                                         Connector connect) {
  const TimePoint start = SystemClock().get_time();
  Result<FileDescriptor> socket = connect(mountpoint);
  while (!socket && socket.error().code == EAGAIN) {
    if (timeout != kNoControlTimeout && SystemClock().get_time() - start >= timeout) {
      return make_error(ETIMEDOUT, "the daemon does not answer");
    }
    std::this_thread::sleep_for(kConnectRetryDelay);
    socket = connect(mountpoint);
  }
  const timeval limit{.tv_sec = timeout / 1s, .tv_usec = (timeout % 1s) / 1us};
  if (socket &&
      (::fcntl(socket->get(), F_SETFL, 0) != 0 ||
       ::setsockopt(socket->get(), SOL_SOCKET, SO_SNDTIMEO, &limit, sizeof(limit)) != 0 ||
       ::setsockopt(socket->get(), SOL_SOCKET, SO_RCVTIMEO, &limit, sizeof(limit)) != 0)) {
    return make_system_error("cannot configure the control connection");
  }
  return socket;
}

Result<> send_request(int socket, std::string_view request) {
  while (!request.empty()) {
    const ssize_t size = ::send(socket, request.data(), request.size(), MSG_NOSIGNAL);
    if (size >= 0) {
      request.remove_prefix(size);
    } else if (errno == EPIPE) {
      break;  // The daemon refused the client, and its response says why.
    } else if (errno != EINTR) {
      return make_socket_error("send the request");
    }
  }
  ::shutdown(socket, SHUT_WR);
  return {};
}

Result<std::string> receive_response(int socket) {
  std::string response;
  std::array<char, 16 * kKiB> buffer{};
  while (response.size() <= kMaxControlResponseSize) {
    const ssize_t size = ::recv(socket, buffer.data(), buffer.size(), 0);
    // ECONNRESET follows the response of a daemon that did not read the request.
    if (size == 0 || (size < 0 && errno == ECONNRESET)) {
      return response;
    }
    if (size > 0) {
      response.append(buffer.data(), size);
    } else if (errno != EINTR) {
      return make_socket_error("receive the response");
    }
  }
  return make_error(EMSGSIZE, "the response exceeds {} bytes", kMaxControlResponseSize);
}

Result<Json> exchange_messages(const std::filesystem::path& mountpoint, const Json& request,
                               Duration timeout, Connector connect = connect_through_path) {
  const FileDescriptor socket = TRY(connect_to_daemon(mountpoint, timeout, connect));
  TRY(send_request(socket.get(), serialize_control_message(request)));
  const std::string text = TRY(receive_response(socket.get()));
  try {
    const Json response = Json::parse(text);
    if (response.contains("error_code")) {
      Error error{.code = response.at("error_code").get<int>(),
                  .message = response.at("error").get<std::string>()};
      // Installing a package leaves the daemons on their release, which cannot give this advice.
      if (error.message.starts_with(kUnknownCommandMessage)) {
        error.message +=
            "; the daemon may be older than this executable, see `rollfs upgrade node`";
      }
      return Failure(std::move(error));
    }
    return response.at("result");
  } catch (const Json::exception& exception) {
    if (const auto* error = dynamic_cast<const Json::parse_error*>(&exception);
        error != nullptr && error->byte > text.size()) {
      return make_error(EPROTO,
                        "the daemon ended before it responded, so the command may or may not have "
                        "taken effect; its log says why");
    }
    return make_error(EPROTO, "invalid response of the daemon: {}", exception.what());
  }
}

bool is_wrong_mount(const Result<Json>& result) {
  return !result && result.error().code == kWrongMountError;
}

}  // namespace

Result<Json> call_daemon(const std::filesystem::path& mountpoint, const Json& request,
                         Duration timeout) {
  Json message = request;
  if (const dev_t device_number = get_device_number(mountpoint);
      message.is_object() && list_rollfs_devices().contains(device_number)) {
    message[kDeviceNumberArgument] = device_number;
  }
  Result<Json> result = exchange_messages(mountpoint, message, timeout);
  if (is_wrong_mount(result)) {
    for (const std::filesystem::path& path : list_mountpoints_of(mountpoint)) {
      if (is_wrong_mount(result)) {
        result = exchange_messages(path, message, timeout);
      }
    }
  }
  if (is_wrong_mount(result)) {
    Result<Json> other =
        exchange_messages(mountpoint, message, timeout, connect_to_device_listener);
    if (other || other.error().code != ECONNREFUSED) {
      result = std::move(other);
    }
  }
  if (!result) {
    return add_context(result.error(), mountpoint.string());
  }
  return result;
}

Result<Json> call_original_daemon(const std::filesystem::path& mountpoint, const Json& request,
                                  Duration timeout) {
  return exchange_messages(mountpoint, request, timeout, connect_to_control_listener);
}

Result<Json> request_status(const std::filesystem::path& mountpoint, Duration timeout) {
  return call_daemon(mountpoint, {{"command", kStatusCommand}}, timeout);
}

Result<Json> request_status_without_view(const std::filesystem::path& mountpoint,
                                         Duration timeout) {
  return call_daemon(mountpoint, {{"command", kStatusCommand}, {kOmitViewArgument, true}}, timeout);
}

Result<> request_peer_filter(const std::filesystem::path& mountpoint, const TrafficFilter& filter,
                             Duration timeout) {
  TRY(call_daemon(mountpoint, encode_peer_filter(filter), timeout));
  return {};
}

}  // namespace rollfs
