// Files that start without a name, and their first link.
#include "fs/filesystem_fixture.h"

namespace rollfs {
namespace {

class TemporaryFileTest : public SeededFilesystemTest {
 protected:
  void SetUp() override {
    start_cluster({.node_count = 2, .seed = GetParam()});
    empty_space_ = get_free_space(1);
    SimulatedNode& node = get_node(0);
    file_ = require_value(node.run_task(node.get_mount().create_temporary_file(
                              kRootInode, {.mode = S_IFREG | 0644})))
                .attributes.id;
    require_value(node.write_data(file_, 0, data_));
  }

  Result<> link_as(std::string_view name) {
    TRY(get_node(0).run_task(get_node(0).get_mount().link(file_, kRootInode, name)));
    get_node(0).close_file(file_);
    return {};
  }

  void rejoin_creator() {
    get_node(0).crash_daemon(10s);
    cluster_->advance_clock(20s);
    require_value(cluster_->wait_until_stable());
  }

  const std::string data_ = generate_data(3 * kMiB, 1);
  InodeId file_;
  FreeSpace empty_space_;
};

INSTANTIATE_TEST_SUITE_P(Seeds, TemporaryFileTest, testing::Range<uint64_t>(1, 3));

TEST_P(TemporaryFileTest, IsFreedOnCloseWithoutWritingItsData) {
  const uint64_t written_size = get_written_size();
  EXPECT_TRUE(has_content(get_node(0).read_data(file_, 0, SIZE_MAX), data_));
  EXPECT_EQ(require_value(get_node(0).get_attributes(file_)).link_count, 0);
  get_node(0).close_file(file_);
  EXPECT_TRUE(wait_for_free_space(1, empty_space_));
  EXPECT_LT(get_written_size() - written_size, kMiB);
}

TEST_P(TemporaryFileTest, IsFreedAfterItsNodeDies) {
  ASSERT_OK(get_node(0).synchronize_file(file_));
  EXPECT_NE(get_free_space(1), empty_space_);
  kill_node(0);
  EXPECT_TRUE(wait_for_free_space(1, empty_space_));
}

TEST_P(TemporaryFileTest, SurvivesACrashRightAfterItsCreation) {
  SimulatedNode& node = get_node(0);
  const Entry entry = require_value(
      node.run_task(node.get_mount().create_temporary_file(kRootInode, {.mode = S_IFREG})));
  ASSERT_OK(node.write_data(entry.attributes.id, 0, "data"));
  node.crash_daemon();
  EXPECT_TRUE(has_content(node.read_data(entry.attributes.id, 0, kMiB), "data"));
}

TEST_P(TemporaryFileTest, CanBeLinkedAfterARejoin) {
  rejoin_creator();
  ASSERT_OK(link_as("file"));
  get_node(0).close_file(file_);
  cluster_->advance_clock(60s);
  EXPECT_EQ(get_node(1).get_status().filesystem.orphan_count, 0);
  EXPECT_TRUE(has_content(get_node(1).read_file("/file"), data_));
  ASSERT_OK(get_node(1).unlink_file("/file"));
  EXPECT_TRUE(wait_for_free_space(1, empty_space_));
}

TEST_P(TemporaryFileTest, IsFreedOnceIfItIsUnlinkedWhileTheAdopterListsIt) {
  rejoin_creator();
  ASSERT_OK(link_as("file"));
  ASSERT_OK(get_node(0).unlink_file("/file"));
  EXPECT_EQ(get_error_code(link_as("again")), ENOENT);
  EXPECT_EQ(get_node(0).get_status().filesystem.orphan_count, 0);
  EXPECT_TRUE(has_content(get_node(0).read_data(file_, 0, SIZE_MAX), data_));
  get_node(0).close_file(file_);
  EXPECT_TRUE(wait_for_free_space(1, empty_space_));
}

TEST_P(TemporaryFileTest, PassesTheCheckWhileTheAdopterListsIt) {
  rejoin_creator();
  ASSERT_OK(link_as("file"));
  ASSERT_EQ(get_node(1).get_status().filesystem.orphan_count, 1);
  cluster_->kill_all_nodes();
  EXPECT_OK(cluster_->run_fsck());
  ASSERT_OK(cluster_->start_all_nodes());
  EXPECT_TRUE(has_content(get_node(1).read_file("/file"), data_));
}

TEST_P(TemporaryFileTest, LinkCancelsReclaim) {
  ASSERT_OK(get_node(0).write_file("/existing", ""));
  EXPECT_EQ(get_error_code(link_as("existing")), EEXIST);
  ASSERT_OK(get_node(0).unlink_file("/existing"));
  ASSERT_OK(link_as("file"));
  get_node(0).close_file(file_);
  cluster_->advance_clock(5s);
  EXPECT_TRUE(has_content(get_node(1).read_file("/file"), data_));
  ASSERT_OK(get_node(1).unlink_file("/file"));
  EXPECT_TRUE(wait_for_free_space(1, empty_space_));
}

TEST_P(TemporaryFileTest, HasOnlyOneFirstLink) {
  ASSERT_OK(link_as("file"));
  ASSERT_OK(get_node(0).unlink_file("/file"));
  EXPECT_EQ(get_error_code(link_as("again")), ENOENT);
}

TEST_P(TemporaryFileTest, DurableLinkHasAllData) {
  ASSERT_OK(link_as("file"));
  cluster_->advance_clock(200ms);
  crash_and_restart_cluster();
  EXPECT_TRUE(has_content(get_node(1).read_file("/file"), data_));
}

TEST_P(TemporaryFileTest, ReturnedLinkSurvivesACrash) {
  ASSERT_OK(link_as("file"));
  crash_and_restart_cluster();
  EXPECT_TRUE(has_content(get_node(1).read_file("/file"), data_));
}

TEST_P(TemporaryFileTest, CrashBeforeTheLinkCommitsLeavesNothing) {
  cluster_->get_disk().pause_commands(1s);
  {
    const PendingCall link(get_node(0), get_node(0).get_mount().link(file_, kRootInode, "file"));
    cluster_->advance_clock(10ms);
    ASSERT_FALSE(link.is_finished());
  }
  crash_and_restart_cluster();
  EXPECT_EQ(get_error_code(get_node(1).read_file("/file")), ENOENT);
  EXPECT_TRUE(wait_for_free_space(1, empty_space_));
}

}  // namespace
}  // namespace rollfs
