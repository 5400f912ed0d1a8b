#include "base/block_hash.h"

#include <gtest/gtest.h>

namespace rollfs {
namespace {

// The expected values are those of XXH3_64bits_withSeed() in libxxhash 0.8.1.
TEST(BlockHashTest, EachVariantMatchesTheLibraryAtEveryAlignment) {
  constexpr size_t kSize = 4096;
  for (size_t offset = 0; offset < 64; ++offset) {
    Bytes bytes(offset + kSize);
    for (size_t index = 0; index < kSize; ++index) {
      bytes[offset + index] = static_cast<std::byte>(index % 251);
    }
    for (const auto compute_hash : {&compute_block_hash, &detail::compute_block_hash_baseline}) {
      EXPECT_EQ(compute_hash(ByteSpan(bytes).last(kSize), 0), 0x7135ffa504f1bc71);
      EXPECT_EQ(compute_hash(ByteSpan(bytes).last(kSize), 0x0123456789abcdef), 0x1d9c372ee81ca59c);
    }
  }
}

}  // namespace
}  // namespace rollfs
