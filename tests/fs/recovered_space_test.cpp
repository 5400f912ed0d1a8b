// A full volume after the failure of a node: a grace period causes no ENOSPC.
#include "fs/space_fixture.h"

namespace rollfs {
namespace {

class RecoveredSpaceTest : public SmallVolumeTest {
 protected:
  // Leaves nearly all space in an orphan of node 0 that waits for the end of the grace period.
  void SetUp() override {
    create_file({.node_count = 3, .disk = {.size = 64 * kMiB}});
    fill_volume(0);
    kill_node(2);
    get_node(0).close_file(filler_);
    get_node(1).close_file(filler_);
    ASSERT_OK(get_node(0).unlink_file("/filler"));
    cluster_->advance_clock(3s);
    ASSERT_EQ(get_node(0).get_status().filesystem.orphan_count, 1);
  }
};

INSTANTIATE_TEST_SUITE_P(Seeds, RecoveredSpaceTest, testing::Values(1, 2));

TEST_P(RecoveredSpaceTest, WriteEndsTheGracePeriod) {
  EXPECT_OK(write_range(GetParam() % 2, 0, kMiB));
}

TEST_P(RecoveredSpaceTest, PreallocationEndsTheGracePeriod) {
  EXPECT_OK(preallocate(GetParam() % 2, 8 * kMiB));
}

}  // namespace
}  // namespace rollfs
