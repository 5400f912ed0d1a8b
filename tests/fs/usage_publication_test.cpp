// When a node writes its usage home for the statfs of other nodes.
#include "filesystem_fixture.h"

namespace rollfs {
namespace {

class UsagePublicationTest : public FilesystemTest {
 protected:
  void SetUp() override {
    start_cluster();
    pass_short_lived_file();
    cluster_->advance_clock(3s);
  }

  // An fsync writes one sector home, which can be the slot header.
  void pass_short_lived_file(bool is_synchronized = true) {
    SimulatedNode& node = get_node(0);
    const InodeId file = require_value(node.create_file("/scratch"));
    ASSERT_OK(node.unlink_file("/scratch"));
    ASSERT_OK(node.write_data(file, 0, generate_data(20'000, 1)));
    cluster_->advance_clock(3ms);
    if (is_synchronized) {
      ASSERT_OK(node.synchronize_file(file));
    }
    node.close_file(file);
    cluster_->advance_clock(3ms);
  }

  uint64_t read_home_version() {
    const Superblock& superblock = cluster_->get_superblock();
    const uint64_t offset =
        superblock.get_slot_header_offset(get_node(0).get_status().id.value_or(NodeId{}).slot);
    return require_value(
               decode_metadata(cluster_->get_disk().read_image(offset, superblock.sector_size),
                               superblock.volume_id, offset))
        .version;
  }

  uint64_t count_free_inodes(size_t index) {
    return require_value(get_node(index).get_space_usage()).free_inodes;
  }
};

TEST_F(UsagePublicationTest, ShortLivedFilesCauseNoHomeWriteBeforeTheCheckpoint) {
  const uint64_t version = read_home_version();
  for (int count = 0; count < 50; ++count) {
    pass_short_lived_file(/*is_synchronized=*/false);
  }
  EXPECT_EQ(read_home_version(), version);
}

TEST_F(UsagePublicationTest, PersistentFileShowsWithinTheIntervalAmongShortLivedOnes) {
  for (int round = 0; round < 30; ++round) {
    ASSERT_OK(get_node(0).write_file(fmt::format("/{}", round), "data"));
    const uint64_t free_count = count_free_inodes(0);
    for (const TimePoint end_time = get_node(0).get_loop().get_time() + 110ms;
         get_node(0).get_loop().get_time() < end_time;) {
      pass_short_lived_file();
    }
    EXPECT_LE(count_free_inodes(1), free_count);
  }
  cluster_->advance_clock(200ms);
  EXPECT_EQ(count_free_inodes(1), count_free_inodes(0));
}

}  // namespace
}  // namespace rollfs
