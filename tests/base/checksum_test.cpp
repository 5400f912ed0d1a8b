#include "base/checksum.h"

#include <gtest/gtest.h>

#include <boost/crc.hpp>
#include <random>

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

}  // namespace
}  // namespace rollfs
