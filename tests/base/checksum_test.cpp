#include "base/checksum.h"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include <boost/crc.hpp>
#include <random>

#include "base/scope_exit.h"
#include "base/units.h"

namespace rollfs {
namespace {

TEST(ChecksumTest, MatchesAnotherImplementationAtEverySizeAndAlignment) {
  std::mt19937 random(1);
  Bytes bytes(4200);
  std::ranges::generate(bytes, [&] { return static_cast<std::byte>(random()); });
  boost::crc_optimal<32, 0x1edc6f41, 0xffffffff, 0xffffffff, true, true> expected;
  for (size_t size = 1; size <= bytes.size(); ++size) {
    expected.process_byte(static_cast<uint8_t>(bytes[size - 1]));
    const ByteSpan input = ByteSpan(bytes).first(size);
    const size_t prefix_size = size % 11;
    const uint32_t prefix_checksum = compute_checksum(input.first(prefix_size));
    ASSERT_EQ(compute_checksum(input.subspan(prefix_size), prefix_checksum), expected.checksum())
        << "size " << size;
  }
}

TEST(ChecksumTest, CoversAllOfAnInputWhoseSizeExceedsAnInt) {
  constexpr size_t kSize = (4 * kGiB) + 16;
  // Reading the mapping allocates no memory.
  void* const memory =
      ::mmap(nullptr, kSize, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  ASSERT_NE(memory, MAP_FAILED);
  const ScopeExit unmap([&] { ::munmap(memory, kSize); });
  ::madvise(memory, kSize, MADV_HUGEPAGE);
  const ByteSpan input(static_cast<const std::byte*>(memory), kSize);
  uint32_t expected = 0;
  for (size_t offset = 0; offset < kSize; offset += kGiB) {
    expected = compute_checksum(input.subspan(offset, std::min(kGiB, kSize - offset)), expected);
  }
  EXPECT_EQ(compute_checksum(input), expected);
}

}  // namespace
}  // namespace rollfs
