#include "disk/handshake.h"

#include <fcntl.h>
#include <sodium.h>

#include <boost/algorithm/string/split.hpp>
#include <cstdlib>

#include "base/file_descriptor.h"
#include "runtime/combinators.h"

namespace rollfs {
namespace {

constexpr std::string_view kScheme = "tcp://";
constexpr size_t kMinKeyFileSize = 16;
constexpr size_t kMaxKeyFileSize = 4 * kKiB;
// Prefixes of the authenticated bytes, so that one side's message is never valid as the other's.
constexpr std::string_view kClientRole = "client";
constexpr std::string_view kServerRole = "server";

// Returns `message`, preceded by its authenticator under the nonce that the receiver chose.
Buffer sign_message(const DiskAccessKey& key, std::string_view role, const DiskNonce& nonce,
                    ByteSpan message) {
  Bytes input;
  append_bytes(input, as_bytes(role));
  append_bytes(input, nonce);
  append_bytes(input, message);
  Buffer output = Buffer::allocate(sizeof(DiskAuthenticator) + message.size());
  crypto_auth(reinterpret_cast<unsigned char*>(output.get_mutable_span().data()),
              reinterpret_cast<const unsigned char*>(input.data()), input.size(), key.data());
  std::ranges::copy(message, output.get_mutable_span().last(message.size()).begin());
  return output;
}

// The inverse of sign_message().
Result<ByteSpan> verify_message(const DiskAccessKey& key, std::string_view role,
                                const DiskNonce& nonce, ByteSpan signed_message) {
  if (signed_message.size() >= sizeof(DiskAuthenticator)) {
    const ByteSpan message = signed_message.subspan(sizeof(DiskAuthenticator));
    const Buffer expected = sign_message(key, role, nonce, message);
    if (sodium_memcmp(expected.get_span().data(), signed_message.data(), expected.size()) == 0) {
      return message;
    }
  }
  return make_error(EACCES,
                    "authentication of the {} failed: client and server need the same key file "
                    "(ROLLFS_DISK_KEY_FILE), or both none",
                    role);
}

Result<DiskChallenge> decode_challenge(const Buffer& frame) {
  const auto challenge = ByteReader(frame.get_span()).read<DiskChallenge>();
  if (frame.size() < sizeof(DiskChallenge) || challenge.magic != kDiskProtocolMagic) {
    return make_error(EPROTO, "the peer is not a rollfs disk server");
  }
  if (challenge.version != kDiskProtocolVersion) {
    return make_error(EPROTO, "the server uses disk protocol {}, the client {}",
                      challenge.version.value(), kDiskProtocolVersion);
  }
  return challenge;
}

Task<Result<DiskConnection>> log_in(Environment environment, DiskEndpoint endpoint,
                                    DiskClientIdentity identity) {
  std::unique_ptr<Connection> connection =
      CO_TRY(co_await environment.network.connect(endpoint.address));
  const Buffer challenge_frame = CO_TRY(co_await connection->receive());
  const DiskChallenge challenge = CO_TRY(decode_challenge(challenge_frame));

  DiskLogin login{.initiator = identity.initiator, .lane = identity.lane};
  environment.random.fill_bytes(login.nonce);
  Bytes message;
  append_packed(message, login);
  append_bytes(message, as_bytes(identity.label));
  connection->send({sign_message(endpoint.key, kClientRole, challenge.nonce, message)});

  const Buffer response_frame = CO_TRY(co_await connection->receive());
  const DiskResponse response = CO_TRY(decode_disk_response(response_frame));
  const Buffer payload = CO_TRY(response.result);
  const ByteSpan verified =
      CO_TRY(verify_message(endpoint.key, kServerRole, login.nonce, payload.get_span()));
  ByteReader reader(verified);
  const auto description = reader.read<DiskDescription>();
  const PortRole role = reader.get_remaining().empty() ? PortRole() : reader.read<PortRole>();
  if (!reader.is_complete() || description.sector_size == 0) {
    co_return make_error(EPROTO, "malformed disk description of {} bytes", verified.size());
  }
  connection->set_frame_size_limit(kMaxDiskFrameSize);
  co_return DiskConnection{std::move(connection), description, role};
}

}  // namespace

Result<DiskAccessKey> load_disk_access_key(std::string key_file) {
  CHECK(sodium_init() >= 0);
  if (const char* variable = secure_getenv("ROLLFS_DISK_KEY_FILE");
      key_file.empty() && variable != nullptr) {
    key_file = variable;
  }
  DiskAccessKey key{};
  if (key_file.empty()) {
    return key;
  }
  const FileDescriptor file(::open(key_file.c_str(), O_RDONLY | O_CLOEXEC));
  std::array<unsigned char, kMaxKeyFileSize + 1> contents{};
  const ssize_t size = file.is_valid() ? ::read(file.get(), contents.data(), contents.size()) : -1;
  if (size < 0) {
    return make_system_error("cannot read key file {}", key_file);
  }
  if (std::cmp_less(size, kMinKeyFileSize) || std::cmp_greater(size, kMaxKeyFileSize)) {
    return make_error(EINVAL, "key file {} must have between {} and {} bytes", key_file,
                      kMinKeyFileSize, kMaxKeyFileSize);
  }
  crypto_hash_sha256(key.data(), contents.data(), size);
  return key;
}

Result<std::vector<Address>> parse_disk_url(std::string_view url) {
  if (url.starts_with('/')) {
    return make_error(ENOTSUP, "disk {}: block devices are not supported yet; use tcp://HOST:PORT",
                      url);
  }
  if (!url.starts_with(kScheme)) {
    return make_error(EINVAL, "invalid disk '{}': expected tcp://HOST:PORT", url);
  }
  std::vector<std::string> parts;
  boost::split(parts, url.substr(kScheme.size()), [](char letter) { return letter == '+'; });
  std::vector<Address> addresses;
  addresses.reserve(parts.size());
  for (const std::string& part : parts) {
    addresses.push_back(TRY(parse_address(part)));
  }
  return addresses;
}

std::string format_disk_url(std::span<const Address> addresses) {
  std::string url(kScheme);
  for (const Address& address : addresses) {
    url += (&address == addresses.data() ? "" : "+") + address.to_string();
  }
  return url;
}

Result<std::vector<DiskEndpoint>> resolve_disk_endpoints(const std::string& url,
                                                         const std::string& key_file) {
  const std::vector<Address> addresses = TRY(parse_disk_url(url));
  const DiskAccessKey key = TRY(load_disk_access_key(key_file));
  std::vector<DiskEndpoint> endpoints;
  endpoints.reserve(addresses.size());
  for (const Address& address : addresses) {
    endpoints.push_back({address, key});
  }
  return endpoints;
}

Task<Result<DiskConnection>> connect_to_disk(Environment environment, DiskEndpoint endpoint,
                                             DiskClientIdentity identity) {
  Result<DiskConnection> result = co_await run_with_timeout(
      environment.loop, kDiskHandshakeTimeout, log_in(environment, endpoint, std::move(identity)));
  if (!result) {
    co_return add_context(result.error(), "cannot open disk tcp://" + endpoint.address.to_string());
  }
  co_return result;
}

Task<Result<VerifiedDiskLogin>> receive_disk_login(Connection& connection, Random& random,
                                                   DiskAccessKey key) {
  DiskChallenge challenge;
  random.fill_bytes(challenge.nonce);
  connection.send({Buffer::copy_from(as_bytes(challenge))});

  const Buffer frame = CO_TRY(co_await connection.receive());
  const ByteSpan message =
      CO_TRY(verify_message(key, kClientRole, challenge.nonce, frame.get_span()));
  ByteReader reader(message);
  const auto login = reader.read<DiskLogin>();
  const std::string_view label = as_text(reader.get_remaining());
  if (reader.has_failed() || static_cast<size_t>(login.lane) >= kDiskLaneCount) {
    co_return make_error(EPROTO, "malformed login of {} bytes for lane {}", message.size(),
                         static_cast<int>(login.lane));
  }
  if (label.size() > kMaxDiskLabelSize) {
    co_return make_error(EINVAL, "initiator label of {} bytes exceeds {} bytes", label.size(),
                         kMaxDiskLabelSize);
  }
  co_return VerifiedDiskLogin{{login.initiator, login.lane, std::string(label)}, login.nonce};
}

Buffer encode_disk_login_result(const DiskAccessKey& key, const VerifiedDiskLogin& login,
                                const DiskDescription& description, PortRole role) {
  Bytes message;
  append_packed(message, description);
  // A client that does not know several ports then refuses the login.
  if (role != PortRole()) {
    append_packed(message, role);
  }
  return sign_message(key, kServerRole, login.client_nonce, message);
}

}  // namespace rollfs
