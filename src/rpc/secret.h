// The credential of the peer protocol.
#pragma once

#include <array>
#include <cstddef>

namespace rollfs {

// Stored in the superblock, so access to the disk is the only credential.
using Secret = std::array<std::byte, 32>;

}  // namespace rollfs
