// The hash function behind the checksums of blocks.
#pragma once

#include <cstdint>

#include "base/bytes.h"

namespace rollfs {

// Returns the XXH3-64 of `bytes`. A CRC does not suit user data: all pages that end in their own
// CRC32C have the same one.
uint64_t compute_block_hash(ByteSpan bytes, uint64_t seed);

namespace detail {
// The variants for one instruction set each. They return the same values.
uint64_t compute_block_hash_baseline(ByteSpan bytes, uint64_t seed);
uint64_t compute_block_hash_avx2(ByteSpan bytes, uint64_t seed);  // Only on x86-64.
}  // namespace detail

}  // namespace rollfs
