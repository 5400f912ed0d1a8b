// The checksum of every disk and wire format.
#pragma once

#include <cstdint>

#include "base/bytes.h"

namespace rollfs {

// Returns the CRC32C of `bytes`. Pass the checksum of a prefix as `prefix_checksum` to extend it.
uint32_t compute_checksum(ByteSpan bytes, uint32_t prefix_checksum = 0);

}  // namespace rollfs
