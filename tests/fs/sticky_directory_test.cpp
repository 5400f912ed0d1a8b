#include "fs/filesystem_fixture.h"

namespace rollfs {
namespace {

using StickyDirectoryTest = FilesystemTest;

NameCheck require_owner(uint32_t user_id) {
  return [user_id](const AccessRules& /*directory*/, const Permissions* file) {
    return file->user_id == user_id ? Result<uint32_t>(0) : make_error(EPERM);
  };
}

TEST_F(StickyDirectoryTest, ChangesOnlyTheNamesOfTheRequiredOwner) {
  const NameCheck owner = require_owner(0);
  const NameCheck other_user = require_owner(7);
  start_cluster();
  ASSERT_OK(get_node(0).write_file("/source", ""));
  ASSERT_OK(get_node(0).write_file("/target", ""));
  ASSERT_OK(get_node(0).create_directory("/directory"));
  SimulatedMount& mount = get_node(1).get_mount();
  const auto get_error = [&](Task<Result<>> task) {
    const Result<> result = get_node(1).run_task(std::move(task));
    return result ? 0 : result.error().code;
  };
  const auto rename_file = [&](const RenameChecks& checks) {
    return get_error(
        mount.rename(kRootInode, "source", kRootInode, "target", RenameMode::kReplace, checks));
  };
  EXPECT_EQ(rename_file({.source = other_user}), EPERM);
  EXPECT_EQ(rename_file({.target = other_user}), EPERM);
  EXPECT_EQ(rename_file({owner, owner}), 0);
  EXPECT_EQ(get_error(mount.unlink(kRootInode, "target", other_user)), EPERM);
  EXPECT_EQ(get_error(mount.unlink(kRootInode, "target", owner)), 0);
  EXPECT_EQ(get_error(mount.remove_directory(kRootInode, "directory", other_user)), EPERM);
  EXPECT_EQ(get_error(mount.remove_directory(kRootInode, "directory", owner)), 0);
}

}  // namespace
}  // namespace rollfs
