// Permission checks for an unprivileged user, directly after a change on another node.
#include <csignal>
#include <future>

#include "mount/cluster_fixture.h"
#include "mount/other_user.h"

namespace rollfs {
namespace {

class PermissionsTest : public ClusterFixture {
 protected:
  void SetUp() override {
    if (::geteuid() != 0) {
      GTEST_SKIP() << "changing the filesystem user ID requires root";
    }
    ClusterFixture::SetUp();
    ASSERT_TRUE(start_cluster(2));
  }
};

TEST_F(PermissionsTest, RemoteChmodOfFileAppliesAtOnce) {
  write_file(get_path(0, "file"), "data");
  for (int round = 0; round < 20; ++round) {
    ASSERT_SYSCALL(::chmod(get_path(0, "file").c_str(), 0644));
    EXPECT_EQ(open_as_user(get_path(1, "file"), O_RDONLY), 0);
    EXPECT_EQ(open_as_user(get_path(1, "file"), O_WRONLY), EACCES);
    ASSERT_SYSCALL(::chmod(get_path(0, "file").c_str(), 0600));
    EXPECT_EQ(open_as_user(get_path(1, "file"), O_RDONLY), EACCES);
  }
}

TEST_F(PermissionsTest, RemoteChmodOfDirectoryAppliesAtOnce) {
  const Path directory = get_path(0, "directory");
  ASSERT_SYSCALL(::mkdir(directory.c_str(), 0755));
  write_file(directory / "file", "data");
  for (int round = 0; round < 20; ++round) {
    ASSERT_SYSCALL(::chmod(directory.c_str(), 0755));
    EXPECT_EQ(open_as_user(get_path(1, "directory/file"), O_RDONLY), 0);
    EXPECT_EQ(open_as_user(get_path(1, "directory/new"), O_WRONLY | O_CREAT), EACCES);
    ASSERT_SYSCALL(::chmod(directory.c_str(), 0700));
    EXPECT_EQ(open_as_user(get_path(1, "directory/file"), O_RDONLY), EACCES);
  }
}

// The new size, which the rejoin stores, makes the kernel discard the reply to the waiting call.
TEST_F(PermissionsTest, CallThatWaitsForARestartedDaemonSeesAnEarlierChmod) {
  const FileDescriptor writer = open_file(get_path(0, "file"), O_WRONLY | O_CREAT, 0600);
  const FileDescriptor file = open_file(get_path(1, "file"), O_RDONLY);
  const auto daemon_id = get_status(1).at("pid").get<pid_t>();
  ASSERT_SYSCALL(::fchmod(writer.get(), 0666));
  ASSERT_SYSCALL(::kill(daemon_id, SIGKILL));
  ASSERT_TRUE(wait_until([&] { return ::kill(daemon_id, 0) != 0; }, kRecoveryTimeout));
  auto access_error = std::async(std::launch::async, [&] {
    return run_as_user(
        [&] { return get_errno(::faccessat(file.get(), "", W_OK, AT_EMPTY_PATH | AT_EACCESS)); });
  });
  ASSERT_SYSCALL(::write(writer.get(), "data", 4));
  EXPECT_EQ(access_error.get(), 0);
}

TEST_F(PermissionsTest, RemoteChownAppliesAtOnce) {
  open_file(get_path(0, "file"), O_WRONLY | O_CREAT, 0640);
  EXPECT_EQ(open_as_user(get_path(1, "file"), O_RDONLY), EACCES);
  ASSERT_SYSCALL(::chown(get_path(0, "file").c_str(), 0, kGroup));
  EXPECT_EQ(open_as_user(get_path(1, "file"), O_RDONLY), 0);
  EXPECT_EQ(open_as_user(get_path(1, "file"), O_RDWR), EACCES);
  EXPECT_EQ(run_as_user([&] { return get_errno(::chmod(get_path(1, "file").c_str(), 0666)); }),
            EPERM);
  ASSERT_SYSCALL(::chown(get_path(0, "file").c_str(), kUser, 0));
  EXPECT_EQ(open_as_user(get_path(1, "file"), O_RDWR), 0);
}

TEST_F(PermissionsTest, NewOwnerChangesTheModeOfACachedDirectory) {
  const Path directory = get_path(1, "directory");
  ASSERT_SYSCALL(::mkdir(get_path(0, "directory").c_str(), 0755));
  for (int round = 0; round < 10; ++round) {
    ASSERT_SYSCALL(::chown(directory.c_str(), 0, 0));
    // The name is cached once its parent has been unchanged for 0.5 s.
    std::this_thread::sleep_for(100ms);
    EXPECT_EQ(get_open_error(directory / "absent", O_PATH), ENOENT);
    ASSERT_SYSCALL(::chown(get_path(0, "directory").c_str(), kUser, 0));
    EXPECT_EQ(run_as_user([&] { return get_errno(::chmod(directory.c_str(), 0755)); }), 0);
  }
}

TEST_F(PermissionsTest, StickyDirectoryProtectsFilesOfOtherUsers) {
  ASSERT_SYSCALL(::chmod(get_path(0).c_str(), 01777));
  write_file(get_path(0, "of-root"), "data");
  ASSERT_EQ(open_as_user(get_path(1, "of-user"), O_WRONLY | O_CREAT), 0);
  EXPECT_EQ(get_attributes(get_path(0, "of-user")).st_uid, kUser);
  EXPECT_EQ(get_attributes(get_path(0, "of-user")).st_gid, kGroup);
  run_as_user([&] {
    EXPECT_ERRNO(EPERM, ::unlink(get_path(1, "of-root").c_str()));
    EXPECT_ERRNO(0, ::unlink(get_path(0, "of-user").c_str()));
  });
}

TEST_F(PermissionsTest, SetGroupIdDirectoryPassesOnItsGroup) {
  ASSERT_SYSCALL(::chown(get_path(0).c_str(), 0, 777));
  ASSERT_SYSCALL(::chmod(get_path(0).c_str(), 02777));
  ASSERT_EQ(open_as_user(get_path(1, "file"), O_WRONLY | O_CREAT), 0);
  ASSERT_SYSCALL(::mkdir(get_path(1, "directory").c_str(), 0755));
  EXPECT_EQ(get_attributes(get_path(0, "file")).st_gid, 777);
  EXPECT_EQ(get_attributes(get_path(0, "directory")).st_mode, S_IFDIR | 02755);
}

}  // namespace
}  // namespace rollfs
