// An earlier image of the disk is restored while the nodes stay mounted.
#include "fs/filesystem_fixture.h"
#include "fsck/repair.h"

namespace rollfs {
namespace {

constexpr uint64_t kVolumeSize = 64 * kMiB;

class RestoredDiskTest : public FilesystemTest {
 protected:
  void SetUp() override {
    start_cluster({.disk = {.size = kVolumeSize}});
    ASSERT_OK(get_node(1).write_file("/old", "old"));
    cluster_->advance_clock(3s);
    image_ = cluster_->get_disk().read_image(0, kVolumeSize);
    ASSERT_OK(get_node(1).write_file("/new", "new"));
    cluster_->advance_clock(3s);
  }

  Bytes image_;
};

TEST_F(RestoredDiskTest, NextCheckpointStopsAllNodesUntilARepair) {
  cluster_->get_disk().write_image(0, image_);
  std::ignore = get_node(1).write_file("/later", "later");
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

TEST_F(RestoredDiskTest, StaleLogHeaderAloneStopsNoNode) {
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
