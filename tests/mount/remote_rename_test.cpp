// The working directories and the mounts of one node while another changes their ancestors.
#include <sched.h>
#include <sys/mount.h>

#include <future>
#include <thread>

#include "base/scope_exit.h"
#include "mount/cluster_fixture.h"

namespace rollfs {
namespace {

class RemoteRenameTest : public ClusterFixture {
 protected:
  void SetUp() override {
    ClusterFixture::SetUp();
    ASSERT_TRUE(start_cluster(2));
    std::filesystem::create_directories(get_path(0, "shot/render"));
    std::filesystem::create_directories(get_path(0, "archive/old"));
  }

  // The path of the dentry, which getcwd() returns too.
  static Path get_current_path(const FileDescriptor& directory) {
    return std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", directory.get()));
  }

  // The second lookups find the name locks cached.
  FileDescriptor open_directory(size_t node_index, const std::string& name) {
    EXPECT_EQ(list_directory(get_path(node_index, name)).size(), 0);
    return open_file(get_path(node_index, name), O_PATH);
  }

  int rename_on_node(size_t index, const std::string& source, const std::string& target) {
    return get_errno(::rename(get_path(index, source).c_str(), get_path(index, target).c_str()));
  }
};

TEST_F(RemoteRenameTest, PathFollowsEachRenameOfAnAncestor) {
  const FileDescriptor directory = open_directory(1, "shot/render");
  std::string name = "shot";
  for (const char* new_name : {"shot.1", "archive/old/shot", "archive/shot", "shot", "shot.2"}) {
    ASSERT_EQ(rename_on_node(0, std::exchange(name, new_name), new_name), 0);
    EXPECT_EQ(get_current_path(directory), get_path(1, name + "/render"));
  }
}

TEST_F(RemoteRenameTest, NodesTakeTurnsToRename) {
  const std::array directories = {open_directory(0, "shot/render"),
                                  open_directory(1, "shot/render")};
  std::string name = "shot";
  for (size_t index = 0; index < 10; ++index) {
    const std::string new_name = std::to_string(index);
    ASSERT_EQ(rename_on_node(index % 2, std::exchange(name, new_name), new_name), 0);
    EXPECT_EQ(get_current_path(directories[0]), get_path(0, name + "/render"));
    EXPECT_EQ(get_current_path(directories[1]), get_path(1, name + "/render"));
  }
}

// Each rename holds the kernel's lock on the parent, which the other one's move needs.
TEST_F(RemoteRenameTest, PathsFollowSimultaneousRenamesInOneParent) {
  const FileDescriptor shot = open_directory(1, "shot/render");
  const FileDescriptor archive = open_directory(0, "archive/old");
  const auto rename_repeatedly = [&](size_t node_index, std::string name) {
    for (size_t count = 0; count < 20; ++count, name += "x") {
      EXPECT_EQ(rename_on_node(node_index, name, name + "x"), 0);
    }
    return name;
  };
  auto shot_result = std::async(std::launch::async, rename_repeatedly, 0, "shot");
  const std::string archive_name = rename_repeatedly(1, "archive");
  const std::string shot_name = shot_result.get();
  EXPECT_TRUE(wait_until(
      [&] {
        return get_current_path(shot) == get_path(1, shot_name + "/render") &&
               get_current_path(archive) == get_path(0, archive_name + "/old");
      },
      kRecoveryTimeout));
}

// The thread has its own mount namespace. Otherwise any program that visits all mount points can
// look up the old name during the rename, which still detaches the mount (journal/open-faults.md).
TEST_F(RemoteRenameTest, MountSurvivesAFailedRemovalAndARename) {
  const std::jthread thread([&] {
    if (::unshare(CLONE_NEWNS) != 0) {
      GTEST_SKIP() << "mounting requires root";
    }
    ASSERT_SYSCALL(::mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr));
    const FileDescriptor directory = open_directory(1, "shot/render");
    ASSERT_SYSCALL(::mount("tmpfs", get_path(1, "shot/render").c_str(), "tmpfs", 0, nullptr));
    const ScopeExit unmount([&] { ::umount2(get_current_path(directory).c_str(), MNT_DETACH); });
    write_file(get_path(1, "shot/render/marker"), "local");
    EXPECT_ERRNO(ENOTEMPTY, ::rmdir(get_path(0, "shot").c_str()));
    EXPECT_EQ(get_current_path(directory), get_path(1, "shot/render"));
    EXPECT_EQ(read_file(get_path(1, "shot/render/marker")), "local");
    ASSERT_EQ(rename_on_node(0, "shot", "archive/shot"), 0);
    EXPECT_EQ(get_open_error(get_path(1, "shot"), O_PATH), ENOENT);
    EXPECT_EQ(read_file(get_path(1, "archive/shot/render/marker")), "local");
  });
}

}  // namespace
}  // namespace rollfs
