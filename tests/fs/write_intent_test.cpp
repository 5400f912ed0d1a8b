// The write intent and the data version of an inode, across failures of its node.
#include "fs/filesystem_fixture.h"

namespace rollfs {
namespace {

class WriteIntentTest : public SeededFilesystemTest {
 protected:
  static constexpr uint32_t kMountTag = 7;

  void SetUp() override {
    start_cluster({.seed = GetParam()});
    file_ = require_value(get_node(0).create_file("/file"));
    ASSERT_OK(get_node(0).write_data(file_, 0, "old"));
    require_value(get_node(1).open_file("/file"));
    ASSERT_OK(map_file(1));
  }

  template <typename T, typename... Parameters, typename... Arguments>
  Result<T> call_method(size_t node_index,
                        Task<Result<T>> (Filesystem::*method)(InodeId, Parameters...),
                        Arguments... arguments) {
    SimulatedNode& node = get_node(node_index);
    return node.run_task((node.get_mount().get_filesystem().*method)(file_, arguments...));
  }

  Result<> map_file(size_t node_index) {
    TRY(call_method(node_index, &Filesystem::pin_file));
    return call_method(node_index, &Filesystem::record_write_intent, kMountTag, 0, 1);
  }

  // Renames the file and back. Returns the errno.
  int publish_file() {
    const int error_code = get_error_code(get_node(0).rename_file("/file", "/published"));
    return error_code != 0 ? error_code
                           : get_error_code(get_node(0).rename_file("/published", "/file"));
  }

