#include "rpc/handshake.h"

#include <sodium.h>

#include "base/log.h"
#include "base/probe.h"
#include "rpc/authenticated_connection.h"

namespace rollfs {
namespace {

// Makes the two proofs and the two frame keys independent of each other.
enum class Role : char { kClient = 'C', kServer = 'S', kClientKey = 'c', kServerKey = 's' };

struct Transcript {
  Role role;
  ClientGreeting client_greeting;
  Nonce server_nonce;
};

const unsigned char* as_unsigned(ByteSpan bytes) {
  return reinterpret_cast<const unsigned char*>(bytes.data());
}

Proof compute_proof(const Secret& secret, const Transcript& transcript) {
  static_assert(sizeof(Proof) == crypto_auth_hmacsha256_BYTES);
  static_assert(sizeof(Secret) == crypto_auth_hmacsha256_KEYBYTES);
  Proof proof;
  crypto_auth_hmacsha256(reinterpret_cast<unsigned char*>(proof.data()),
                         as_unsigned(as_bytes(transcript)), sizeof(transcript),
                         as_unsigned(secret));
  return proof;
}

Result<> verify_proof(const Proof& proof, const Secret& secret, const Transcript& transcript) {
  if (crypto_auth_hmacsha256_verify(as_unsigned(proof), as_unsigned(as_bytes(transcript)),
                                    sizeof(transcript), as_unsigned(secret)) != 0) {
    return make_error(EACCES, "authentication failed: the peer has the secret of another volume");
  }
  return {};
}

// Both proofs cover both nonces, so a change of `frame_version` on the path fails the handshake.
Nonce generate_nonce(Random& random, FrameVersion frame_version) {
  Nonce nonce{};
  random.fill_bytes(std::as_writable_bytes(std::span(&nonce, 1)));
  if (frame_version != FrameVersion::kUnauthenticated) {
    nonce.marker = kFrameVersionMarker;
    nonce.frame_version = frame_version;
  }
  return nonce;
}

FrameVersion get_frame_version(const Nonce& nonce) {
  return nonce.marker == kFrameVersionMarker ? nonce.frame_version : FrameVersion::kUnauthenticated;
}

Result<> check_frame_version(FrameVersion version, const PeerCredentials& credentials) {
  if (version > get_highest_frame_version()) {
    return make_error(EPROTO, "server chose frame version {}, expected at most {}",
                      static_cast<int>(version), static_cast<int>(get_highest_frame_version()));
  }
  if (credentials.requires_encryption && version < FrameVersion::kChaCha20Poly1305) {
    return make_error(EPROTO, "the peer has frame version {}, but the protocol requires encryption",
                      static_cast<int>(version));
  }
  return {};
}

// `transcript` has the role of this end.
std::unique_ptr<Connection> finish_handshake(std::unique_ptr<Connection> connection,
                                             const Secret& secret, const Transcript& transcript) {
  const auto& [role, greeting, nonce] = transcript;
  if (get_frame_version(nonce) != FrameVersion::kUnauthenticated) {
    const FrameKey client_key = compute_proof(secret, {Role::kClientKey, greeting, nonce});
    const FrameKey server_key = compute_proof(secret, {Role::kServerKey, greeting, nonce});
    connection =
        create_authenticated_connection(std::move(connection), get_frame_version(nonce),
                                        role == Role::kClient ? FrameKeys{client_key, server_key}
                                                              : FrameKeys{server_key, client_key});
  }
  connection->set_frame_size_limit(kMaxPeerFrameSize);
  return connection;
}

template <Packed T>
Task<Result<T>> receive_packed(Connection& connection, const char* name) {
  const Buffer frame = CO_TRY(co_await connection.receive());
  co_return decode_peer_frame<T>(frame, name);
}

}  // namespace

Task<Result<std::unique_ptr<Connection>>> connect_to_peer(Environment environment,
                                                          PeerCredentials credentials,
                                                          Address address) {
  std::unique_ptr<Connection> connection =
      CO_TRY(co_await environment.network.connect(std::move(address)));
  const ClientGreeting client{.nonce =
                                  generate_nonce(environment.random, get_highest_frame_version())};
  connection->send({encode_peer_frame(client)});

  const auto server =
      CO_TRY(co_await receive_packed<ServerGreeting>(*connection, "server greeting"));
  Secret secret = credentials.secret;
  if (!verify_proof(server.proof, secret, {Role::kServer, client, server.nonce})) {
    secret = credentials.other_secret.value_or(secret);
    CO_TRY(verify_proof(server.proof, secret, {Role::kServer, client, server.nonce}));
  }
  CO_TRY(check_frame_version(get_frame_version(server.nonce), credentials));
  const Transcript transcript{Role::kClient, client, server.nonce};
  connection->send({encode_peer_frame(compute_proof(secret, transcript))});
  co_return finish_handshake(std::move(connection), secret, transcript);
}

Task<Result<std::unique_ptr<Connection>>> authenticate_peer(std::unique_ptr<Connection> accepted,
                                                            Random& random,
                                                            PeerCredentials credentials) {
  const auto client = CO_TRY(co_await receive_packed<ClientGreeting>(*accepted, "client greeting"));
  if (client.magic != kPeerMagic) {
    co_return make_error(EPROTO, "client greeting does not start with {}",
                         as_text(as_bytes(kPeerMagic)));
  }
  const Secret& secret = credentials.secret;
  ServerGreeting server{.nonce = generate_nonce(random, std::min(get_frame_version(client.nonce),
                                                                 get_highest_frame_version()))};
  server.proof = compute_proof(secret, {Role::kServer, client, server.nonce});
  accepted->send({encode_peer_frame(server)});

  const auto proof = CO_TRY(co_await receive_packed<Proof>(*accepted, "client proof"));
  CO_TRY(verify_proof(proof, secret, {Role::kClient, client, server.nonce}));
  CO_TRY(check_frame_version(get_frame_version(server.nonce), credentials));
  co_return finish_handshake(std::move(accepted), secret, {Role::kServer, client, server.nonce});
}

void log_connection_error(std::string_view description, const Error& error) {
  if (error.code == EPROTO || error.code == EMSGSIZE || error.code == EACCES) {
    count_probe("rpc.invalid_input");
    log_warning("closed {}: {}", description, error.to_string());
  } else {
    log_debug("lost {}: {}", description, error.to_string());
  }
}

}  // namespace rollfs
