// The regions of a volume never overlap, at any size.
#include "format/format_fixture.h"

namespace rollfs {
namespace {

constexpr uint64_t k200Terabytes = 200'000'000'000'000;

// `sector_size` is the parameter.
class LayoutTest : public testing::TestWithParam<uint32_t> {
 protected:
  static void check_regions(const Superblock& layout) {
    const SlotIndex last_slot = layout.slot_count - 1;
    const GroupIndex last_group = layout.group_count - 1;
    const uint64_t sector_size = layout.sector_size;
    uint64_t previous_end = kSuperblockSize;
    const auto expect_next = [&](uint64_t offset, uint64_t size, uint64_t alignment) {
      EXPECT_GE(offset, previous_end);
      EXPECT_EQ(offset % alignment, 0);
      previous_end = offset + size;
    };
    expect_next(layout.get_view_offset(0), kViewCopySize, kBlockSize);
    expect_next(layout.get_view_offset(1), kViewCopySize, kBlockSize);
    expect_next(layout.get_heartbeat_offset(0), layout.slot_count * sector_size, sector_size);
    expect_next(layout.get_slot_header_offset(0), layout.slot_count * sector_size, sector_size);
    for (const SlotIndex slot : {SlotIndex{0}, SlotIndex{1}, last_slot}) {
      expect_next(layout.get_log_offset(slot), layout.log_size, kMiB);
      expect_next(layout.get_slot_table_offset(slot), layout.slot_table_size, kMiB);
    }
    for (const GroupIndex group : {0U, 1U, last_group}) {
      expect_next(layout.get_group_offset(group), sector_size, kBlockSize);
      for (const UnitKind kind : {UnitKind::kRecord, UnitKind::kBlock}) {
        const uint64_t sector_count = layout.get_bitmap_sector_count(kind);
        EXPECT_GE(sector_count * layout.get_bits_per_bitmap_sector(),
                  layout.get_units_per_group(kind));
        expect_next(layout.get_bitmap_offset(group, kind, 0), sector_count * sector_size,
                    sector_size);
      }
      expect_next(layout.get_record_offset(layout.get_first_unit(group, UnitKind::kRecord)),
                  layout.records_per_group * sector_size, kBlockSize);
      expect_next(layout.get_first_unit(group, UnitKind::kBlock) * kBlockSize,
                  layout.blocks_per_group * kBlockSize, kBlockSize);
    }
    EXPECT_LE(previous_end, layout.volume_size);
    EXPECT_GT(previous_end, layout.volume_size - layout.volume_size / 1000);
  }

  static void check_address_validation(const Superblock& layout) {
    for (const GroupIndex group : {0U, layout.group_count - 1}) {
      const BlockNumber first = layout.get_first_unit(group, UnitKind::kBlock);
      const uint64_t count = layout.blocks_per_group;
      EXPECT_EQ(layout.get_group_of(UnitKind::kBlock, first + count - 1), group);
      EXPECT_TRUE(layout.is_valid_block_range(first, count));
      EXPECT_FALSE(layout.is_valid_block_range(first, count + 1));
      EXPECT_FALSE(layout.is_valid_block_range(first, 0));
      EXPECT_FALSE(layout.is_valid_block_range(first + 1, UINT64_MAX));
      EXPECT_FALSE(layout.is_valid_block_range(first - 1, 1));
      EXPECT_FALSE(layout.is_valid_block_range(first + count, 1));
    }
    const uint64_t record_count = layout.records_per_group * layout.group_count;
    EXPECT_FALSE(layout.is_valid_record(0));
    EXPECT_TRUE(layout.is_valid_record(record_count - 1));
    EXPECT_FALSE(layout.is_valid_record(record_count));
  }
};

INSTANTIATE_TEST_SUITE_P(SectorSizes, LayoutTest, testing::Values(512, 4096));

TEST_P(LayoutTest, RegionsAreAlignedAndDisjointAndFillTheDevice) {
  std::vector<uint64_t> sizes = {kTiB - GetParam(), kTiB, k200Terabytes, 4096 * kTiB};
  for (uint64_t size = 64 * kMiB; size < 4096 * kTiB; size += round_up(size / 7, GetParam())) {
    sizes.push_back(size);
  }
  for (const uint64_t size : sizes) {
    SCOPED_TRACE(size);
    const Superblock layout = require_value(plan_layout(size, GetParam()));
    check_regions(layout);
    check_address_validation(layout);
    EXPECT_EQ(require_value(decode_superblock(encode_superblock(layout))), layout);
  }
}

TEST_P(LayoutTest, VolumeOf200TerabytesFitsALargeCluster) {
  const Superblock layout = require_value(plan_layout(k200Terabytes, GetParam()));
  EXPECT_GE(layout.slot_count, 1024);
  EXPECT_GE(layout.records_per_group * layout.group_count, 40'000'000);
  EXPECT_GT(layout.blocks_per_group * layout.group_count * kBlockSize, k200Terabytes / 100 * 99);
}

TEST_P(LayoutTest, RejectsUnsupportedDevices) {
  EXPECT_EQ(get_error_code(plan_layout(64 * kMiB - GetParam(), GetParam())), EINVAL);
  EXPECT_EQ(get_error_code(plan_layout(4096 * kTiB + GetParam(), GetParam())), EINVAL);
  EXPECT_EQ(get_error_code(plan_layout(kGiB, GetParam() * 2)), EINVAL);
}

TEST_P(LayoutTest, RecordsHaveTheDocumentedCapacities) {
  const Superblock layout = require_value(plan_layout(kGiB, GetParam()));
  const bool is_small = GetParam() == 512;
  EXPECT_EQ(get_inode_root_capacity(layout), is_small ? 18 : 197);
  EXPECT_EQ(get_index_root_capacity(layout), is_small ? 20 : 199);
  EXPECT_EQ(get_bucket_inline_capacity(layout), is_small ? 464 : 4048);
  EXPECT_EQ(get_entries_per_slot_sector(layout), is_small ? 30 : 254);
  EXPECT_EQ(get_extent_capacity(kBlockSize - kEnvelopeSize), 203);
}

}  // namespace
}  // namespace rollfs
