// The network endpoint of one incarnation: sessions with members, and calls from non-members.
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "rpc/prepared_connections.h"
#include "rpc/secret.h"
#include "rpc/transport.h"
#include "runtime/environment.h"

namespace rollfs {

// A cluster with more members limits the probes and reads that each of them makes. They would
// exceed the traffic of the jobs, and turn an overload into failures
// (journal/separate-machines.md).
inline constexpr size_t kMaxSmallClusterSize = 128;

struct PeerAddress {
  NodeId id;
  Address address;
};

// A link that fails its round trips.
struct LinkFailure {
  NodeId peer;
  // How long the peer has acknowledged nothing. Excludes time in which this process did not run.
  Duration duration{};
  // The address of the peer refuses connections, or another incarnation answers there.
  bool is_process_dead = false;
  Duration duration_before_refusal{};  // `duration` when `is_process_dead` became true.
};

// Connects to a member when first needed. A handler or callback may call any method, except that
// it must not destroy the Messenger and a CallHandler must not call set_call_handler().
class Messenger : public Transport {
 public:
  // The caller of call() receives the result, including the code and message of an error.
  using CallHandler = std::function<Task<Result<Bytes>>(Bytes request)>;

  // Listens at once. Connections from members wait for set_identity().
  static Result<std::unique_ptr<Messenger>> create(Environment environment, const Secret& secret,
                                                   const Address& listen_address);
  // Takes over the listening socket of save_listener(), and otherwise equals create().
  static Result<std::unique_ptr<Messenger>> restore_listener(Environment environment,
                                                             const Secret& secret,
                                                             StateReader& reader);

  // Includes the port that was assigned for port 0.
  [[nodiscard]] virtual Address get_address() const = 0;

  // See PeerCredentials. If that drops a secret, all sessions continue on new connections.
  virtual void set_secrets(const Secret& secret, const std::optional<Secret>& other_secret) = 0;

  // Must precede set_members() and send(). A later call may change only `active_version`.
  virtual void set_identity(NodeId id, ProtocolVersion active_version) = 0;
  // True while a member has yet to acknowledge a message of get_previous_version().
  [[nodiscard]] virtual bool has_unacknowledged_previous_version() const = 0;
  // Stops accepting messages of get_previous_version().
  virtual void retire_previous_version() = 0;
  // Replaces the member list, which may include this node. Drops the connection and the undelivered
  // messages, in both directions, of each member that is no longer listed. The messages of a peer
  // that is not listed yet are delivered once it is.
  virtual void set_members(const std::vector<PeerAddress>& members) = 0;

  // Sends one request on a connection of its own and returns the response. Needs no identity. Both
  // are limited to kMaxMessageSize. Fails with ECONNREFUSED, ETIMEDOUT, EACCES (another secret),
  // EAGAIN (no handler), another network error, or the error of the handler.
  virtual Task<Result<Bytes>> call(Address address, Bytes request, Duration timeout) = 0;
  // Handlers run concurrently. Setting another handler, or null, cancels the running ones.
  virtual void set_call_handler(CallHandler handler) = 0;

  // As the two functions above, for read-only queries that any member answers. A peer that predates
  // them fails with EAGAIN or EPROTONOSUPPORT, and does nothing else.
  virtual Task<Result<Bytes>> inspect_peer(Address address, ByteSpan request, Duration timeout) = 0;
  virtual void set_inspection_handler(CallHandler handler) = 0;

  // A link is in use for 5 s after it carried a message, and is then probed every 800 ms; an idle
  // link carries nothing. This probes the link to `peer` every 200 ms for the next 5 s, connecting
  // if necessary, so calling it periodically monitors `peer`. Above kMaxSmallClusterSize, only
  // monitored links are probed, every 500 ms.
  virtual void probe_peer(NodeId peer) = 0;
  // Returns, sorted by slot, the members that are dead or have left a message or probe
  // unacknowledged for at least 300 ms. A failed link is retried until it recovers.
  [[nodiscard]] virtual std::vector<LinkFailure> get_link_failures() const = 0;
  // Counts the members whose links are in use and have completed a round trip in the last 400 ms.
  [[nodiscard]] virtual size_t get_responsive_peer_count() const = 0;
  // Returns that of the last answered probe of `peer`, or zero.
  [[nodiscard]] virtual Duration get_round_trip_time(NodeId peer) = 0;

  virtual void save_listener(StateWriter& writer) const = 0;
  // Saves the undelivered messages of both directions. Calls in progress are not saved.
  virtual void save_sessions(StateWriter& writer) const = 0;
  // Follows set_members() with the members of the saving Messenger, and precedes any send().
  // A session that has none of `connections` opens its own.
  virtual void restore_sessions(StateReader& reader, ConnectionsByAddress connections) = 0;
};

}  // namespace rollfs
