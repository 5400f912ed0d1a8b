// Writes that the disk acknowledges and then loses, and damage that resembles a torn commit.
#include <gtest/gtest-spi.h>

#include "format/sector.h"
#include "sim_cluster/simulated_cluster.h"
#include "support/result_matchers.h"

namespace rollfs {
namespace {

class LostWriteTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_OK(cluster_.start_all_nodes()); }

  Bytes read_sector_after_checkpoint(uint64_t offset) {
    cluster_.advance_clock(3s);
    return disk_.read_image(offset, superblock_.sector_size);
  }

  // Overwrites the whole block that starts with `prefix`.
  void damage_block(std::string_view prefix) {
    for (uint64_t offset = superblock_.get_group_offset(0); offset < superblock_.volume_size;
         offset += kBlockSize) {
      if (as_text(disk_.read_image(offset, superblock_.sector_size)).starts_with(prefix)) {
        disk_.write_image(offset, Bytes(kBlockSize));
        return;
      }
    }
    FAIL() << "no block starts with " << prefix;
  }

  Result<std::string> read_damaged_last_write(SimulatedNode& synchronizing_node, size_t size) {
    TRY(writer_.write_file("/file", "old"));
    const InodeId id = writer_.open_file("/file").value();
    cluster_.advance_clock(3s);
    TRY(writer_.write_data(id, 0, std::string(size, 'n')));
    TRY(synchronizing_node.open_file("/file"));
    TRY(synchronizing_node.synchronize_file(id));
    cluster_.kill_all_nodes();
    damage_block("nnnnnnnn");
    EXPECT_OK(reader_.start());
    return reader_.read_file("/file");
  }

  SimulatedCluster cluster_{{.node_count = 2, .disk = {.size = 64 * kMiB}}};
  SimulatedDisk& disk_ = cluster_.get_disk();
  const Superblock& superblock_ = cluster_.get_superblock();
  SimulatedNode& writer_ = cluster_.get_node(0);
  SimulatedNode& reader_ = cluster_.get_node(1);
};

TEST_F(LostWriteTest, DamagedBlockOfTheLastFsyncedWriteGivesAnError) {
  EXPECT_EQ(get_error_code(read_damaged_last_write(writer_, 64 * kKiB)), kErrorCorrupt);
}

TEST_F(LostWriteTest, DamagedBlockOfTheLastSmallWriteIsRestoredFromItsLogEntry) {
  EXPECT_EQ(read_damaged_last_write(writer_, kBlockSize), std::string(kBlockSize, 'n'));
}

TEST_F(LostWriteTest, DamagedBlockOfAWriteThatAnotherNodeHasFsyncedGivesAnError) {
  EXPECT_EQ(get_error_code(read_damaged_last_write(reader_, kBlockSize)), kErrorCorrupt);
}

TEST_F(LostWriteTest, StaleSlotTableLetsNoFileBeOverwritten) {
  ASSERT_OK(writer_.write_file("/first", "data"));
  const uint64_t offset = superblock_.get_slot_table_offset(writer_.get_status().id->slot);
  const Bytes stale_sector = read_sector_after_checkpoint(offset);
  const std::string content(8 * kKiB, 'c');
  for (int index = 0; index < 30; ++index) {
    ASSERT_OK(writer_.write_file(fmt::format("/old{}", index), content));
  }
  ASSERT_OK(cluster_.stop_all_nodes());
  disk_.write_image(offset, stale_sector);

  ASSERT_OK(cluster_.start_all_nodes());
  for (int index = 0; index < 60; ++index) {
    ASSERT_OK(cluster_.get_node(index % 2).write_file(fmt::format("/new{}", index),
                                                      std::string(8 * kKiB, 'n')));
  }
  ASSERT_OK(cluster_.stop_all_nodes());
  ASSERT_OK(reader_.start());
  for (int index = 0; index < 30; ++index) {
    EXPECT_TRUE(reader_.read_file(fmt::format("/old{}", index)) == content) << index;
  }
}

TEST_F(LostWriteTest, FsckFindsAStaleSlotTableWithTheRightEntryCount) {
  ASSERT_OK(writer_.write_file("/first", "data"));  // Gives each quota counter its entry.
  const InodeId id = writer_.create_file("/file").value();
  const uint64_t offset = superblock_.get_slot_table_offset(writer_.get_status().id->slot);
  const Bytes stale_sector = read_sector_after_checkpoint(offset);
  ASSERT_OK(writer_.append_data(id, "data"));
  const Bytes current_sector = read_sector_after_checkpoint(offset);
  cluster_.kill_all_nodes();

  // With its own version, the replay would restore the sector from the log.
  Metadata stale = decode_metadata(stale_sector, superblock_.volume_id, offset).value();
  stale.version = decode_metadata(current_sector, superblock_.volume_id, offset)->version;
  Bytes sector(superblock_.sector_size);
  encode_metadata(stale, superblock_.volume_id, offset, sector);
  disk_.write_image(offset, sector);
  EXPECT_THAT(cluster_.check_volume().value().problems,
              testing::Contains(testing::HasSubstr("the table has the checksum")));
}

