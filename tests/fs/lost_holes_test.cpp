// The holes of a file whose mapping node has failed.
#include "fs/filesystem_fixture.h"
#include "rpc/protocol_version.h"
#include "sim_cluster/snapshot_calls.h"

namespace rollfs {
namespace {

// The file has two synchronized blocks around a hole. Node 1 maps it.
class LostHolesTest : public SeededFilesystemTest {
 protected:
  static constexpr uint32_t kMountTag = 7;
  static constexpr uint64_t kHoleOffset = kBlockSize;
  static constexpr uint64_t kFileSize = 3 * kBlockSize;

  void create_sparse_file(SimulatedClusterOptions options = {}) {
    options.seed = GetParam();
    start_cluster(options);
    file_ = require_value(get_node(0).create_file("/file"));
    ASSERT_OK(get_node(0).write_data(file_, 0, block_));
    ASSERT_OK(get_node(0).write_data(file_, 2 * kBlockSize, block_));
    ASSERT_OK(get_node(0).synchronize_file(file_));
    require_value(get_node(1).open_file("/file"));
    require_value(get_node(2).open_file("/file"));
  }

  Filesystem& get_filesystem(size_t index) { return get_node(index).get_mount().get_filesystem(); }

  void map_block(size_t index, uint64_t offset, uint32_t tag = kMountTag) {
    SimulatedNode& node = get_node(index);
    ASSERT_OK(node.run_task(get_filesystem(index).pin_file(file_)));
    ASSERT_OK(
        node.run_task(get_filesystem(index).record_write_intent(file_, tag, offset, kBlockSize)));
  }

  void lose_hole() {
    create_sparse_file();
    map_block(1, kHoleOffset);
    kill_node(1);
  }

  // Returns the errno.
  int read_block(uint64_t offset = kHoleOffset) {
    return get_error_code(get_node(0).read_data(file_, offset, kBlockSize));
  }

  void withdraw_intent() {
    ASSERT_OK(get_node(0).run_task(get_filesystem(0).withdraw_write_intent(file_, kMountTag)));
  }

