// The working directories and the mounts of one node while another changes their ancestors.
#include <sys/mount.h>

#include <fstream>
#include <future>
#include <thread>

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

TEST_F(RemoteRenameTest, PathFollowsARenameThatOverlapsTheFirstLookup) {
  for (size_t index = 0; index < 100; ++index) {
    const std::string name = std::to_string(index);
    std::filesystem::create_directory(get_path(0, name));
    const FileDescriptor parent = open_file(get_path(1), O_PATH);
    EXPECT_EQ(get_open_error(get_path(1, "absent"), O_PATH), ENOENT);  // Caches the entries.
    auto error =
        std::async(std::launch::async, [&] { return rename_on_node(0, name, name + "x"); });
    std::this_thread::sleep_for(index * 20us);
    const FileDescriptor directory(::openat(parent.get(), name.c_str(), O_PATH | O_CLOEXEC));
    ASSERT_EQ(error.get(), 0);
    ASSERT_TRUE(wait_until(
        [&] {
          return !directory.is_valid() || get_current_path(directory) == get_path(1, name + "x");
        },
        kRecoveryTimeout));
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

// Node 1 has a mount below "shot", and threads that keep looking up each name of that directory.
class RemoteRenameMountTest : public RemoteRenameTest {
 protected:
  static constexpr std::array kNames = {"shot", "shot.1", "archive/shot", "archive/old/shot"};
  static constexpr size_t kRenameCount = 80;

  void SetUp() override {
    if (std::ifstream("/proc/self/stack").get() == EOF) {
      GTEST_SKIP() << "requires root, and a kernel with CONFIG_STACKTRACE";
    }
    RemoteRenameTest::SetUp();
    mount_tmpfs("shot/render");
    for (const char* name : kNames) {
      start_loop([this, name] {
        EXPECT_THAT(get_open_error(get_path(1, name) / "render/marker", O_PATH),
                    testing::AnyOf(0, ENOENT));
      });
    }
  }

  void TearDown() override {
    loops_.clear();
    for (const FileDescriptor& mount : std::exchange(mounts_, {})) {
      ::umount2(fmt::format("/proc/self/fd/{}", mount.get()).c_str(), MNT_DETACH);
    }
    RemoteRenameTest::TearDown();
  }

  void mount_tmpfs(const std::string& name) {
    ASSERT_SYSCALL(::mount("tmpfs", get_path(1, name).c_str(), "tmpfs", 0, nullptr));
    write_file(get_path(1, name + "/marker"), name);
    mounts_.push_back(open_file(get_path(1, name), O_PATH));
  }

  void start_loop(std::function<void()> step) {
    loops_.emplace_back([step = std::move(step)](const std::stop_token& stop_token) {
      while (!stop_token.stop_requested() && !HasFailure()) {
        step();
      }
    });
  }

  // `origin` is the argument of mount_tmpfs() for the mount with `index`.
  void expect_mount_at(const std::string& name, size_t index = 0,
                       const std::string& origin = "shot/render") {
    ASSERT_EQ(get_current_path(mounts_.at(index)), get_path(1, name));
    ASSERT_EQ(read_file(get_path(1, name + "/marker")), origin);
  }

  void expect_mount_to_follow_renames(size_t renaming_node = 0) {
    for (size_t index = 0; index < kRenameCount && !HasFailure(); ++index) {
      const std::string old_name = kNames.at(index % kNames.size());
      const std::string new_name = kNames.at((index + 1) % kNames.size());
      ASSERT_EQ(rename_on_node(renaming_node, old_name, new_name), 0);
      expect_mount_at(new_name + "/render");
      EXPECT_EQ(get_open_error(get_path(1, old_name), O_PATH), ENOENT);
    }
  }

 private:
  std::vector<FileDescriptor> mounts_;
  std::vector<std::jthread> loops_;
};

TEST_F(RemoteRenameMountTest, SurvivesAFailedRemovalAndRenames) {
  EXPECT_ERRNO(ENOTEMPTY, ::rmdir(get_path(0, "shot").c_str()));
  expect_mount_at("shot/render");
  expect_mount_to_follow_renames();
}

TEST_F(RemoteRenameMountTest, SurvivesLocalRenames) { expect_mount_to_follow_renames(1); }

// Their threads hold the kernel's lock on the parent while they check its permissions.
TEST_F(RemoteRenameMountTest, SurvivesRenamesBesideLocalChangesOfTheParents) {
  for (const char* name : {"first", "second", "archive/third"}) {
    start_loop([this, name] {
      open_file(get_path(1, name), O_WRONLY | O_CREAT);
      EXPECT_ERRNO(0, ::unlink(get_path(1, name).c_str()));
    });
  }
  expect_mount_to_follow_renames();
}

TEST_F(RemoteRenameMountTest, BothSurviveAnExchange) {
  std::filesystem::create_directories(get_path(0, "shot.1/render"));
  mount_tmpfs("shot.1/render");
  std::array<std::string, 2> names = {"shot", "shot.1"};
  for (size_t index = 0; index < kRenameCount && !HasFailure(); ++index) {
    ASSERT_SYSCALL(::renameat2(AT_FDCWD, get_path(0, names[0]).c_str(), AT_FDCWD,
                               get_path(0, names[1]).c_str(), RENAME_EXCHANGE));
    std::swap(names[0], names[1]);
    expect_mount_at(names[0] + "/render");
    expect_mount_at(names[1] + "/render", 1, "shot.1/render");
  }
}

TEST_F(RemoteRenameMountTest, SurvivesALocalRenameThatLosesARace) {
  for (size_t index = 0; index < kRenameCount / 2 && !HasFailure(); ++index) {
    auto remote_error =
        std::async(std::launch::async, [&] { return rename_on_node(0, "shot", "a"); });
    std::this_thread::sleep_for(index / 2 * (index % 2 == 0 ? 50us : 500us));
    const int local_error = rename_on_node(1, "shot", "b");
    ASSERT_EQ(local_error + remote_error.get(), ENOENT);
    ASSERT_EQ(rename_on_node(1, local_error == 0 ? "b" : "a", "shot"), 0);
    expect_mount_at("shot/render");
  }
}

TEST_F(RemoteRenameMountTest, FollowsARenameDuringItsNodesEviction) {
  ASSERT_TRUE(apply_node_action(1, "pause"));
  EXPECT_EQ(rename_on_node(0, "shot", "archive/unvisited"), 0);
  ASSERT_TRUE(apply_node_action(1, "resume"));
  EXPECT_EQ(get_open_error(get_path(1, "shot"), O_PATH), ENOENT);
  expect_mount_at("archive/unvisited/render");
}

}  // namespace
}  // namespace rollfs