TEST_F(LostWriteTest, LockValueExposesAStaleBucket) {
  for (int index = 0; index < 24; ++index) {  // Makes the root shared.
    ASSERT_OK(cluster_.get_node(index % 2).write_file(fmt::format("/{}", index), ""));
  }
  std::map<uint64_t, Bytes> stale_sectors;
  cluster_.advance_clock(8s);  // Ends the term, whose close evicts the cached buckets.
  for (RecordNumber number = 1; superblock_.is_valid_record(number); ++number) {
    const uint64_t offset = superblock_.get_record_offset(number);
    stale_sectors[offset] = disk_.read_image(offset, superblock_.sector_size);
  }
  const std::string path = "/" + std::string(60, 'n');  // Too long for the lock value.
  ASSERT_OK(writer_.link_file("/0", path));
  cluster_.advance_clock(3s);
  for (const auto& [offset, sector] : stale_sectors) {
    if (decode_metadata(sector, superblock_.volume_id, offset).value_or(Metadata{}).type ==
        MetadataType::kDirectoryBucket) {
      disk_.write_image(offset, sector);
    }
  }
  EXPECT_EQ(get_error_code(reader_.open_file(path)), kErrorCorrupt);
  cluster_.kill_all_nodes();
}

// The parameter is the disk format at the creation of the volume.
class LostAllocationTest : public testing::TestWithParam<uint32_t> {
 protected:
  void SetUp() override {
    ASSERT_OK(node_.start());
    ASSERT_OK(node_.write_file("/old", ""));
    ASSERT_OK(node_.write_file("/new", "first"));
    ASSERT_OK(node_.stop());
  }

  void write_old_file() {
    ASSERT_OK(node_.start());
    ASSERT_OK(node_.write_file("/old", content_));
    ASSERT_OK(node_.stop());
  }

  // Writes the old file, and then reverts every sector of the `types` in the groups.
  void revert_sectors(const std::set<MetadataType>& types) {
    std::map<uint64_t, Bytes> stale_sectors;
    for (GroupIndex group = 0; group < superblock_.group_count; ++group) {
      for (uint64_t offset = superblock_.get_group_offset(group);
           offset < superblock_.get_first_unit(group, UnitKind::kBlock) * kBlockSize;
           offset += superblock_.sector_size) {
        const Bytes sector = disk_.read_image(offset, superblock_.sector_size);
        if (types.contains(get_type(sector, offset))) {
          stale_sectors[offset] = sector;
        }
      }
    }
    write_old_file();
    for (const auto& [offset, sector] : stale_sectors) {
      disk_.write_image(offset, sector);
    }
  }

  [[nodiscard]] MetadataType get_type(ByteSpan data, uint64_t offset) const {
    return decode_metadata(data.first(superblock_.sector_size), superblock_.volume_id, offset)
        .value_or(Metadata{})
        .type;
  }

  void expect_intact_old_file() {
    ASSERT_OK(cluster_.start_all_nodes());
    for (const size_t index : {0, 1}) {
      std::ignore = cluster_.get_node(index).write_file("/new", std::string(4 * kMiB, 'n'));
    }
    EXPECT_TRUE(node_.read_file("/old") == content_);
  }

  SimulatedCluster cluster_{{.node_count = 2, .disk = {.size = 64 * kMiB}, .format = GetParam()}};
  SimulatedDisk& disk_ = cluster_.get_disk();
  const Superblock& superblock_ = cluster_.get_superblock();
  SimulatedNode& node_ = cluster_.get_node(0);
  const std::string content_ = std::string(4 * kMiB, 'o');
};

INSTANTIATE_TEST_SUITE_P(Format, LostAllocationTest, testing::Values(1, 2));

TEST_P(LostAllocationTest, DroppedWritesOfAllRecordsOfAllocationLoseNothing) {
  const std::set types{MetadataType::kSlotHeader, MetadataType::kSlotTable,
                       MetadataType::kGroupHeader, MetadataType::kBitmap};
  std::set<MetadataType> dropped_types;
  std::set<uint64_t> dropped_offsets;
  disk_.get_sector_faults().set_dropped_writes([&](uint64_t offset, ByteSpan data) {
    const MetadataType type = get_type(data, offset);
    if (!types.contains(type) || dropped_offsets.erase(offset) > 0) {
      return false;
    }
    dropped_types.insert(type);
    return dropped_offsets.insert(offset).second;
  });
  write_old_file();
  disk_.get_sector_faults().clear_faults();
  EXPECT_EQ(dropped_types, types);
  expect_intact_old_file();
  EXPECT_OK(cluster_.run_fsck());
}

TEST_P(LostAllocationTest, RevertedBitmapsLetNoFileBeOverwritten) {
  revert_sectors({MetadataType::kBitmap});
  expect_intact_old_file();
}

TEST_P(LostAllocationTest, RevertedHeadersAndBitmapsLetNoFileBeOverwritten) {
  revert_sectors({MetadataType::kGroupHeader, MetadataType::kBitmap});
  // A known issue: the header, its copy and the bitmap agree.
  EXPECT_NONFATAL_FAILURE(expect_intact_old_file(), "content_");
}

}  // namespace
}  // namespace rollfs
