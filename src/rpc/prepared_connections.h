// Authenticated connections that a successor opens while its predecessor still serves.
#pragma once

#include <map>

#include "rpc/secret.h"
#include "runtime/environment.h"
#include "runtime/task_scope.h"

namespace rollfs {

// By Address::to_string() of the peer.
using ConnectionsByAddress = std::map<std::string, std::unique_ptr<Connection>>;

// A peer takes such a connection for a slow handshake, and closes it after kHandshakeTimeout. So
// each one is replaced before then. An unreachable peer merely has none.
class PreparedConnections {
 public:
  PreparedConnections(Environment environment, const Secret& secret)
      : environment_(environment), secret_(secret), tasks_(environment.loop) {}

  // Returns when each of `addresses` has been tried once, or after a short timeout.
  Task<> connect_to_peers(std::vector<Address> addresses);
  ConnectionsByAddress take_connections();

 private:
  Task<> renew_connection(Address address);

  Environment environment_;
  Secret secret_;
  ConnectionsByAddress connections_;  // Null after a failed attempt.
  WaitQueue attempt_finished_;
  TaskScope tasks_;
};

}  // namespace rollfs
