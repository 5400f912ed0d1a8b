// Both sides of the mutual challenge-response authentication that starts a disk connection.
#pragma once

#include <memory>
#include <string>

#include "disk/protocol.h"
#include "runtime/environment.h"

namespace rollfs {

// All zeros if no key is configured. Client and server must have the same value.
using DiskAccessKey = std::array<unsigned char, 32>;

// Derives the key from the contents of `key_file` or, if that is empty, of the file named by
// ROLLFS_DISK_KEY_FILE.
Result<DiskAccessKey> load_disk_access_key(std::string key_file);

struct DiskEndpoint {
  Address address;
  DiskAccessKey key{};
};

// `url` is tcp://HOST:PORT, followed by +HOST:PORT for each further port of the stand-in.
Result<std::vector<Address>> parse_disk_url(std::string_view url);
std::string format_disk_url(std::span<const Address> addresses);
Result<std::vector<DiskEndpoint>> resolve_disk_endpoints(const std::string& url,
                                                         const std::string& key_file);

struct DiskClientIdentity {
  InitiatorId initiator{};
  DiskLane lane = DiskLane::kSmall;
  std::string label;
};

struct DiskConnection {
  std::unique_ptr<Connection> connection;
  DiskDescription description;
  PortRole role;
};

// Connects and logs in within kDiskHandshakeTimeout. On success, no command of an earlier
// connection with the same initiator and lane can execute any more.
Task<Result<DiskConnection>> connect_to_disk(Environment environment, DiskEndpoint endpoint,
                                             DiskClientIdentity identity);

struct VerifiedDiskLogin {
  DiskClientIdentity identity;
  DiskNonce client_nonce{};
};

// Sends a challenge and verifies the answer. Has no timeout of its own.
Task<Result<VerifiedDiskLogin>> receive_disk_login(Connection& connection, Random& random,
                                                   DiskAccessKey key);
// Returns the payload of the response that accepts `login`.
Buffer encode_disk_login_result(const DiskAccessKey& key, const VerifiedDiskLogin& login,
                                const DiskDescription& description, PortRole role);

}  // namespace rollfs
