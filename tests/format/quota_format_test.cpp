// The golden bytes of the quota structures.
#include <gtest/gtest.h>

#include "format/quota.h"
#include "format/system_files.h"
#include "support/hex.h"

namespace rollfs {
namespace {

const QuotaKey kProject{QuotaType::kProject, 0x11};

Superblock make_superblock() { return plan_layout(kGiB, 512).value(); }

TEST(QuotaFormatTest, SlotEntry) {
  const QuotaCounter counter{kProject, 1, -3};
  const SlotEntry golden{SlotEntryKind{8}, 0xffff'ffff'ffff'ffd9, 0x11};
  EXPECT_EQ(encode_quota_counter(counter), golden);
  EXPECT_EQ(decode_quota_counter(golden), counter);
  EXPECT_EQ(decode_quota_counter({SlotEntryKind{8}, 0xc}), std::nullopt);
}

TEST(QuotaFormatTest, TableNode) {
  const QuotaNode node{{{kProject, {{1, 2}, {3, -1}, 5}}}, {0, 0x21}};
  const Bytes golden = parse_hex(
      "0000000000000000 2100000000000000 0000000000000000 0000000000000000"
      "02 11000000 010000000000 020000000000 030000000000 ffffffffffff 05000000");
  const Metadata record{MetadataType{18}, 0, golden};
  EXPECT_EQ(encode_quota_record(9, {}, node), record);
  EXPECT_EQ(decode_quota_record(9, record, make_superblock()), node);
  EXPECT_FALSE(decode_quota_node(ByteSpan(golden).first(golden.size() - 1), make_superblock()));

  Bytes system_payload(96);
  append_bytes(system_payload, golden);
  EXPECT_EQ(encode_quota_record(kSystemRecord, {}, node).payload, system_payload);
}

TEST(QuotaFormatTest, Limits) {
  const QuotaLimits limits{{{kProject, {{1, kUnlimited}, {0x21, 0x22}}}},
                           ProjectAssignment{3, 0x11, {0x21, 0x22}, {{0x31, 0x32}}}};
  const Bytes golden = parse_hex(
      "01000000 02 11000000 010000000000 000000000040 2100000000000000 22000000"
      "03000000 11000000 2100000000000000 22000000 3100000000000000 32000000");
  EXPECT_EQ(encode_quota_limits(limits), golden);
  EXPECT_EQ(decode_quota_limits(golden, make_superblock()), limits);
  EXPECT_FALSE(decode_quota_limits(ByteSpan(golden).first(golden.size() - 1), make_superblock()));
}

}  // namespace
}  // namespace rollfs
