// The check and the repair of preallocated files.
#include "fsck/repair.h"
#include "fsck/volume_editor.h"
#include "sim_cluster/simulated_cluster.h"
#include "support/required_value.h"
#include "support/result_matchers.h"

namespace rollfs {
namespace {

// The file has 4 written blocks, and 4 unwritten ones past its end.
class UnwrittenExtentTest : public testing::Test {
 protected:
  void SetUp() override {
    require_value(node_.start());
    file_ = require_value(node_.create_file("/file"));
    require_value(node_.write_data(file_, 0, data_));
    require_value(node_.run_task(
        node_.get_mount().change_range(file_, {.size = 8 * kBlockSize, .allocates_space = true})));
    require_value(cluster_.run_fsck());
  }

  std::string list_problems() { return require_value(cluster_.check_volume()).to_string(); }

  // The file must keep its size and its blocks.
  void repair_and_compare() {
    SimulatedProcess& process = cluster_.get_tool_process();
    const auto device = cluster_.get_disk().open_device(process);
    require_value(cluster_.get_simulator().run_task(
        process, repair_volume(process.get_environment(), *device)));
    EXPECT_OK(cluster_.run_fsck());
    require_value(node_.start());
    EXPECT_EQ(require_value(node_.get_attributes("/file")).allocated_size, 8 * kBlockSize);
    EXPECT_TRUE(node_.read_file("/file") == data_);
    EXPECT_OK(cluster_.run_fsck());
  }

  SimulatedCluster cluster_{{.node_count = 1, .disk = {.size = 64 * kMiB}}};
  SimulatedNode& node_ = cluster_.get_node(0);
  VolumeEditor editor_{cluster_.get_disk(), cluster_.get_superblock()};
  InodeId file_;
  std::string data_ = std::string(4 * kBlockSize, 'a');
};

TEST_F(UnwrittenExtentTest, MissingFeatureFlagIsFoundAndRestored) {
  cluster_.get_disk().write_image(0,
                                  encode_superblock(cluster_.get_superblock(), /*generation=*/99));
  EXPECT_THAT(list_problems(), testing::HasSubstr("lacks that feature"));
  repair_and_compare();
}

TEST_F(UnwrittenExtentTest, IsNotWrittenInPlaceWhileBlocksMayHaveTwoOwners) {
  Superblock superblock = cluster_.get_superblock();
  superblock.has_unwritten_extents = superblock.has_shared_blocks = true;
  cluster_.get_disk().write_image(0, encode_superblock(superblock, /*generation=*/99));
  const Extent extent = editor_.read_inode(file_.number).root.extents.back();
  ASSERT_TRUE(extent.is_unwritten);
  SimulatedNode& node = cluster_.get_node(0);
  ASSERT_OK(node.start());
  EXPECT_EQ(get_error_code(node.write_data(require_value(node.open_file("/file")),
                                           extent.key * kBlockSize, "data")),
            ENOSPC);
}

TEST_F(UnwrittenExtentTest, WrittenExtentPastTheEndIsFoundBeforeAnUnwrittenOne) {
  editor_.edit_inode(file_.number, [](InodeRecord& inode) { inode.fields.size = kBlockSize; });
  EXPECT_THAT(list_problems(), testing::HasSubstr("ends at block 4, past the size"));
  repair_and_compare();
}

TEST_F(UnwrittenExtentTest, RepairFinishesAZeroingWithoutFreeingItsBlocks) {
  editor_.edit_inode(file_.number, [](InodeRecord& inode) {
    inode.fields.hole_begin = 1;
    inode.fields.hole_end = 3;
    inode.fields.hole_keeps_blocks = true;
  });
  data_.replace(kBlockSize, 2 * kBlockSize, 2 * kBlockSize, '\0');
  EXPECT_THAT(list_problems(), testing::HasSubstr("unfinished hole"));
  repair_and_compare();
}

}  // namespace
}  // namespace rollfs
