// Nodes use the backup of a damaged superblock, and the next mount restores it.
#include "fs/filesystem_fixture.h"

namespace rollfs {
namespace {

// The parameter is the offset of the damage: in the magic, or under the checksum.
class DamagedSuperblockTest : public FilesystemTest, public testing::WithParamInterface<uint64_t> {
 protected:
  void SetUp() override {
    start_cluster();
    ASSERT_OK(get_node(1).write_file("/file", "data"));
    cluster_->get_disk().write_image(GetParam(), as_bytes("damaged!"));
  }
};

INSTANTIATE_TEST_SUITE_P(Offsets, DamagedSuperblockTest, testing::Values(0, 100));

TEST_P(DamagedSuperblockTest, RecoveryUpgradeAndJoinSucceed) {
  kill_node(1);
  ASSERT_OK(get_node(0).upgrade());
  EXPECT_TRUE(has_content(get_node(0).read_file("/file"), "data"));
  EXPECT_OK(get_node(1).start());
}

TEST_P(DamagedSuperblockTest, CheckReportsItUntilAColdStart) {
  ASSERT_OK(cluster_->stop_all_nodes());
  EXPECT_THAT(require_value(cluster_->check_volume()).problems,
              testing::ElementsAre(testing::HasSubstr("only the backup superblock is intact")));
  ASSERT_OK(get_node(0).start());
  EXPECT_TRUE(has_content(get_node(0).read_file("/file"), "data"));
}

}  // namespace
}  // namespace rollfs
