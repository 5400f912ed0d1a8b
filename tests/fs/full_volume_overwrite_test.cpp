// An overwrite needs no free space, although data is copy-on-write.
#include <gtest/gtest-spi.h>

#include "fs/space_fixture.h"
#include "sim_cluster/end_quarantine.h"

namespace rollfs {
namespace {

class FullVolumeOverwriteTest : public SmallVolumeTest {
 protected:
  uint64_t get_filler_size() { return require_value(get_node(1).get_attributes(filler_)).size; }

  std::vector<BlockNumber> list_data_blocks() {
    std::vector<BlockNumber> blocks;
    for (const Extent& extent : read_file_extents(file_)) {
      for (uint64_t index = 0; index < extent.length; ++index) {
        blocks.push_back(extent.value + index);
      }
    }
    return blocks;
  }

  void count_refusal(const Result<>& result) {
    EXPECT_THAT(get_error_code(result), testing::AnyOf(0, ENOSPC));
    refused_count_ += result ? 0 : 1;
  }

  // Each kill must leave all or nothing of the write.
  void kill_overwriting_node(bool ends_quarantines) {
    create_file();
    ASSERT_OK(write_range(0, 0, kMiB));
    fill_volume(1);
    const uint64_t filler_size = get_filler_size();
    const auto needs_refusal = [&] { return !ends_quarantines && refused_count_ == 0; };
    for (int round = 0; round < (needs_refusal() ? 200 : 24); ++round) {
      SCOPED_TRACE(fmt::format("round {}", round));
      const std::string data = generate_data(kMiB, 1000 + round);
      {
        const PendingCall<void> call(
            get_node(0),
            get_node(0).get_mount().write(file_, 0, as_bytes(std::string_view(data)), {}));
        cluster_->advance_clock(generate_delay(12ms));
      }
      get_node(0).kill();
      std::optional<PendingCall<void>> overwrite;
      if (round % 2 == 0) {
        overwrite.emplace(get_node(2), get_node(2).get_mount().write(
                                           filler_, 0, as_bytes(std::string_view(data)), {}));
      }
      ASSERT_OK(cluster_->wait_until_stable());
      if (ends_quarantines) {
        ASSERT_OK(end_quarantine(get_node(1)));
      }
      if (overwrite) {
        count_refusal(overwrite->wait_for_result());
      }
      cluster_->advance_clock(1s);  // A survivor adopts the blocks.
      fill_volume(1 + (round / 2 % 2));
      const std::string content = require_value(get_node(1).read_file("/file"));
      ASSERT_TRUE(content == model_ || content == data);
      model_ = content;
      count_refusal(write_range(2, 0, kMiB));
      ASSERT_OK(get_node(0).start());
      open_files(0);
      fill_volume(0);
    }
    EXPECT_EQ(get_filler_size(), filler_size);
  }

