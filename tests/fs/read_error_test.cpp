// Read errors during the return of space leave neither a half-done call nor unusable blocks.
#include "fs/space_fixture.h"
#include "sim_cluster/bad_sector_device.h"

namespace rollfs {
namespace {

class ReadErrorTest : public SmallVolumeTest {
 protected:
  // Also empties the caches of node 0.
  void restart_with_bad_sectors() {
    require_value(get_node(0).stop());
    auto& open_disk = get_node(0).get_options().open_disk;
    open_disk = [this, open_disk] { return add_bad_sectors(open_disk(), unreadable_offsets_); };
    require_value(get_node(0).start());
    open_files(0);
  }

  std::set<uint64_t> unreadable_offsets_;
};

INSTANTIATE_TEST_SUITE_P(Seeds, ReadErrorTest, testing::Values(1));

TEST_P(ReadErrorTest, TruncationSucceedsOnceTheSizeHasChanged) {
  create_file();
  for (size_t index = 0; index < 60; ++index) {
    ASSERT_OK(write_range(0, 2 * index * kBlockSize, 10));
  }
  const ExtentNode root = read_inode_record(file_).root;
  ASSERT_EQ(root.level, 1);
  restart_with_bad_sectors();
  unreadable_offsets_ = {root.extents.back().value * kBlockSize};
  EXPECT_OK(get_node(0).truncate_file(file_, 0));
  EXPECT_EQ(require_value(get_node(1).get_attributes(file_)).size, 0);
  unreadable_offsets_.clear();
  model_.clear();
  ASSERT_OK(write_range(1, 10 * kBlockSize, 10));
  EXPECT_TRUE(matches_model(0));
  EXPECT_EQ(get_allocated_size(0), kBlockSize);
}

TEST_P(ReadErrorTest, BlocksStayUsableIfTheirGroupIsUnreadable) {
  create_file();
  fill_volume(0);
  const uint64_t size = require_value(get_node(0).get_attributes(filler_)).size;
  restart_with_bad_sectors();
  const Superblock& superblock = cluster_->get_superblock();
  for (GroupIndex group = 0; group < superblock.group_count; ++group) {
    unreadable_offsets_.insert(superblock.get_group_offset(group));
  }
  ASSERT_OK(get_node(0).truncate_file(filler_, 0));
  cluster_->advance_clock(60s);
  unreadable_offsets_.clear();
  fill_volume(1);
  EXPECT_EQ(get_node(0).get_status().rejoin_count, 0);
  EXPECT_GT(require_value(get_node(1).get_attributes(filler_)).size, size - kMiB);
}

TEST_P(ReadErrorTest, FileWithAnUnreadableInodeCanBeUnlinked) {
  create_file();
  ASSERT_OK(get_node(0).write_file("/unreadable", "data"));
  const InodeId id = require_value(get_node(0).open_file("/unreadable"));
  get_node(0).close_file(id);
  ASSERT_OK(cluster_->stop_all_nodes());
  ASSERT_OK(cluster_->start_all_nodes());
  cluster_->get_disk().get_sector_faults().add_unreadable_sector(
      cluster_->get_superblock().get_record_offset(id.number));
  EXPECT_EQ(get_error_code(get_node(0).read_file("/unreadable")), kErrorCorrupt);
  EXPECT_OK(get_node(1).unlink_file("/unreadable"));
  EXPECT_EQ(get_error_code(get_node(0).read_file("/unreadable")), ENOENT);
  expects_clean_volume_ = false;  // Its blocks leak.
}

}  // namespace
}  // namespace rollfs