  InodeId file_;
};

INSTANTIATE_TEST_SUITE_P(Seed, WriteIntentTest, testing::Range<uint64_t>(1, 3),
                         testing::PrintToStringParamName());

TEST_P(WriteIntentTest, FailureOfTheNodeBlocksPublicationUntilAnFsync) {
  kill_node(1);
  ASSERT_OK(get_node(0).write_data(file_, 0, "x"));
  EXPECT_EQ(publish_file(), EIO);
  EXPECT_EQ(publish_file(), EIO);
  EXPECT_EQ(get_error_code(call_method(0, &Filesystem::synchronize)), EIO);
  EXPECT_EQ(publish_file(), 0);
}

TEST_P(WriteIntentTest, SurvivesAPowerLoss) {
  crash_and_restart_cluster();
  EXPECT_EQ(publish_file(), EIO);
}

TEST_P(WriteIntentTest, EndsWithThePin) {
  get_node(1).get_mount().get_filesystem().unpin_file(file_);
  cluster_->advance_clock(200ms);
  kill_node(1);
  EXPECT_EQ(publish_file(), 0);
}

TEST_P(WriteIntentTest, EndsBeforeAnotherNodeGetsTheLock) {
  get_node(1).get_mount().get_filesystem().unpin_file(file_);
  EXPECT_EQ(publish_file(), 0);
}

TEST_P(WriteIntentTest, IsCommittedOncePerPinAndNeverForAnOrphan) {
  ASSERT_OK(map_file(1));
  get_node(1).get_mount().get_filesystem().unpin_file(file_);
  ASSERT_OK(get_node(1).unlink_file("/file"));
  ASSERT_OK(map_file(1));
  get_node(1).get_mount().get_filesystem().unpin_file(file_);
  EXPECT_EQ(probes_.get_count("fs.write_intent_committed"), 1);
}

TEST_P(WriteIntentTest, LaterMappingDoesNotHideTheLoss) {
  kill_node(1);
  ASSERT_OK(map_file(0));
  get_node(0).get_mount().get_filesystem().unpin_file(file_);
  EXPECT_EQ(publish_file(), EIO);
}

TEST_P(WriteIntentTest, LaterMappingDoesNotPreventTheWithdrawal) {
  kill_node(1);
  ASSERT_OK(call_method(0, &Filesystem::pin_file));
  ASSERT_OK(call_method(0, &Filesystem::record_write_intent, kMountTag + 1, 0, 1));
  get_node(0).get_mount().get_filesystem().unpin_file(file_);
  ASSERT_OK(call_method(2, &Filesystem::withdraw_write_intent, kMountTag));
  EXPECT_EQ(publish_file(), 0);
}

TEST_P(WriteIntentTest, OnlyItsMountWithdrawsIt) {
  kill_node(1);
  ASSERT_OK(call_method(2, &Filesystem::withdraw_write_intent, kMountTag + 1));
  EXPECT_EQ(publish_file(), EIO);
  ASSERT_OK(call_method(2, &Filesystem::withdraw_write_intent, kMountTag));
  EXPECT_EQ(publish_file(), 0);
}

TEST_P(WriteIntentTest, LateReportSparesARewrittenFileWhateverTheClocks) {
  kill_node(1);
  ASSERT_OK(get_node(0).truncate_file(file_, 0));
  ASSERT_OK(call_method(2, &Filesystem::record_data_loss, Timestamp{.seconds = INT64_MAX}));
  EXPECT_EQ(call_method(2, &Filesystem::inspect_lost_file), LostFileState::kTruncated);
  EXPECT_EQ(publish_file(), 0);

  ASSERT_OK(call_method(2, &Filesystem::record_data_loss, std::nullopt));
  EXPECT_EQ(publish_file(), EIO);
}

TEST_P(WriteIntentTest, RecordedLossBlocksTheRenameOfEachDirectoryAboveTheFile) {
  get_node(1).get_mount().get_filesystem().unpin_file(file_);
  for (const char* path : {"/shot", "/shot/staging", "/shot/other"}) {
    ASSERT_OK(get_node(0).create_directory(path));
  }
  ASSERT_OK(get_node(0).rename_file("/file", "/shot/staging/file"));
  ASSERT_OK(call_method(1, &Filesystem::record_data_loss, std::nullopt));
  crash_and_restart_cluster();
  SimulatedNode& node = get_node(2);
  EXPECT_EQ(get_error_code(node.rename_file("/shot/staging", "/shot/done")), EIO);
  EXPECT_EQ(get_error_code(node.rename_file("/shot", "/published")), EIO);
  EXPECT_OK(node.rename_file("/shot/other", "/other"));

  require_value(node.open_file("/shot/staging/file"));
  EXPECT_EQ(get_error_code(call_method(2, &Filesystem::synchronize)), EIO);
  EXPECT_OK(node.rename_file("/shot", "/published"));
}

TEST_P(WriteIntentTest, FailureOfTheNodeBlocksTheRenameOfEachDirectoryAboveTheFile) {
  get_node(1).get_mount().get_filesystem().unpin_file(file_);
  for (const char* path : {"/shot", "/shot/staging", "/shot/other"}) {
    ASSERT_OK(get_node(1).create_directory(path));
  }
  ASSERT_OK(get_node(1).rename_file("/file", "/shot/staging/file"));
  ASSERT_OK(map_file(1));
  kill_node(1);
  SimulatedNode& node = get_node(2);
  EXPECT_EQ(get_error_code(node.rename_file("/shot/staging", "/shot/done")), EIO);
  EXPECT_EQ(get_error_code(node.rename_file("/shot", "/published")), EIO);
  EXPECT_OK(node.rename_file("/shot/other", "/other"));
}

TEST_P(WriteIntentTest, ExactlyTheChangesOfTheDataRaiseItsVersion) {
  get_node(1).get_mount().get_filesystem().unpin_file(file_);
  std::optional<uint32_t> version;
  const auto has_new_version = [&] {
    const auto actual = require_value(call_method(1, &Filesystem::read_data_version));
    return std::exchange(version, actual) != actual;
  };
  ASSERT_TRUE(has_new_version());
  ASSERT_EQ(publish_file(), 0);
  ASSERT_OK(call_method(0, &Filesystem::change_range,
                        RangeChange{.size = kMiB, .allocates_space = true}));
  EXPECT_FALSE(has_new_version());
  ASSERT_OK(get_node(0).write_data(file_, 0, "new"));
  EXPECT_TRUE(has_new_version());
  ASSERT_OK(call_method(0, &Filesystem::change_range, RangeChange{.size = 1, .zeroes_data = true}));
  EXPECT_TRUE(has_new_version());
  ASSERT_OK(get_node(0).truncate_file(file_, 2));
  EXPECT_TRUE(has_new_version());
}

}  // namespace
}  // namespace rollfs
