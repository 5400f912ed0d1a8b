#include "rpc/prepared_connections.h"

#include "rpc/handshake.h"
#include "runtime/combinators.h"

namespace rollfs {
namespace {

constexpr Duration kFirstAttemptTimeout = 200ms;
constexpr Duration kRenewalInterval = kHandshakeTimeout / 2;

}  // namespace

Task<> PreparedConnections::connect_to_peers(std::vector<Address> addresses) {
  for (const Address& address : addresses) {
    tasks_.spawn(renew_connection(address));
  }
  const TimePoint deadline = environment_.loop.get_time() + kFirstAttemptTimeout;
  while (connections_.size() < addresses.size() &&
         co_await attempt_finished_.wait_until(deadline)) {
  }
}

ConnectionsByAddress PreparedConnections::take_connections() {
  tasks_.cancel_all();
  return std::exchange(connections_, {});
}

Task<> PreparedConnections::renew_connection(Address address) {
  while (true) {
    Result<std::unique_ptr<Connection>> connection = co_await run_with_timeout(
        environment_.loop, kRenewalInterval, connect_to_peer(environment_, {secret_}, address));
    connections_[address.to_string()] = connection ? std::move(*connection) : nullptr;
    attempt_finished_.notify_all();
    co_await sleep_for(environment_.loop, kRenewalInterval);
  }
}

}  // namespace rollfs
