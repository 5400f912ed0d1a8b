#include "base/block_hash.h"

// The static library of xxHash lacks the selection of an instruction set at run time.
#define XXH_INLINE_ALL
#include <xxhash.h>

namespace rollfs {

uint64_t detail::compute_block_hash_baseline(ByteSpan bytes, uint64_t seed) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

uint64_t compute_block_hash(ByteSpan bytes, uint64_t seed) {
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx2")) {
    return detail::compute_block_hash_avx2(bytes, seed);
  }
#endif
  return detail::compute_block_hash_baseline(bytes, seed);
}

}  // namespace rollfs
