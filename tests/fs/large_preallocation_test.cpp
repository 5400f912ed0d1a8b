// A preallocation that takes many seconds, beside other calls on its file.
#include "fs/space_fixture.h"

namespace rollfs {
namespace {

constexpr uint64_t kSize = 64 * kGiB;

class LargePreallocationTest : public SmallVolumeTest {
 protected:
  void SetUp() override {
    create_file({.node_count = 2, .disk = {.size = 2 * kTiB, .latency = 20ms}});
  }

  Task<Result<>> preallocate_file() {
    return get_node(0).get_mount().change_range(
        file_, {.size = kSize, .allocates_space = true, .extends_file = true});
  }
};

INSTANTIATE_TEST_SUITE_P(Seeds, LargePreallocationTest, testing::Values(1, 2));

TEST_P(LargePreallocationTest, EveryNodeReadsTheAttributesMeanwhile) {
  PendingCall preallocation(get_node(0), preallocate_file());
  for (size_t index = 0; index < 2; ++index) {
    cluster_->advance_clock(100ms);
    EXPECT_EQ(require_value(get_node(index).get_attributes(file_)).size, 0);
    EXPECT_FALSE(preallocation.is_finished());
  }
  ASSERT_OK(preallocation.wait_for_result());
  EXPECT_EQ(require_value(get_node(1).get_attributes(file_)).size, kSize);
  EXPECT_EQ(get_allocated_size(1), kSize);
}

TEST_P(LargePreallocationTest, ReplacesTheBlocksThatATruncationFreesMeanwhile) {
  PendingCall preallocation(get_node(0), preallocate_file());
  cluster_->advance_clock(100ms);
  ASSERT_OK(get_node(1).truncate_file(file_, 0));
  ASSERT_FALSE(preallocation.is_finished());
  ASSERT_OK(preallocation.wait_for_result());
  EXPECT_EQ(get_allocated_size(1), kSize);
}

TEST_P(LargePreallocationTest, KeepsAWriteOfAnotherNode) {
  PendingCall preallocation(get_node(0), preallocate_file());
  cluster_->advance_clock(100ms);
  ASSERT_OK(get_node(1).write_data(file_, kSize - 4, "data"));
  ASSERT_FALSE(preallocation.is_finished());
  ASSERT_OK(preallocation.wait_for_result());
  EXPECT_EQ(get_allocated_size(1), kSize);
  EXPECT_EQ(require_value(get_node(0).read_data(file_, kSize - 4, 4)), "data");
}

TEST_P(LargePreallocationTest, RepeatedTruncationsDoNotStarveIt) {
  constexpr size_t kMaxTruncationCount = 20;
  PendingCall preallocation(get_node(0), preallocate_file());
  for (size_t count = 0; count < kMaxTruncationCount && !preallocation.is_finished(); ++count) {
    cluster_->advance_clock(100ms);
    ASSERT_OK(get_node(1).truncate_file(file_, 0));
  }
  ASSERT_TRUE(preallocation.is_finished());
  EXPECT_OK(preallocation.wait_for_result());
}

TEST_P(LargePreallocationTest, UnmountLeavesItsRemovalToAnotherNode) {
  cluster_->get_disk().set_latency(100us, 100us);
  const FreeSpace free_space = get_free_space(1);
  const InodeId id = require_value(get_node(0).create_file("/large"));
  ASSERT_OK(get_node(0).run_task(get_node(0).get_mount().change_range(
      id, {.size = kTiB, .allocates_space = true, .extends_file = true})));
  ASSERT_OK(get_node(0).unlink_file("/large"));
  cluster_->get_disk().set_latency(200ms, 1ms);
  get_node(0).close_file(id);
  EXPECT_OK(get_node(0).stop());
  cluster_->get_disk().set_latency(100us, 100us);
  EXPECT_TRUE(wait_for_free_space(1, free_space));
  EXPECT_OK(get_node(1).run_task(get_node(1).get_mount().change_range(
      file_, {.size = 3 * kTiB / 2, .allocates_space = true})));
}

}  // namespace
}  // namespace rollfs
