// An earlier image of the disk is restored while the nodes stay mounted.
#include <gtest/gtest-spi.h>

#include "fs/filesystem_fixture.h"
#include "fsck/repair.h"

namespace rollfs {
namespace {

constexpr uint64_t kVolumeSize = 64 * kMiB;

// The parameter is the disk format at the creation of the volume.
class RestoredDiskTest : public FilesystemTest, public testing::WithParamInterface<uint32_t> {
 protected:
  void SetUp() override {
    start_cluster({.disk = {.size = kVolumeSize}, .format = GetParam()});
    ASSERT_OK(get_node(1).write_file("/old", "old"));
    cluster_->advance_clock(3s);
    image_ = cluster_->get_disk().read_image(0, kVolumeSize);
    ASSERT_OK(get_node(1).write_file("/new", "new"));
    cluster_->advance_clock(3s);
  }

  void expect_stop_until_repair() {
    cluster_->advance_clock(5s);
    for (const size_t index : {0, 1, 2}) {
      EXPECT_FALSE(get_node(index).is_serving());
    }
    cluster_->kill_all_nodes();
    ASSERT_EQ(get_error_code(get_node(0).start()), kErrorCorrupt);

    SimulatedProcess& tool = cluster_->get_tool_process();
    const auto device = cluster_->get_disk().open_device(tool);
    ASSERT_OK(
        cluster_->get_simulator().run_task(tool, repair_volume(tool.get_environment(), *device)));
    ASSERT_OK(get_node(0).start());
    EXPECT_TRUE(has_content(get_node(0).read_file("/old"), "old"));
  }

  Bytes image_;
};

INSTANTIATE_TEST_SUITE_P(Format, RestoredDiskTest, testing::Values(1, 2));

TEST_P(RestoredDiskTest, NextCheckpointStopsAllNodesUntilARepair) {
  cluster_->get_disk().write_image(0, image_);
  std::ignore = get_node(1).write_file("/later", "later");
  expect_stop_until_repair();
}

TEST_P(RestoredDiskTest, IsNoticedAfterTheOnlyWriterHasLeft) {
  ASSERT_OK(get_node(1).stop());
  cluster_->advance_clock(3s);
  cluster_->get_disk().write_image(0, image_);
  expect_stop_until_repair();
}

// Expected failure: a known issue.
TEST_P(RestoredDiskTest, NoWriteSucceedsAfterARestore) {
  const InodeId file = require_value(get_node(1).open_file("/new"));
  cluster_->get_disk().write_image(0, image_);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(get_node(1).write_data(file, 0, "later")), "write_data");
  expect_stop_until_repair();
}

TEST_P(RestoredDiskTest, StaleLogHeaderAloneStopsNoNode) {
  const uint64_t offset =
      cluster_->get_superblock().get_log_offset(get_node(1).get_status().id.value().slot);
  cluster_->get_disk().write_image(offset, ByteSpan(image_).subspan(offset, kBlockSize));
  ASSERT_OK(get_node(1).write_file("/later", "later"));
  cluster_->advance_clock(5s);
  EXPECT_TRUE(cluster_->is_stable());
  EXPECT_EQ(get_node(1).get_status().rejoin_count, 0);
}

}  // namespace
}  // namespace rollfs
