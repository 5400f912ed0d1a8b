// Encoding, buffers and checksums.
#include "base/bytes.h"

#include <gtest/gtest.h>

#include <csignal>

#include "base/buffer.h"
#include "base/checksum.h"

namespace rollfs {
namespace {

using std::string_view_literals::operator""sv;

TEST(BytesTest, EncodesAndDecodesLittleEndian) {
  Bytes bytes;
  append_packed(bytes, Le16(0x0102));
  append_packed(bytes, Le32(0x03040506));
  EXPECT_EQ(as_text(bytes), "\x02\x01\x06\x05\x04\x03");

  ByteReader reader(bytes);
  EXPECT_EQ(reader.read<Le16>(), 0x0102);
  EXPECT_FALSE(reader.is_complete());
  EXPECT_EQ(reader.read<Le32>(), 0x03040506);
  EXPECT_TRUE(reader.is_complete());
}

TEST(BytesTest, ReadPastEndYieldsZerosAndFailsPermanently) {
  ByteReader reader(as_bytes("abc"sv));
  EXPECT_EQ(reader.read<Le32>(), 0);
  EXPECT_EQ(reader.read<Le16>(), 0);
  EXPECT_TRUE(reader.has_failed());
  EXPECT_FALSE(reader.is_complete());
}

TEST(BufferTest, SliceOutlivesOriginalAndCopyIsPaddedWithZeros) {
  const Buffer slice = Buffer::copy_from(as_bytes("abc"sv), 5).slice(1, 4);
  EXPECT_EQ(as_text(slice.get_span()), "bc\0\0"sv);
  EXPECT_EQ(get_total_size({slice, Buffer(), slice}), 8);
}

TEST(BufferDeathTest, SliceOutOfRangeAborts) {
  EXPECT_EXIT(std::ignore = Buffer::allocate(4).slice(2, SIZE_MAX),
              testing::KilledBySignal(SIGABRT), "");
}

TEST(ChecksumTest, MatchesCrc32cCheckValueWholeAndInParts) {
  EXPECT_EQ(compute_checksum(as_bytes("123456789"sv)), 0xe3069283);
  EXPECT_EQ(compute_checksum(as_bytes("6789"sv), compute_checksum(as_bytes("12345"sv))),
            0xe3069283);
  EXPECT_EQ(compute_checksum({}), 0);
}

}  // namespace
}  // namespace rollfs