  int refused_count_ = 0;
};

INSTANTIATE_TEST_SUITE_P(Seeds, FullVolumeOverwriteTest, testing::Values(1, 2, 3));

TEST_P(FullVolumeOverwriteTest, LeavesTheExtentsUnchanged) {
  create_file({.disk = {.size = 64 * kMiB, .sector_size = GetParam() == 3 ? 4096U : 512U}});
  ASSERT_OK(write_range(0, 0, 8 * kMiB));
  fill_volume(1);
  const std::vector<BlockNumber> blocks = list_data_blocks();
  const size_t leaf_count = read_inode_record(file_).root.extents.size();
  for (int step = 0; step < 300; ++step) {
    const size_t size = step % 30 == 0 ? kMiB : 1 + generate_below(3 * kBlockSize);
    ASSERT_OK(write_range(generate_below(3), generate_below(7 * kMiB), size)) << "step " << step;
    if (step % 10 == 0) {
      fill_volume(generate_below(3));
    }
  }
  EXPECT_TRUE(matches_model(2));
  EXPECT_EQ(list_data_blocks(), blocks);
  EXPECT_LE(read_inode_record(file_).root.extents.size(), leaf_count);
}

TEST_P(FullVolumeOverwriteTest, LeavesAFullLeafUnsplit) {
  create_file({.format = GetParam() == 1 ? 1 : 2});
  constexpr size_t kExtentCount = 168;
  for (size_t index = 0; index < kExtentCount; ++index) {
    ASSERT_OK(write_range(0, 4 * index * kBlockSize, (index % 100 == 0 ? 3 : 1) * kBlockSize));
  }
  fill_volume(1);
  ASSERT_EQ(read_inode_record(file_).root.extents.size(), 1);
  for (size_t index = 0; index < kExtentCount; index += 100) {
    ASSERT_OK(write_range(2, ((4 * index) + 1) * kBlockSize, kBlockSize));
    EXPECT_EQ(read_inode_record(file_).root.extents.size(), 1);
  }
  EXPECT_TRUE(matches_model(0));
}

// Together the writes are many times the reserve.
TEST_P(FullVolumeOverwriteTest, SucceedsOnAllNodesAtOnceBesideAppends) {
  constexpr size_t kNodeCount = 8;
  create_file({.node_count = kNodeCount, .disk = {.size = 64 * kMiB}});
  std::vector<InodeId> files;
  for (size_t index = 0; index < 2 * kNodeCount; ++index) {
    SimulatedNode& node = get_node(index % kNodeCount);
    files.push_back(require_value(node.create_file(fmt::format("/{}", index))));
    ASSERT_OK(node.write_data(files.back(), 0, std::string(kMiB + kBlockSize, 'a')));
  }
  fill_volume(0);
  std::string data;
  for (int round = 0; round < 3; ++round) {
    data = generate_data(kMiB, round);
    const ByteSpan bytes = as_bytes(std::string_view(data));
    std::deque<PendingCall<void>> overwrites;
    std::deque<PendingCall<void>> appends;
    for (size_t index = 0; index < files.size(); ++index) {
      SimulatedNode& node = get_node(index % kNodeCount);
      overwrites.emplace_back(node, node.get_mount().write(files[index], 100, bytes, {}),
                              generate_delay(5ms));
      appends.emplace_back(
          node, node.get_mount().write(filler_, 0, bytes.first(kBlockSize), {.is_append = true}),
          generate_delay(50ms));
    }
    for (size_t index = 0; index < files.size(); ++index) {
      EXPECT_OK(overwrites[index].wait_for_result());
      EXPECT_EQ(get_error_code(appends[index].wait_for_result()), ENOSPC);
    }
  }
  EXPECT_TRUE(has_content(get_node(0).read_data(files.front(), 100, kMiB), data));
}

TEST_P(FullVolumeOverwriteTest, CrashLeavesAWholeWriteAndReturnsTheBorrowedBlocks) {
  ASSERT_NO_FATAL_FAILURE(kill_overwriting_node(/*ends_quarantines=*/true));
  EXPECT_EQ(refused_count_, 0);
}

// Expected failure: a known issue. The failures withhold the reserve.
TEST_P(FullVolumeOverwriteTest, CrashesFailNoLaterOverwrite) {
  ASSERT_NO_FATAL_FAILURE(kill_overwriting_node(/*ends_quarantines=*/false));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(refused_count_, 0), "refused_count_");
}

TEST_P(FullVolumeOverwriteTest, SucceedsForTheCachedDataOfAnUnlinkedFile) {
  create_file();
  const InodeId scratch = require_value(get_node(0).create_file("/scratch"));
  ASSERT_OK(get_node(0).unlink_file("/scratch"));
  ASSERT_OK(get_node(0).write_data(scratch, 0, generate_data(kMiB, 1)));
  fill_volume(1);
  const std::string data = generate_data(kMiB, 2);
  ASSERT_OK(get_node(0).write_data(scratch, 0, data));
  EXPECT_TRUE(has_content(get_node(0).read_data(scratch, 0, kMiB), data));
}

}  // namespace
}  // namespace rollfs
