// The golden bytes and the validation of the log of format 2.
#include "format/format_fixture.h"
#include "format/log_compression.h"
#include "format/log_sector.h"
#include "support/hex.h"
#include "support/result_matchers.h"

namespace rollfs {
namespace {

class LogFormatTest : public FormatTest {
 protected:
  static constexpr SlotIndex kSlot = 1;
};

TEST_F(LogFormatTest, HeaderMatchesGoldenBytes) {
  const LogHeader header{0x11, 0x1200, 0x13, {{0x14, 0x15}}, 0x16, true, parse_hex("abcd")};
  const Bytes golden = parse_hex(
      "1100000000000000 0012000000000000 1300000000000000 1600000000000000 01 01 1400000000000000 "
      "1500000000000000 abcd");
  EXPECT_EQ(encode_log_header(header), golden);
  EXPECT_EQ(decode_log_header({MetadataType::kLogHeader, 0, golden}, superblock_), header);
  for (const size_t size : {25, 33, 49}) {
    const ByteSpan prefix = ByteSpan(golden).first(size);
    EXPECT_EQ(get_error_code(decode_log_header(
                  {MetadataType::kLogHeader, 0, {prefix.begin(), prefix.end()}}, superblock_)),
              kErrorCorrupt);
  }
}

TEST_F(LogFormatTest, ClosedHeaderOfFormat1StoresTheLastReplayInItsTail) {
  const LogHeader header{.replays = {{0x7000, 0x15}}};
  const Bytes golden = parse_hex("0000000000000000 0070000000000000 1600000000000000");
  EXPECT_EQ(encode_log_header(header), golden);
  EXPECT_EQ(decode_log_header({MetadataType::kLogHeader, 0, golden}, superblock_), header);
}

TEST_F(LogFormatTest, EntryMatchesGoldenBytes) {
  const LogEntry entry{.log_id = 0x11,
                       .sequence = 0x13,
                       .durable_sequence = 0x12,
                       .protocol_version = {1, 3},
                       .retained_sectors = log_entry_.updates,
                       .hashed_blocks = {{0x2000, {0x21, 0x22}}},
                       .parity = parse_hex(fmt::format("{:0<1024}", "3132"))};
  const Bytes golden = parse_hex(
      "fbed1049 68020000 8877665544332211 1100000000000000 1300000000000000 1200000000000000 "
      "01000300 00000000 00000000 0100 0100 0032200100000000 0201000000000000 0800 0200 abcd "
      "0020000000000000 0200 2100000000000000 2200000000000000 " +
      fmt::format("{:0<1024}", "3132"));
  EXPECT_EQ(encode_unpadded_log_entry(entry, superblock_), golden);
  EXPECT_EQ(get_max_entry_size(entry), golden.size());
  EXPECT_EQ(require_value(decode_log_entry(golden, entry.log_id, superblock_))
                .value_or(DecodedLogEntry{})
                .entry,
            entry);
}

// The compressor may choose other bytes, so only the decoding is fixed.
TEST_F(LogFormatTest, CompressedEntryDecodesFromGoldenBytesUnlessItIsTruncated) {
  const LogEntry entry{.log_id = 0x11,
                       .sequence = 0x13,
                       .durable_sequence = 0x12,
                       .protocol_version = {1, 4},
                       .embedded_blocks = {{0x2000, Bytes(kBlockSize, std::byte{0x31})}}};
  const Bytes golden = parse_hex(
      "28b52ffd 60 420f 6d0100 f8 9da12763 42100000 8877665544332211 "
      "110013001200010004002000010031 "
      "061000fcf743c0870c3cb0210c");
  EXPECT_EQ(require_value(decode_stored_log_entry(golden, entry.log_id, superblock_)), entry);
  // This is the decoder of release 1.3.1.
  EXPECT_FALSE(require_value(decode_log_entry(golden, entry.log_id, superblock_)));
  for (size_t size = 0; size < golden.size(); ++size) {
    EXPECT_FALSE(require_value(
        decode_stored_log_entry(ByteSpan(golden).first(size), entry.log_id, superblock_)));
  }
}

TEST_F(LogFormatTest, EntryWithEmbeddedBlocksOutsideTheGroupsIsMalformed) {
  const LogEntry entry{.log_id = 0x11, .sequence = 1, .embedded_blocks = {{1, Bytes(kBlockSize)}}};
  const Bytes frame = compress_log_entry(encode_unpadded_log_entry(entry, superblock_));
  EXPECT_EQ(get_error_code(decode_stored_log_entry(frame, entry.log_id, superblock_)),
            kErrorCorrupt);
}

TEST_F(LogFormatTest, SectorMatchesGoldenBytes) {
  Bytes entry(488);
  append_bytes(entry, parse_hex("abcd"));
  const Bytes golden = parse_hex("159fd95a 1100000000000000 0018000000000000 0100 0300 " +
                                 fmt::format("{:0<976}", "abcd"));
  const Bytes sectors = encode_log_sectors(entry, 0x1600, log_header_, superblock_, kSlot);
  EXPECT_EQ(Bytes(sectors.begin() + 512, sectors.end()), golden);
  const LogSector sector =
      decode_log_sector(golden, 0x1800, superblock_, kSlot).value_or(LogSector{});
  EXPECT_EQ(std::tuple(sector.log_id, sector.position, sector.entry_position, sector.tail_position),
            std::tuple(0x11U, 0x1800U, 0x1600U, 0x1200U));
}

TEST_F(LogFormatTest, SectorIsInvalidWithAFlippedBitOrAtAnotherLocation) {
  Bytes sector = encode_log_sectors(as_bytes("entry"), 0x1200, log_header_, superblock_, kSlot);
  for (size_t bit = 0; bit < sector.size() * 8; ++bit) {
    flip_bit(sector, bit);
    ASSERT_FALSE(decode_log_sector(sector, 0x1200, superblock_, kSlot)) << "bit " << bit;
    flip_bit(sector, bit);
  }
  EXPECT_TRUE(decode_log_sector(sector, 0x1200, superblock_, kSlot));
  EXPECT_FALSE(decode_log_sector(sector, 0x1400, superblock_, kSlot));
  EXPECT_FALSE(decode_log_sector(sector, 0x1200, superblock_, kSlot + 1));
  ++superblock_.volume_id;
  EXPECT_FALSE(decode_log_sector(sector, 0x1200, superblock_, kSlot));
}

}  // namespace
}  // namespace rollfs
