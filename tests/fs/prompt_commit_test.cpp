// Which changes are committed at once, although their calls do not wait under `writeback`.
#include "fs/filesystem_fixture.h"

namespace rollfs {
namespace {

class PromptCommitTest : public FilesystemTest {
 protected:
  void SetUp() override {
    start_cluster({.node_count = 1, .mount = {.filesystem = {.is_writeback = true}}});
    require_value(get_node(0).write_file("/file", ""));
    file_ = require_value(get_node(0).open_file("/file"));
  }

  // Returns true if `change` starts a commit long before the periodic one.
  bool is_committed_at_once(const std::function<Result<>(Filesystem&)>& change) {
    cluster_->advance_clock(2s);
    const uint64_t commit_count = get_node(0).get_status().filesystem.commit_count;
    EXPECT_OK(change(get_node(0).get_mount()));
    cluster_->advance_clock(10ms);
    return get_node(0).get_status().filesystem.commit_count > commit_count;
  }

  template <typename T>
  Result<> run_change(Task<Result<T>> change) {
    TRY(get_node(0).run_task(std::move(change)));
    return {};
  }

  InodeId file_;
};

TEST_F(PromptCommitTest, LastingChangesAreCommittedAtOnce) {
  EXPECT_TRUE(is_committed_at_once([&](Filesystem& mount) {
    return run_change(mount.create(kRootInode, "new", {.mode = S_IFREG}));
  }));
  EXPECT_TRUE(is_committed_at_once([&](Filesystem& mount) {
    return run_change(mount.create(kRootInode, "directory", {.mode = S_IFDIR}));
  }));
  EXPECT_TRUE(is_committed_at_once(
      [&](Filesystem& mount) { return run_change(mount.link(file_, kRootInode, "link")); }));
  EXPECT_TRUE(is_committed_at_once([&](Filesystem& mount) {
    return run_change(mount.set_attributes(file_, {.permissions = 0600}));
  }));
  EXPECT_TRUE(is_committed_at_once([&](Filesystem& mount) {
    return run_change(mount.change_xattr(file_, {.name = "user.name", .value = "value"}));
  }));
  EXPECT_TRUE(is_committed_at_once(
      [&](Filesystem& mount) { return run_change(mount.unlink(kRootInode, "new")); }));
  EXPECT_TRUE(is_committed_at_once([&](Filesystem& mount) {
    return run_change(mount.remove_directory(kRootInode, "directory"));
  }));
}

TEST_F(PromptCommitTest, ScratchFileIsNotCommitted) {
  const auto use_scratch_file = [&](Filesystem& mount) -> Result<> {
    const Entry entry = TRY(get_node(0).run_task(
        mount.create(kRootInode, "scratch", {.mode = S_IFREG, .is_opened_for_update = true})));
    cluster_->advance_clock(2ms);
    TRY(run_change(mount.unlink(kRootInode, "scratch")));
    return run_change(mount.set_attributes(entry.attributes.id, {.permissions = 0600}));
  };
  ASSERT_OK(use_scratch_file(get_node(0).get_mount()));
  EXPECT_FALSE(is_committed_at_once(use_scratch_file));
}

}  // namespace
}  // namespace rollfs
