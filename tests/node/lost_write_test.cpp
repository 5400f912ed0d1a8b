// Writes that the disk acknowledges and then loses, and damage that resembles a torn commit.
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

  void expect_error_for_damaged_last_write(SimulatedNode& synchronizing_node) {
    ASSERT_OK(writer_.write_file("/file", "old"));
    const InodeId id = writer_.open_file("/file").value();
    cluster_.advance_clock(3s);
    ASSERT_OK(writer_.write_data(id, 0, std::string(kBlockSize, 'n')));
    ASSERT_OK(synchronizing_node.open_file("/file"));
    ASSERT_OK(synchronizing_node.synchronize_file(id));
    cluster_.kill_all_nodes();
    damage_block("nnnnnnnn");
    ASSERT_OK(reader_.start());
    EXPECT_EQ(get_error_code(reader_.read_file("/file")), kErrorCorrupt);
  }

  SimulatedCluster cluster_{{.node_count = 2, .disk = {.size = 64 * kMiB}}};
  SimulatedDisk& disk_ = cluster_.get_disk();
  const Superblock& superblock_ = cluster_.get_superblock();
  SimulatedNode& writer_ = cluster_.get_node(0);
  SimulatedNode& reader_ = cluster_.get_node(1);
};

TEST_F(LostWriteTest, DamagedBlockOfTheLastFsyncedWriteGivesAnError) {
  expect_error_for_damaged_last_write(writer_);
}

TEST_F(LostWriteTest, DamagedBlockOfAWriteThatAnotherNodeHasFsyncedGivesAnError) {
  expect_error_for_damaged_last_write(reader_);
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
  cluster_.advance_clock(3s);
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

}  // namespace
}  // namespace rollfs
