// One damaged sector of a slot or its log fails no call, on a live or a dead node.
#include "format/log_sector.h"
#include "fs/filesystem_fixture.h"

namespace rollfs {
namespace {

enum class Structure : uint8_t { kLogHeader, kSecondLogHeader, kSlotHeader, kSlotTable };

// The second parameter selects zeros instead of a wrong checksum.
class DamagedSlotTest : public FilesystemTest,
                        public testing::WithParamInterface<std::tuple<Structure, bool>> {
 protected:
  void SetUp() override {
    start_cluster();
    ASSERT_OK(get_node(0).create_directory("/shared"));
    share_directory("/shared");
    ASSERT_OK(get_node(1).write_file("/shared/file", data_));
    cluster_->advance_clock(10s);  // Ends with a checkpoint.
    free_space_ = get_free_space(0);
    slot_ = get_node(1).get_status().id.value().slot;
  }

  void damage_sector() {
    const Superblock& superblock = cluster_->get_superblock();
    const auto [structure, is_zeroed] = GetParam();
    const uint64_t offset = std::array{get_log_header_offset(superblock, slot_, 0),
                                       get_log_header_offset(superblock, slot_, 1),
                                       superblock.get_slot_header_offset(slot_),
                                       superblock.get_slot_table_offset(slot_)}
                                .at(static_cast<size_t>(structure));
    if (is_zeroed) {
      cluster_->get_disk().write_image(offset, Bytes(superblock.sector_size));
    } else {
      cluster_->get_disk().write_image(offset + 40, as_bytes("damaged!"));
    }
  }

  void expect_usable_volume(size_t index) {
    ASSERT_OK(cluster_->wait_until_stable());
    EXPECT_EQ(get_free_space(index), free_space_);
    EXPECT_TRUE(has_content(get_node(index).read_file("/shared/file"), data_));
    ASSERT_OK(get_node(index).write_file("/shared/new", "data"));
    ASSERT_OK(get_node(index).unlink_file("/shared/new"));
    EXPECT_THAT(require_value(get_node(index).list_directory("/shared")),
                testing::ElementsAre("file"));
    EXPECT_TRUE(wait_for_free_space(index, free_space_));
    cluster_->advance_clock(3s);
  }

  std::string data_ = generate_data(100'000, 1);
  FreeSpace free_space_;
  SlotIndex slot_ = 0;
};

INSTANTIATE_TEST_SUITE_P(
    Sectors, DamagedSlotTest,
    testing::Combine(testing::Values(Structure::kLogHeader, Structure::kSecondLogHeader,
                                     Structure::kSlotHeader, Structure::kSlotTable),
                     testing::Bool()));

TEST_P(DamagedSlotTest, LiveNodeKeepsServingAndMountsAgain) {
  damage_sector();
  expect_usable_volume(0);
  ASSERT_OK(get_node(1).stop());
  expect_usable_volume(2);
  ASSERT_OK(get_node(1).start());
  expect_usable_volume(1);
}

TEST_P(DamagedSlotTest, LiveUpgradeRestoresTheSector) {
  damage_sector();
  ASSERT_OK(get_node(1).upgrade());
  expect_usable_volume(1);
}

TEST_P(DamagedSlotTest, ReplayRestoresTheSectorOfADeadNode) {
  get_node(1).kill();
  damage_sector();
  expect_usable_volume(0);
}

TEST_P(DamagedSlotTest, ColdStartRestoresTheSectorAfterACrash) {
  damage_sector();
  crash_and_restart_cluster();
  expect_usable_volume(0);
}

TEST_P(DamagedSlotTest, ColdStartRestoresTheSectorAfterACleanStop) {
  ASSERT_OK(cluster_->stop_all_nodes());
  damage_sector();
  ASSERT_OK(get_node(0).start());
  expect_usable_volume(0);
  ASSERT_OK(cluster_->start_all_nodes());
  expect_usable_volume(1);
}

TEST_F(FilesystemTest, ConversionGivesVacantAndIdleSlotsTheirCopies) {
  start_cluster({.format = 1});
  ASSERT_OK(get_node(2).write_file("/file", "data"));
  const SlotIndex vacant_slot = get_node(2).get_status().id.value().slot;
  const SlotIndex idle_slot = get_node(1).get_status().id.value().slot;
  ASSERT_OK(get_node(2).stop());
  cluster_->advance_clock(20s);
  const FreeSpace free_space = get_free_space(0);
  const Superblock& superblock = cluster_->get_superblock();
  for (const uint64_t offset :
       {superblock.get_slot_header_offset(vacant_slot), superblock.get_log_offset(idle_slot)}) {
    cluster_->get_disk().write_image(offset, Bytes(superblock.sector_size));
  }
  kill_node(1);
  EXPECT_EQ(get_free_space(0), free_space);
}

}  // namespace
}  // namespace rollfs
