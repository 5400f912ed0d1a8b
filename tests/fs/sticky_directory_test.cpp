#include "fs/filesystem_fixture.h"

namespace rollfs {
namespace {

using StickyDirectoryTest = FilesystemTest;

TEST_F(StickyDirectoryTest, ChangesOnlyTheNamesOfTheRequiredOwner) {
  constexpr uint32_t kOwner = 0;
  constexpr uint32_t kOtherUser = 7;
  start_cluster();
  ASSERT_OK(get_node(0).write_file("/source", ""));
  ASSERT_OK(get_node(0).write_file("/target", ""));
  ASSERT_OK(get_node(0).create_directory("/directory"));
  SimulatedMount& mount = get_node(1).get_mount();
  const auto get_error = [&](Task<Result<>> task) {
    const Result<> result = get_node(1).run_task(std::move(task));
    return result ? 0 : result.error().code;
  };
  const auto rename_file = [&](RenameOwners owners) {
    return get_error(
        mount.rename(kRootInode, "source", kRootInode, "target", RenameMode::kReplace, owners));
  };
  EXPECT_EQ(rename_file({.source = kOtherUser}), EPERM);
  EXPECT_EQ(rename_file({.target = kOtherUser}), EPERM);
  EXPECT_EQ(rename_file({kOwner, kOwner}), 0);
  EXPECT_EQ(get_error(mount.unlink(kRootInode, "target", kOtherUser)), EPERM);
  EXPECT_EQ(get_error(mount.unlink(kRootInode, "target", kOwner)), 0);
  EXPECT_EQ(get_error(mount.remove_directory(kRootInode, "directory", kOtherUser)), EPERM);
  EXPECT_EQ(get_error(mount.remove_directory(kRootInode, "directory", kOwner)), 0);
}

}  // namespace
}  // namespace rollfs
