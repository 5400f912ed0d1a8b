// Mutual challenge-response authentication of a peer connection.
#pragma once

#include "rpc/secret.h"
#include "runtime/environment.h"

namespace rollfs {

// The limit on establishing and authenticating a connection. The functions below do not apply it.
inline constexpr Duration kHandshakeTimeout = 5s;

// Both fail with EACCES if the other end has another secret, and with EPROTO or EMSGSIZE if it
// speaks another protocol. The result has the frame size limit kMaxPeerFrameSize, and
// encrypts its frames unless the other end predates that, and `credentials` allows it.
Task<Result<std::unique_ptr<Connection>>> connect_to_peer(Environment environment,
                                                          PeerCredentials credentials,
                                                          Address address);
Task<Result<std::unique_ptr<Connection>>> authenticate_peer(std::unique_ptr<Connection> accepted,
                                                            Random& random,
                                                            PeerCredentials credentials);

// Logs why a connection ended: a warning, counted by the probe "rpc.invalid_input", if the other
// end violated the protocol.
void log_connection_error(std::string_view description, const Error& error);

}  // namespace rollfs
