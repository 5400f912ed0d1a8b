// Operations that split extents must leave enough of the reserve to empty a full volume.
#include "fs/filesystem_fixture.h"

namespace rollfs {
namespace {

constexpr uint64_t kFileBlockCount = 20;

class RemovalReserveTest : public SeededFilesystemTest {
 protected:
  void fill_volume() {
    start_cluster({.node_count = 2, .seed = GetParam(), .disk = {.size = 64 * kMiB}});
    empty_space_ = get_free_space(0);
    require_value(get_node(0).create_directory("/files"));
    const std::string data = generate_data(kFileBlockCount * kBlockSize, GetParam());
    while (get_node(0).write_file(fmt::format("/files/{}", file_count_), data)) {
      ++file_count_;
    }
  }

  // Each punch rewrites one block elsewhere, so the file outgrows the extents of its inode.
  Result<> punch_small_holes(SimulatedNode& node, uint64_t file_index) {
    const InodeId id = require_value(node.open_file(fmt::format("/files/{}", file_index)));
    Result<> result;
    for (uint64_t block = 1; result && block < kFileBlockCount; block += 2) {
      result = node.run_task(node.get_mount().change_range(
          id, {.offset = (block * kBlockSize) + 100, .size = 10, .zeroes_data = true}));
    }
    node.close_file(id);
    return result;
  }

  FreeSpace empty_space_;
  uint64_t file_count_ = 0;
};

INSTANTIATE_TEST_SUITE_P(Seeds, RemovalReserveTest, testing::Values(1, 2, 3, 4));

TEST_P(RemovalReserveTest, VolumeCanBeEmptiedAfterPunchesHaveRunOutOfSpace) {
  fill_volume();
  uint64_t punched_count = 0;
  Result<> result;
  while (result && punched_count < file_count_) {
    result = punch_small_holes(get_node(GetParam() % 2), punched_count++);
  }
  EXPECT_EQ(get_error_code(result), ENOSPC);
  EXPECT_GT(punched_count, 100);
  // A truncation within a block also rewrites it.
  for (uint64_t index = 0; index < file_count_; ++index) {
    SimulatedNode& node = get_node(index % 2);
    const InodeId id = require_value(node.open_file(fmt::format("/files/{}", index)));
    std::ignore = node.truncate_file(id, (kFileBlockCount * kBlockSize) - 1);
    node.close_file(id);
  }

  for (const std::string& name : require_value(get_node(0).list_directory("/files"))) {
    ASSERT_OK(get_node(generate_below(2)).unlink_file("/files/" + name));
  }
  ASSERT_OK(get_node(1).remove_directory("/files"));
  EXPECT_TRUE(wait_for_free_space(0, empty_space_));
}

TEST_P(RemovalReserveTest, TruncationWithinABlockSucceedsAfterPunchesHaveRunOutOfSpace) {
  fill_volume();
  SimulatedNode& node = get_node(0);
  for (uint64_t index = 0; punch_small_holes(node, index); ++index) {
  }
  const InodeId id = require_value(node.open_file(fmt::format("/files/{}", file_count_ - 1)));
  EXPECT_OK(node.truncate_file(id, (kFileBlockCount * kBlockSize) - 1));
  EXPECT_OK(node.truncate_file(id, 1));
}

}  // namespace
}  // namespace rollfs
