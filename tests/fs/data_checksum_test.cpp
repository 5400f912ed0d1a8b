// Every disk read of file data and extent nodes is verified.
#include "fs/damage_fixture.h"

namespace rollfs {
namespace {

using DataChecksumTest = DamagedVolumeTest;

TEST_F(DataChecksumTest, DamagedBlockFailsOnlyTheReadsThatCoverIt) {
  start_cluster({.node_count = 2});
  const std::string data = generate_data(6 * kMiB, 1);
  const InodeId id = write_and_open("/file", data);
  flip_bit(find_data_offset(id, 5 * kMiB));

  const Result<std::string> result = get_node(1).read_data(id, (5 * kMiB) - 1, 2);
  ASSERT_EQ(get_error_code(result), kErrorCorrupt);
  EXPECT_THAT(result.error().message, testing::HasSubstr("data at offset 5242880: checksum"));
  EXPECT_TRUE(has_content(get_node(1).read_data(id, 0, 5 * kMiB), data.substr(0, 5 * kMiB)));
  EXPECT_TRUE(has_content(get_node(1).read_data(id, (5 * kMiB) + kBlockSize, kMiB),
                          data.substr((5 * kMiB) + kBlockSize)));
}

TEST_F(DataChecksumTest, DetectsTheBlockOfAnotherFile) {
  start_cluster({.node_count = 2});
  const InodeId id = write_and_open("/public", "public");
  const InodeId other_id = write_and_open("/secret", "secret");
  get_disk().write_image(find_data_offset(id, 0),
                         get_disk().read_image(find_data_offset(other_id, 0), kBlockSize));
  EXPECT_EQ(get_error_code(get_node(1).read_file("/public")), kErrorCorrupt);

  ASSERT_OK(cluster_->run_fsck());
  SimulatedProcess& process = cluster_->get_tool_process();
  const auto device = get_disk().open_device(process);
  const FsckReport report = require_value(cluster_->get_simulator().run_task(
      process, check_volume(process.get_environment(), *device, {}, /*verifies_data=*/true)));
  EXPECT_THAT(report.problems, testing::ElementsAre(testing::StartsWith(
                                   fmt::format("inode {}: data at offset 0", id.number))));
}

TEST_F(DataChecksumTest, DetectsAnExtentNodeThatIsValidButStale) {
  start_cluster({.node_count = 2});
  const InodeId id = write_and_open("/file", generate_data(kMiB, 1));
  const auto get_leaf_offset = [&] {
    return read_inode_record(id).root.extents.at(0).value * kBlockSize;
  };
  const VolumeId volume_id = cluster_->get_superblock().volume_id;
  Bytes block = get_disk().read_image(get_leaf_offset(), kBlockSize);
  const Metadata old_leaf = require_value(decode_metadata(block, volume_id, get_leaf_offset()));
  ASSERT_OK(get_node(0).write_data(id, 0, "new"));
  encode_metadata(old_leaf, volume_id, get_leaf_offset(), block);
  get_disk().write_image(get_leaf_offset(), block);
  EXPECT_EQ(get_error_code(get_node(1).read_data(id, 0, 3)), kErrorCorrupt);
  EXPECT_THAT(stop_and_check_volume().problems,
              testing::Contains(testing::HasSubstr("checksum mismatch")));
}

TEST_F(DataChecksumTest, OnlyAWriteOfTheWholeBlockReplacesADamagedOne) {
  start_cluster({.node_count = 2});
  const std::string data = generate_data(3 * kBlockSize, 1);
  const InodeId id = write_and_open("/file", data);
  flip_bit(find_data_offset(id, kBlockSize));
  EXPECT_EQ(get_error_code(get_node(1).write_data(id, kBlockSize + 9, "x")), kErrorCorrupt);
  EXPECT_EQ(get_error_code(get_node(1).truncate_file(id, kBlockSize + 9)), kErrorCorrupt);
  EXPECT_OK(get_node(1).write_data(id, kBlockSize, data.substr(kBlockSize, kBlockSize)));
  EXPECT_TRUE(has_content(get_node(0).read_file("/file"), data));
}

TEST_F(DataChecksumTest, FileWithADamagedLeafCanBeOverwrittenAndLeaksOnlyThatPart) {
  start_cluster({.node_count = 2});
  const InodeId id = write_and_open("/file", generate_data(12 * kMiB, 1));
  const std::vector<Extent> leaves = read_inode_record(id).root.extents;
  flip_bit(leaves.at(1).value * kBlockSize);
  ASSERT_OK(get_node(1).truncate_file(id, kBlockSize));  // It stays unfinished.
  EXPECT_OK(get_node(1).write_file("/file", "restored"));
  EXPECT_TRUE(has_content(get_node(0).read_file("/file"), "restored"));
  EXPECT_EQ(read_inode_record(id).fields.block_count, 1);
  EXPECT_EQ(stop_and_check_volume().leaked_block_count, leaves.at(2).key - leaves.at(1).key + 1);
}

TEST_F(DataChecksumTest, AppendsLeaveLongExtentsAndFewLeaves) {
  start_cluster({.node_count = 2, .disk = {.size = 2 * kTiB}});
  const InodeId id = write_and_open("/file", "");
  const std::string data = generate_data(16 * kKiB, 1);
  for (uint64_t size = 0; size < 12 * kMiB; size += data.size()) {
    ASSERT_OK(get_node(0).append_data(id, data));
  }
  EXPECT_EQ(read_inode_record(id).root.extents.size(), 4);
  EXPECT_LE(read_file_extents(id).size(), 16);
}

TEST_F(DataChecksumTest, LeavesStayWithinTheCacheSize) {
  constexpr uint64_t kCacheSize = kMiB;
  constexpr uint64_t kExtentCount = 6000;
  start_cluster({.node_count = 2, .mount = {.filesystem = {.cache_size = kCacheSize}}});
  const InodeId id = write_and_open("/file", "");
  for (uint64_t index = 0; index < kExtentCount; ++index) {
    const uint64_t offset = 2 * (index * 7919 % kExtentCount) * kBlockSize;
    ASSERT_OK(get_node(0).write_data(id, offset, std::to_string(offset)));
  }
  for (uint64_t offset = 0; offset < 2 * kExtentCount * kBlockSize; offset += 2 * kBlockSize) {
    const std::string expected = std::to_string(offset);
    ASSERT_TRUE(has_content(get_node(1).read_data(id, offset, expected.size()), expected));
  }
  for (const size_t index : {0, 1}) {
    EXPECT_THAT(get_node(index).get_status().filesystem.cached_metadata_size,
                testing::AllOf(testing::Gt(kCacheSize / 16), testing::Lt(kCacheSize / 3)));
  }
}

}  // namespace
}  // namespace rollfs
