// fallocate() reserves: its blocks count as used, survive a crash, and take writes from any node.
#include "fs/inode/extent_tree.h"
#include "fs/space_fixture.h"
#include "rpc/protocol_version.h"

namespace rollfs {
namespace {

class PreallocationTest : public SmallVolumeTest {
 protected:
  Result<uint64_t> seek(uint64_t offset, SeekTarget target) {
    return get_node(2).run_task(get_node(2).get_mount().seek(file_, offset, target));
  }

  bool has_unwritten_extent_flag() {
    return require_value(decode_superblock(cluster_->get_disk().read_image(0, kSuperblockSize)))
        .has_unwritten_extents;
  }
};

INSTANTIATE_TEST_SUITE_P(Seeds, PreallocationTest, testing::Values(1, 2));

TEST_P(PreallocationTest, ReservationSurvivesACrashAndServesAnotherNode) {
  create_file();
  ASSERT_OK(preallocate(0, 8 * kMiB));
  crash_and_restart_cluster();
  for (size_t index = 0; index < 3; ++index) {
    open_files(index);
  }
  EXPECT_EQ(get_allocated_size(1), 8 * kMiB);
  constexpr uint64_t kLeafCount = 3;  // For the checksums.
  EXPECT_EQ(get_free_space(1).block_count,
            empty_space_.block_count - (8 * kMiB / kBlockSize) - kLeafCount);

  fill_volume(1);
  ASSERT_OK(write_range(2, 0, 8 * kMiB));
  EXPECT_TRUE(matches_model(0));
  EXPECT_EQ(get_allocated_size(1), 8 * kMiB);
}

TEST_P(PreallocationTest, ReservesAfterALiveUpgrade) {
  create_file();
  ASSERT_OK(get_node(0).upgrade());
  ASSERT_OK(preallocate(0, 8 * kMiB));
  EXPECT_EQ(get_allocated_size(1), 8 * kMiB);
}

TEST_P(PreallocationTest, BlocksOfARemovedFileReadAsZeros) {
  create_file();
  fill_volume(0);
  ASSERT_OK(get_node(0).truncate_file(filler_, 0));
  ASSERT_OK(preallocate(1, 4 * kMiB));
  ASSERT_OK(write_range(2, kMiB + 100, 10));
  EXPECT_TRUE(matches_model(0));
  EXPECT_EQ(seek(0, SeekTarget::kData), kMiB);
  EXPECT_EQ(seek(kMiB, SeekTarget::kHole), kMiB + kBlockSize);
  EXPECT_EQ(get_error_code(seek(2 * kMiB, SeekTarget::kData)), ENXIO);
}

TEST_P(PreallocationTest, AllFreeSpaceCanBePreallocatedButNoMore) {
  create_file();
  ASSERT_OK(get_node(1).write_data(filler_, 0, "x"));  // Fills the pool of another node.
  const uint64_t size = (empty_space_.block_count - 1) * kBlockSize;
  EXPECT_EQ(get_error_code(preallocate(0, size + 1)), ENOSPC);
  EXPECT_EQ(get_allocated_size(0), 0);
  EXPECT_OK(preallocate(0, size));
  EXPECT_EQ(get_free_space(0).block_count, 0);
}

TEST_P(PreallocationTest, AppendsUseTheBlocksPastTheEnd) {
  create_file();
  ASSERT_OK(preallocate(0, 2 * kMiB, /*extends_file=*/false));
  EXPECT_TRUE(matches_model(1));
  fill_volume(1);
  while (model_.size() + 50'000 <= 2 * kMiB) {
    ASSERT_OK(write_range(generate_below(3), model_.size(), 50'000));
  }
  EXPECT_EQ(get_error_code(write_range(0, model_.size(), 100'000)), ENOSPC);
  EXPECT_TRUE(matches_model(2));
}

TEST_P(PreallocationTest, PunchAndTruncationFreeTheBlocksPastTheEnd) {
  create_file();
  ASSERT_OK(preallocate(0, 4 * kMiB, /*extends_file=*/false));
  ASSERT_OK(change_range(1, {.offset = kMiB, .size = kMiB, .zeroes_data = true}));
  EXPECT_EQ(get_allocated_size(2), 3 * kMiB);
  ASSERT_OK(get_node(1).truncate_file(file_, kBlockSize));
  EXPECT_EQ(get_allocated_size(2), 3 * kMiB);
  ASSERT_OK(get_node(1).truncate_file(file_, kBlockSize));
  EXPECT_EQ(get_allocated_size(2), kBlockSize);
}

TEST_P(PreallocationTest, ZeroedRangeKeepsItsBlocksOnAFullVolume) {
  create_file();
  ASSERT_OK(write_range(0, 0, 4 * kMiB));
  fill_volume(1);
  ASSERT_OK(change_range(
      2, {.offset = 100, .size = 3 * kMiB, .allocates_space = true, .zeroes_data = true}));
  EXPECT_EQ(get_allocated_size(0), 4 * kMiB);
  EXPECT_TRUE(matches_model(0));
  fill_volume(1);
  ASSERT_OK(write_range(2, 0, 4 * kMiB));
  EXPECT_TRUE(matches_model(1));
}

// A write in place must not destroy blocks whose zeroing a crash can still undo.
TEST_P(PreallocationTest, WriteToAZeroedRangeWaitsForTheZeroing) {
  create_file({.disk = {.size = 64 * kMiB}});
  ASSERT_OK(write_range(0, 0, kMiB));
  ASSERT_OK(change_range(0, {.size = kMiB, .allocates_space = true, .zeroes_data = true}));
  ASSERT_OK(write_range(0, 0, kMiB));
  crash_and_restart_cluster();
  const std::string content = require_value(get_node(1).read_file("/file"));
  EXPECT_TRUE(content == model_);
}

// With an extent per block, the nodes of a large file would exceed the reserve of the groups.
TEST_P(PreallocationTest, WritesOnAFullVolumeGetChecksumsWithoutTheReserve) {
  constexpr uint64_t kSize = 13 * kMiB;
  create_file();
  ASSERT_OK(preallocate(0, 5 * kMiB));
  ASSERT_OK(preallocate(0, kSize));
  fill_volume(1);
  ASSERT_OK(cluster_->stop_all_nodes());
  const uint64_t used_count = require_value(cluster_->check_volume()).used_block_count;
  ASSERT_OK(cluster_->start_all_nodes());
  open_files(2);
  Random& random = cluster_->get_simulator().get_random();
  for (int step = 0; step < 100; ++step) {
    ASSERT_OK(
        write_range(2, random.generate_below(kSize - 99'000), 1 + random.generate_below(99'000)));
  }
  ASSERT_OK(write_range(2, 0, kSize));
  for (const Extent& extent : read_file_extents(file_)) {
    EXPECT_EQ(extent.checksums.size(), extent.length) << "key " << extent.key;
  }
  EXPECT_TRUE(matches_model(2));
  ASSERT_OK(cluster_->stop_all_nodes());
  EXPECT_LE(require_value(cluster_->check_volume()).used_block_count, used_count);
}

TEST_P(PreallocationTest, ScatteredWritesOnAFullVolumeAddFewExtents) {
  create_file();
  ASSERT_OK(preallocate(0, 16 * kMiB));
  fill_volume(1);
  for (uint64_t offset = 16 * kMiB; offset > 0; offset -= 8 * kBlockSize) {
    ASSERT_OK(write_range(2, offset - (2 * kBlockSize), kBlockSize));
  }
  EXPECT_LE(read_file_extents(file_).size(), get_extent_capacity(kBlockSize - kEnvelopeSize));
  EXPECT_TRUE(matches_model(0));
}

// Each write would move the extents of its file from the inode to a node.
TEST_P(PreallocationTest, WritesToFilesWithFullInodesLeaveTheReserveForOverwrites) {
  constexpr size_t kFileCount = 400;
  constexpr uint64_t kExtentCount = 18;
  constexpr uint64_t kLastOffset = 2 * (kExtentCount - 1) * kBlockSize;
  create_file();
  ASSERT_OK(write_range(0, 0, kMiB));
  SimulatedNode& node = get_node(0);
  std::vector<InodeId> files;
  for (size_t index = 0; index < kFileCount; ++index) {
    files.push_back(require_value(node.create_file(fmt::format("/{}", index))));
    for (uint64_t offset = 0; offset <= kLastOffset; offset += 2 * kBlockSize) {
      ASSERT_OK(node.run_task(node.get_mount().change_range(
          files.back(), {.offset = offset,
                         .size = (offset == kLastOffset ? 3 : 1) * kBlockSize,
                         .allocates_space = true,
                         .extends_file = true})));
    }
  }
  fill_volume(1);
  for (const InodeId file : files) {
    ASSERT_OK(node.write_data(file, kLastOffset + kBlockSize, "x"));
  }
  EXPECT_OK(write_range(2, 0, kMiB));
  std::string expected(kLastOffset + (3 * kBlockSize), '\0');
  expected[kLastOffset + kBlockSize] = 'x';
  EXPECT_TRUE(has_content(get_node(1).read_file(fmt::format("/{}", kFileCount - 1)), expected));
}

TEST_P(PreallocationTest, HolesThatAreReservedForAMappingCountAsUsed) {
  create_file();
  SimulatedNode& node = get_node(0);
  ASSERT_OK(node.truncate_file(file_, kMiB));
  Filesystem& filesystem = node.get_mount().get_filesystem();
  ASSERT_OK(node.run_task(filesystem.pin_file(file_)));
  ASSERT_OK(node.run_task(filesystem.reserve_range(file_, 0, kMiB)));
  ASSERT_OK(node.write_data(file_, 0, "x"));
  cluster_->advance_clock(1s);
  EXPECT_EQ(get_free_space(1).block_count,
            empty_space_.block_count - (kMiB / kBlockSize) -
                ExtentTree::count_max_added_nodes((kMiB / kBlockSize) - 1, 1));
  filesystem.unpin_file(file_);
  cluster_->advance_clock(1s);
  EXPECT_EQ(get_free_space(1).block_count, empty_space_.block_count - 1);
}

// Appends leave each leaf full, so each store splits one.
TEST_P(PreallocationTest, ScatteredStoresToMappedHolesLeaveTheReserve) {
  constexpr uint64_t kHoleCount = 10;
  constexpr uint64_t kStride = 4 * kMiB;
  create_file();
  SimulatedNode& node = get_node(0);
  for (uint64_t offset = 0; offset < kHoleCount * kStride; offset += kMiB) {
    const uint64_t hole_size = offset % kStride == kMiB ? 8 * kBlockSize : 0;
    ASSERT_OK(write_range(0, offset + hole_size, kMiB - hole_size));
  }
  Filesystem& filesystem = node.get_mount().get_filesystem();
  ASSERT_OK(node.run_task(filesystem.pin_file(file_)));
  for (uint64_t index = 0; index < kHoleCount; ++index) {
    ASSERT_OK(
        node.run_task(filesystem.reserve_range(file_, (index * kStride) + kMiB, 2 * kBlockSize)));
  }
  constexpr uint64_t kSpareBlockCount = 12;
  ASSERT_OK(node.write_file("/spare", std::string(kSpareBlockCount * kBlockSize, 's')));
  fill_volume(1);
  for (uint64_t index = 0; index < kHoleCount; ++index) {
    ASSERT_OK(write_range(0, (index * kStride) + kMiB, 2 * kBlockSize));
  }
  filesystem.unpin_file(file_);
  // These blocks would first refill the reserve.
  ASSERT_OK(node.truncate_file(require_value(node.open_file("/spare")), 0));
  cluster_->advance_clock(1s);
  EXPECT_GE(get_free_space(1).block_count, kSpareBlockCount);
  EXPECT_TRUE(matches_model(2));
}

TEST_P(PreallocationTest, HugeRangeWritesOnlyItsBitmaps) {
  create_file({.node_count = 2, .disk = {.size = 2 * kTiB}});
  constexpr uint64_t kSize = 64 * kGiB;
  const uint64_t written_size = get_written_size();
  ASSERT_OK(preallocate(0, kSize, /*extends_file=*/false));
  EXPECT_EQ(get_allocated_size(1), kSize);
  EXPECT_LT(get_written_size() - written_size, kSize / 8192);
  ASSERT_OK(get_node(1).truncate_file(file_, 0));
  EXPECT_EQ(get_allocated_size(0), 0);
}

}  // namespace
}  // namespace rollfs
