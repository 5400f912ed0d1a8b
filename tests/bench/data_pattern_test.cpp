#include "bench/bench_fixture.h"

namespace rollfs {
namespace {

constexpr uint64_t kKey = 0x0123456789abcdef;

Bytes make_pattern(uint64_t key, uint64_t offset, size_t size) {
  Bytes data(size);
  generate_pattern(key, offset, data);
  return data;
}

TEST(DataPatternTest, RangeEqualsPartOfWholePattern) {
  const Bytes whole = make_pattern(kKey, 0, 9000);
  EXPECT_EQ(make_pattern(kKey, 4096, 1003), Bytes(whole.begin() + 4096, whole.begin() + 5099));
  EXPECT_OK(verify_pattern(kKey, 4096, ByteSpan(whole).subspan(4096, 1003)));
}

TEST(DataPatternTest, DetectsFlippedBitAtEveryOffset) {
  for (size_t offset = 0; offset < 203; ++offset) {
    Bytes data = make_pattern(kKey, 64, 203);
    data[offset] ^= std::byte{1} << (offset % 8);
    expect_wrong_data(verify_pattern(kKey, 64, data), fmt::format("offset {} ", 64 + offset));
  }
}

TEST(DataPatternTest, DetectsMisplacedForeignAndZeroBlocks) {
  expect_wrong_data(verify_pattern(kKey, 0, make_pattern(kKey, 4 * kGiB, 512)), "offset");
  expect_wrong_data(verify_pattern(kKey, 0, make_pattern(kKey + 1, 0, 512)), "offset 0 ");
  expect_wrong_data(verify_pattern(kKey, 0, Bytes(512)), "offset 0 ");
}

}  // namespace
}  // namespace rollfs
