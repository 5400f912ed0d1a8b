#include "rpc/handshake.h"

#include <sodium.h>

#include "base/log.h"
#include "base/probe.h"
#include "rpc/wire_format.h"

namespace rollfs {
namespace {

// Makes the proof of one end useless as a proof of the other.
enum class Role : char { kClient = 'C', kServer = 'S' };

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

template <Packed T>
Task<Result<T>> receive_packed(Connection& connection, const char* name) {
  const Buffer frame = CO_TRY(co_await connection.receive());
  co_return decode_peer_frame<T>(frame, name);
}

}  // namespace

Task<Result<std::unique_ptr<Connection>>> connect_to_peer(Environment environment, Secret secret,
                                                          Address address) {
  std::unique_ptr<Connection> connection =
      CO_TRY(co_await environment.network.connect(std::move(address)));
  ClientGreeting client;
  environment.random.fill_bytes(client.nonce);
  connection->send({encode_peer_frame(client)});

  const auto server =
      CO_TRY(co_await receive_packed<ServerGreeting>(*connection, "server greeting"));
  CO_TRY(verify_proof(server.proof, secret, {Role::kServer, client, server.nonce}));
  connection->send(
      {encode_peer_frame(compute_proof(secret, {Role::kClient, client, server.nonce}))});
  connection->set_frame_size_limit(kMaxPeerFrameSize);
  co_return connection;
}

Task<Result<>> authenticate_peer(Connection& accepted, Random& random, Secret secret) {
  const auto client = CO_TRY(co_await receive_packed<ClientGreeting>(accepted, "client greeting"));
  if (client.magic != kPeerMagic) {
    co_return make_error(EPROTO, "client greeting does not start with {}",
                         as_text(as_bytes(kPeerMagic)));
  }
  ServerGreeting server;
  random.fill_bytes(server.nonce);
  server.proof = compute_proof(secret, {Role::kServer, client, server.nonce});
  accepted.send({encode_peer_frame(server)});

  const auto proof = CO_TRY(co_await receive_packed<Proof>(accepted, "client proof"));
  CO_TRY(verify_proof(proof, secret, {Role::kClient, client, server.nonce}));
  accepted.set_frame_size_limit(kMaxPeerFrameSize);
  co_return {};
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
