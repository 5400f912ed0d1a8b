// No call reports a file whose creation has returned before its commit, until that is durable.
#include "fs/filesystem_fixture.h"

namespace rollfs {
namespace {

// The parameter selects a shared directory, in which the name is pending.
class DeferredCreationTest : public FilesystemTest, public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    start_cluster({.node_count = 3});
    ASSERT_OK(get_node(0).create_directory("/directory"));
    ASSERT_OK(get_node(0).write_file("/other", "data"));
    if (GetParam()) {
      share_directory("/directory");
    }
    directory_ = require_value(get_node(0).open_file("/directory"));
    other_file_ = require_value(get_node(0).open_file("/other"));
    // Loads what the calls need, so that only the commit can delay them.
    const InodeId file = create_file();
    std::ignore = get_node(0).run_task(start_rename());
    ASSERT_OK(get_node(0).unlink_file("/directory/new"));
    get_filesystem().drop_references(file, 1);
    cluster_->advance_clock(100ms);  // The release of the bucket writes it home.
    cluster_->get_disk().pause_commands(1s, get_node(0).get_host());
    file_ = create_file();
  }

  Filesystem& get_filesystem() { return get_node(0).get_mount().get_filesystem(); }

  InodeId create_file() {
    const NewFile file{.mode = S_IFREG, .is_opened_for_update = true, .may_defer_commit = true};
    const Entry entry =
        require_value(get_node(0).run_task(get_filesystem().create(directory_, "new", file)));
    EXPECT_TRUE(entry.is_commit_pending);
    return entry.attributes.id;
  }

  Task<Result<>> start_rename() {
    return get_filesystem().rename(kRootInode, "other", directory_, "new", RenameMode::kNoReplace,
                                   {}, {});
  }

  template <typename T>
  void expect_wait_for_commit(Task<Result<T>> task, int expected_error = 0) {
    PendingCall call(get_node(0), std::move(task));
    cluster_->advance_clock(100ms);
    EXPECT_FALSE(call.is_finished());
    const Result<T> result = call.wait_for_result();
    EXPECT_EQ(result ? 0 : result.error().code, expected_error);
  }

  InodeId directory_;
  InodeId other_file_;
  InodeId file_;
};

INSTANTIATE_TEST_SUITE_P(Sharing, DeferredCreationTest, testing::Bool());

TEST_P(DeferredCreationTest, GetAttributesWaits) {
  expect_wait_for_commit(get_filesystem().get_attributes(file_));
}

TEST_P(DeferredCreationTest, LookupWaits) {
  expect_wait_for_commit(get_filesystem().lookup(directory_, "new"));
}

TEST_P(DeferredCreationTest, ListingWaits) {
  expect_wait_for_commit(get_filesystem().read_directory(directory_, /*cookie=*/0, 10));
}

TEST_P(DeferredCreationTest, CreationThatOpensTheFileWaits) {
  expect_wait_for_commit(
      get_filesystem().create(directory_, "new", {.mode = S_IFREG, .is_exclusive = false}));
}

TEST_P(DeferredCreationTest, ExclusiveCreationWaits) {
  expect_wait_for_commit(get_filesystem().create(directory_, "new", {.mode = S_IFREG}), EEXIST);
}

TEST_P(DeferredCreationTest, LinkWaits) {
  expect_wait_for_commit(get_filesystem().link(other_file_, directory_, "new", {}), EEXIST);
}

TEST_P(DeferredCreationTest, RenameWaits) { expect_wait_for_commit(start_rename(), EEXIST); }

TEST_P(DeferredCreationTest, DirectoryRemovalWaits) {
  expect_wait_for_commit(get_filesystem().remove_directory(kRootInode, "directory", {}, {}),
                         ENOTEMPTY);
}

TEST_P(DeferredCreationTest, AnotherNodeSeesTheFileOnlyOnceItSurvivesACrash) {
  PendingCall call(get_node(1), get_node(1).get_mount().add_reference(file_));
  cluster_->advance_clock(100ms);
  EXPECT_FALSE(call.is_finished());
  ASSERT_OK(call.wait_for_result());
  get_node(0).crash_daemon(1s);
  EXPECT_EQ(require_value(get_node(2).get_attributes("/directory/new")).id, file_);
  ASSERT_OK(cluster_->wait_until_stable());
}

}  // namespace
}  // namespace rollfs
