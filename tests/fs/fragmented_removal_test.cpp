// The removal of files with more extents than the slot table can list.
#include "fs/space_fixture.h"
#include "support/probe_counter.h"

namespace rollfs {
namespace {

class FragmentedRemovalTest : public SmallVolumeTest {
 protected:
  // Leaves more single free blocks at the start of node 0's groups than half of a slot table lists.
  void fragment_free_space() {
    create_file({.disk = {.size = 2 * kGiB}});
    SimulatedNode& node = get_node(0);
    const InodeId removed = require_value(node.create_file("/removed"));
    for (uint64_t index = 0; index < 40'000; ++index) {
      ASSERT_OK(node.write_data(removed, index * kBlockSize, "x"));
      ASSERT_OK(node.write_data(filler_, index * kBlockSize, "x"));
    }
    node.close_file(removed);
    ASSERT_OK(node.unlink_file("/removed"));
    cluster_->advance_clock(10s);
  }
};

INSTANTIATE_TEST_SUITE_P(Seeds, FragmentedRemovalTest, testing::Values(1));

TEST_P(FragmentedRemovalTest, LeavesRoomInTheSlotTableForWrites) {
  constexpr size_t kFileCount = 8;
  constexpr uint64_t kExtentCount = 10'000;
  create_file({.disk = {.size = 2 * kGiB}});
  SimulatedNode& writer = get_node(1);
  std::vector<InodeId> files;
  files.reserve(kFileCount);
  for (size_t index = 0; index < kFileCount; ++index) {
    files.push_back(require_value(writer.create_file(fmt::format("/{}", index))));
  }
  // Every other block stays in use, so the freed ones cannot merge.
  for (uint64_t index = 0; index < kFileCount * kExtentCount; ++index) {
    ASSERT_OK(writer.write_data(files[index % kFileCount], index * kBlockSize, "x"));
    ASSERT_OK(writer.write_data(filler_, index * kBlockSize, "x"));
  }
  const uint64_t free_count = get_free_space(0).block_count;
  const ProbeCounter probes;

  for (size_t index = 0; index < kFileCount; ++index) {
    writer.close_file(files[index]);
    ASSERT_OK(get_node(0).unlink_file(fmt::format("/{}", index)));
  }
  while (get_node(0).get_status().filesystem.orphan_count > 0) {
    ASSERT_OK(write_range(0, 0, kBlockSize));
  }
  EXPECT_EQ(probes.get_count("fs.slot_table_congested"), 0);
  EXPECT_GE(get_free_space(0).block_count, free_count + (kFileCount * kExtentCount) - 1);
}

TEST_P(FragmentedRemovalTest, ScratchDataDoesNotCongestTheSlotTable) {
  fragment_free_space();
  SimulatedNode& node = get_node(0);
  node.get_daemon().set_filesystem_options({.cache_size = 4 * kGiB});
  const InodeId scratch = require_value(node.create_file("/scratch"));
  ASSERT_OK(node.unlink_file("/scratch"));
  const std::string data = generate_data(kMiB, 1);
  for (int count = 0; count < 160; ++count) {
    ASSERT_OK(node.append_data(scratch, data));
  }
  EXPECT_EQ(probes_.get_count("fs.slot_table_congested"), 0);
  EXPECT_TRUE(has_content(node.read_data(scratch, 100 * kMiB, kMiB), data));
}

}  // namespace
}  // namespace rollfs
