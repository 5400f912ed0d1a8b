// What a node reports while the commit of its own write, truncation or rename is pending.
#include "fs/filesystem_fixture.h"

namespace rollfs {
namespace {

class PendingCommitTest : public FilesystemTest {
 protected:
  void start_node() {
    start_cluster({.node_count = 1});
    ASSERT_OK(get_node(0).write_file("/file", "old"));
    file_ = require_value(get_node(0).open_file("/file"));
    cluster_->advance_clock(2s);
  }

  Filesystem& get_filesystem() { return get_node(0).get_mount(); }

  // Returns true if `observation`, which starts just after `change`, waits for the paused disk.
  template <typename Change, typename Observation>
  bool waits_for_commit(Task<Result<Change>> change, Task<Result<Observation>> observation) {
    cluster_->get_disk().pause_commands(500ms);
    PendingCall<Change> changing_call(get_node(0), std::move(change));
    PendingCall<Observation> observing_call(get_node(0), std::move(observation), 10ms);
    cluster_->advance_clock(400ms);
    const bool is_waiting = !observing_call.is_finished();
    EXPECT_OK(changing_call.wait_for_result());
    std::ignore = observing_call.wait_for_result();
    return is_waiting;
  }

  Task<Result<>> append_block() {
    return get_filesystem().write(file_, kBlockSize * ++block_count_, as_bytes(block_), {});
  }

  InodeId file_;
  const std::string block_ = generate_data(kBlockSize, 1);
  uint64_t block_count_ = 0;
};

TEST_F(PendingCommitTest, NoCallShowsAWriteBeforeItIsDurable) {
  start_node();
  Filesystem& filesystem = get_filesystem();
  EXPECT_TRUE(waits_for_commit(append_block(), filesystem.read(file_, kBlockSize, kBlockSize)));
  EXPECT_TRUE(waits_for_commit(append_block(), filesystem.get_attributes(file_)));
  EXPECT_TRUE(waits_for_commit(append_block(), filesystem.seek(file_, 0, SeekTarget::kHole)));
  EXPECT_TRUE(waits_for_commit(append_block(), filesystem.lookup(kRootInode, "file")));
  EXPECT_TRUE(waits_for_commit(append_block(), filesystem.link(file_, kRootInode, "link")));
  EXPECT_TRUE(
      waits_for_commit(append_block(), filesystem.set_attributes(file_, {.permissions = 0600})));
}

TEST_F(PendingCommitTest, TruncationToTheSizeOfAPendingWriteWaitsForIt) {
  start_node();
  EXPECT_TRUE(waits_for_commit(append_block(),
                               get_filesystem().set_attributes(file_, {.size = 2 * kBlockSize})));
}

TEST_F(PendingCommitTest, NoCallShowsAChangeOfTheSizeBeforeItIsDurable) {
  start_node();
  Filesystem& filesystem = get_filesystem();
  EXPECT_TRUE(waits_for_commit(filesystem.set_attributes(file_, {.size = 10}),
                               filesystem.get_attributes(file_)));
  EXPECT_TRUE(waits_for_commit(filesystem.set_attributes(file_, {.size = 10}),
                               filesystem.get_attributes(file_)));  // Changes only the times.
  EXPECT_TRUE(waits_for_commit(filesystem.change_range(file_, {.size = 20, .extends_file = true}),
                               filesystem.get_attributes(file_)));
}

TEST_F(PendingCommitTest, NoCallShowsARenameBeforeItIsDurable) {
  start_node();
  Filesystem& filesystem = get_filesystem();
  const auto rename_file = [&](std::string_view source, std::string_view target) {
    return filesystem.rename(kRootInode, source, kRootInode, target, RenameMode::kReplace, {});
  };
  EXPECT_TRUE(waits_for_commit(rename_file("file", "a"), filesystem.lookup(kRootInode, "a")));
  EXPECT_TRUE(waits_for_commit(rename_file("a", "b"), filesystem.lookup(kRootInode, "a")));
  EXPECT_TRUE(
      waits_for_commit(rename_file("b", "c"), filesystem.read_directory(kRootInode, 0, 10)));
  EXPECT_TRUE(waits_for_commit(rename_file("c", "d"), filesystem.unlink(kRootInode, "c", {})));
}

TEST_F(PendingCommitTest, ReadDoesNotWaitForTheWriteOfAnotherFile) {
  start_node();
  EXPECT_FALSE(waits_for_commit(append_block(), get_filesystem().get_attributes(kRootInode)));
}

TEST_F(PendingCommitTest, ReadOfAPrivateUnlinkedFileDoesNotWait) {
  start_node();
  file_ = require_value(get_node(0).run_task(
                            get_filesystem().create_temporary_file(kRootInode, {.mode = S_IFREG})))
              .attributes.id;
  EXPECT_FALSE(waits_for_commit(append_block(), get_filesystem().read(file_, kBlockSize, 1)));
}

}  // namespace
}  // namespace rollfs
