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
    return zero_ranges(node, file_index, {.offset = 100, .size = 10, .zeroes_data = true});
  }

  // Applies `change` relative to every second block, and verifies the content.
  Result<> zero_ranges(SimulatedNode& node, uint64_t file_index, RangeChange change) {
    std::string expected = generate_data(kFileBlockCount * kBlockSize, GetParam());
    const InodeId id = require_value(node.open_file(fmt::format("/files/{}", file_index)));
    Result<> result;
    for (change.offset += kBlockSize; result && change.offset + change.size <= expected.size();
         change.offset += 2 * kBlockSize) {
      result = node.run_task(node.get_mount().change_range(id, change));
      expected.replace(change.offset, change.size, change.size, '\0');
    }
    EXPECT_TRUE(has_content(node.read_file(fmt::format("/files/{}", file_index)), expected));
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
  EXPECT_OK(result);
  EXPECT_GT(probes_.get_count("fs.block_zeroed_in_place"), 100);
  // A truncation within a block also rewrites it.
  for (uint64_t index = 0; index < file_count_; ++index) {
    SimulatedNode& node = get_node(index % 2);
    const InodeId id = require_value(node.open_file(fmt::format("/files/{}", index)));
    ASSERT_OK(node.truncate_file(id, (kFileBlockCount * kBlockSize) - 1));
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
  for (uint64_t index = 0; probes_.get_count("fs.block_zeroed_in_place") == 0; ++index) {
    ASSERT_OK(punch_small_holes(node, index));
  }
  const InodeId id = require_value(node.open_file(fmt::format("/files/{}", file_count_ - 1)));
  EXPECT_OK(node.truncate_file(id, (kFileBlockCount * kBlockSize) - 1));
  EXPECT_OK(node.truncate_file(id, 1));
}

TEST_P(RemovalReserveTest, ZeroingSucceedsWithoutAnyFreeExtentNode) {
  fill_volume();
  const std::array<RangeChange, 3> changes{
      {{.offset = kBlockSize - 5, .size = 10, .zeroes_data = true},
       {.size = kBlockSize, .allocates_space = true, .zeroes_data = true},
       {.offset = kBlockSize - 5,
        .size = kBlockSize + 10,
        .allocates_space = true,
        .zeroes_data = true}}};
  for (uint64_t index = 0; index < file_count_; ++index) {
    ASSERT_OK(zero_ranges(get_node(index / 100 % 2), index, changes.at(index % changes.size())));
  }
  EXPECT_GT(probes_.get_count("fs.block_zeroed_in_place"), 0);
  EXPECT_GT(probes_.get_count("fs.write_on_full_volume"), 0);
}

}  // namespace
}  // namespace rollfs