  const std::string block_ = std::string(kBlockSize, 's');
  InodeId file_;
};

INSTANTIATE_TEST_SUITE_P(Seed, LostHolesTest, testing::Range<uint64_t>(1, 3),
                         testing::PrintToStringParamName());

TEST_P(LostHolesTest, OnlyTheHoleFailsUntilTheLossIsAccepted) {
  lose_hole();
  EXPECT_EQ(read_block(), EIO);
  EXPECT_TRUE(has_content(get_node(0).read_data(file_, 0, kBlockSize), block_));
  EXPECT_TRUE(has_content(get_node(2).read_data(file_, 2 * kBlockSize, kFileSize), block_));
  EXPECT_EQ(require_value(get_node(2).get_attributes(file_)).allocated_size, kFileSize);
  EXPECT_EQ(
      get_error_code(get_node(0).run_task(get_filesystem(0).seek(file_, 0, SeekTarget::kHole))),
      EIO);
  ASSERT_OK(get_node(0).run_task(get_filesystem(0).acknowledge_data_loss(file_)));
  EXPECT_EQ(read_block(), EIO);
  ASSERT_OK(get_node(2).run_task(get_filesystem(2).accept_lost_data(file_)));
  EXPECT_EQ(read_block(), 0);
}

TEST_P(LostHolesTest, MarkOfALaterPageSurvivesAPowerLoss) {
  create_sparse_file();
  map_block(1, 0);
  map_block(1, kHoleOffset);
  map_block(1, kHoleOffset);
  EXPECT_EQ(probes_.get_count("fs.write_intent_committed"), 2);
  crash_and_restart_cluster();
  require_value(get_node(0).open_file("/file"));
  EXPECT_EQ(read_block(), EIO);
}

TEST_P(LostHolesTest, MappingOfWrittenBlocksMarksNoHole) {
  create_sparse_file();
  map_block(1, 0);
  kill_node(1);
  EXPECT_EQ(read_block(), 0);
}

TEST_P(LostHolesTest, MarkEndsWithThePin) {
  create_sparse_file();
  map_block(1, kHoleOffset);
  EXPECT_OK(get_node(1).read_data(file_, 0, kFileSize));
  get_filesystem(1).unpin_file(file_);
  EXPECT_EQ(read_block(), 0);
}

TEST_P(LostHolesTest, WithdrawalEndsTheMark) {
  lose_hole();
  withdraw_intent();
  EXPECT_EQ(read_block(), 0);
}

TEST_P(LostHolesTest, WithdrawalKeepsTheMarkOfASecondFailedMount) {
  create_sparse_file({.node_count = 5});
  map_block(1, 0);
  kill_node(1);
  map_block(2, kHoleOffset, kMountTag + 1);
  kill_node(2);
  withdraw_intent();
  EXPECT_EQ(read_block(), EIO);
}

TEST_P(LostHolesTest, WithdrawalKeepsAnEarlierMark) {
  create_sparse_file({.node_count = 5});
  map_block(1, kHoleOffset, kMountTag + 1);
  kill_node(1);
  ASSERT_OK(get_node(0).run_task(get_filesystem(0).acknowledge_data_loss(file_)));
  map_block(2, 0);
  kill_node(2);
  withdraw_intent();
  EXPECT_EQ(read_block(), EIO);
}

TEST_P(LostHolesTest, AbortOfTheMountMarksTheHole) {
  create_sparse_file();
  map_block(1, kHoleOffset);
  ASSERT_OK(get_node(1).run_task(get_filesystem(1).abandon_pages(file_, /*is_loss=*/true)));
  get_filesystem(1).unpin_file(file_);
  EXPECT_EQ(read_block(), EIO);
}

TEST_P(LostHolesTest, OnlyAWriteOfTheWholeBlockFillsTheHole) {
  lose_hole();
  EXPECT_EQ(get_error_code(get_node(0).write_data(file_, kHoleOffset, "x")), EIO);
  EXPECT_EQ(get_error_code(get_node(0).synchronize_file(file_)), EIO);
  ASSERT_OK(get_node(0).write_data(file_, kHoleOffset, block_));
  EXPECT_OK(get_node(0).synchronize_file(file_));
  ASSERT_OK(get_node(2).truncate_file(file_, 2 * kFileSize));
  EXPECT_OK(get_node(0).read_data(file_, 0, 2 * kFileSize));
}

TEST_P(LostHolesTest, TruncationEndsTheMark) {
  lose_hole();
  ASSERT_OK(get_node(0).truncate_file(file_, 0));
  ASSERT_OK(get_node(0).truncate_file(file_, kFileSize));
  EXPECT_EQ(read_block(), 0);
}

TEST_P(LostHolesTest, EarlierSnapshotStaysReadable) {
  create_sparse_file();
  ASSERT_OK(get_node(0).run_task(create_snapshot(get_node(0), "first")));
  map_block(1, kHoleOffset);
  kill_node(1);
  EXPECT_EQ(read_block(), EIO);
  EXPECT_OK(get_node(0).read_file("/.snapshots/first/file"));
}

TEST_P(LostHolesTest, DatabaseOfSqliteIsExempt) {
  create_sparse_file();
  ASSERT_OK(get_node(0).write_data(file_, 0, std::string("SQLite format 3") + '\0'));
  map_block(1, kHoleOffset);
  kill_node(1);
  EXPECT_EQ(read_block(), 0);
}

// Release 1.3.1 would keep the intent and drop the flag.
TEST_P(LostHolesTest, NeedsProtocol14) {
  create_sparse_file({.initial_protocol = kProtocol13});
  map_block(1, kHoleOffset);
  kill_node(1);
  EXPECT_EQ(read_block(), 0);
}

}  // namespace
}  // namespace rollfs
