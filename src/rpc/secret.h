// The credential of the peer protocol.
#pragma once

#include <array>
#include <cstddef>
#include <optional>

namespace rollfs {

// Stored in the superblock, so access to the disk is the only credential.
using Secret = std::array<std::byte, 32>;

struct PeerCredentials {
  Secret secret{};
  // During a rotation, a client also accepts a server that proves this one.
  std::optional<Secret> other_secret;
  bool requires_encryption = false;
};

}  // namespace rollfs
