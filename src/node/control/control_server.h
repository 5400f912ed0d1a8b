// The daemon's end of the control socket of a mount.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <nlohmann/json.hpp>

#include "runtime/reactor.h"

namespace rollfs {

struct ControlRequest {
  nlohmann::json message;  // Read it with get_control_argument(), which does not throw.
  uid_t user_id = 0;       // Root or the daemon's user, except in a public command.
  int connection = -1;     // The client's socket, which the server owns.
};

// Runs without a time limit, concurrently with other handlers, and also if the client disconnects.
// Only the destruction of the server cancels it.
using ControlHandler = std::function<Task<Result<nlohmann::json>>(ControlRequest)>;
using ControlCommandTable = std::map<std::string, ControlHandler, std::less<>>;

// The name in the table under which a command serves all other users.
inline std::string make_public_command_name(std::string_view name) {
  return "public:" + std::string(name);
}

// Answers the requests of node/control/control_client.h until it is destroyed. It serves only root
// and the user that the daemon runs as, apart from the public commands.
class ControlServer {
 public:
  // `listener` comes from open_control_listener(), in this process or in a predecessor.
  static Result<std::unique_ptr<ControlServer>> create(Reactor& reactor, FileDescriptor listener,
                                                       ControlCommandTable commands);
  virtual ~ControlServer() = default;

  // Also serves the clients of `listener`.
  virtual Result<> add_listener(FileDescriptor listener) = 0;
  // Returns the first listening socket, to be passed to a successor process.
  [[nodiscard]] virtual int get_listener() const = 0;
  // While the server is not accepting, new clients wait in the backlog of the listener, and
  // accepted clients are still served. A handler may call it.
  virtual void set_accepting(bool is_accepting) = 0;
  // Returns the number of accepted clients that have not been answered, without other users.
  [[nodiscard]] virtual size_t get_client_count() const = 0;
  // Sends the result of `handler` on `connection`, whose request a predecessor process has read.
  virtual void adopt_client(FileDescriptor connection, Task<Result<nlohmann::json>> handler) = 0;
};

}  // namespace rollfs
