// Changes by another node that the permission check of the kernel does not see.
#include <sys/fsuid.h>
#include <sys/syscall.h>

#include "fuse/mounted_session.h"

namespace rollfs {
namespace {

constexpr uid_t kUser = 54321;
constexpr uid_t kOtherUser = 54322;
constexpr gid_t kSupplementaryGroup = 54323;

// Runs `function` on a thread of kUser, which has no filesystem capabilities.
int call_as_user(const std::function<int()>& function) {
  const auto call = [&] {
    EXPECT_EQ(::syscall(SYS_setgroups, 1, &kSupplementaryGroup), 0);  // Only for this thread.
    ::setfsgid(kUser);
    ::setfsuid(kUser);
    return function();
  };
  return std::async(std::launch::async, call).get();
}

class PermissionRaceTest : public MountedSession {
 protected:
  void SetUp() override {
    if (::geteuid() != 0) {
      GTEST_SKIP() << "changing the filesystem user ID requires root";
    }
    MountedSession::SetUp();
  }

  void TearDown() override {
    files_.clear();
    MountedSession::TearDown();
  }

  // Keeps the descriptor: before Linux 6.16, close() waits for a call that holds the inode lock.
  int get_open_error(int flags) {
    return get_errno(files_.emplace_back(open_file("file", flags)).get());
  }

  int open_as_user(int flags) {
    return call_as_user([&] { return get_open_error(flags); });
  }

  void change_remotely(uint32_t permissions, uint32_t user_id, uint32_t group_id) {
    call_on_loop([&] {
      Attributes& attributes = filesystem_.get_file("file").attributes;
      session_->invalidate_attributes(attributes.id);
      attributes.mode = S_IFREG | permissions;
      attributes.user_id = user_id;
      attributes.group_id = group_id;
    });
  }

 private:
  std::vector<FileDescriptor> files_;
};

// The kernel stores no attributes while the fallocate() runs.
TEST_F(PermissionRaceTest, OpenObeysNewPermissionsDuringFallocate) {
  create_remotely("file", "data");
  const FileDescriptor file = open_file("file");
  auto result =
      start_blocked_call("change_range", [&] { return ::fallocate(file.get(), 0, 0, 9); });
  change_remotely(0600, kOtherUser, 0);
  EXPECT_EQ(open_as_user(O_RDONLY), EACCES);
  EXPECT_EQ(get_open_error(O_RDWR), 0);
  change_remotely(0640, kOtherUser, kSupplementaryGroup);
  EXPECT_EQ(open_as_user(O_RDONLY), 0);
  EXPECT_EQ(open_as_user(O_RDWR), EACCES);
  change_remotely(0604, kOtherUser, kSupplementaryGroup);
  EXPECT_EQ(open_as_user(O_RDONLY), EACCES);
  change_remotely(0266, kUser, 0);
  EXPECT_EQ(open_as_user(O_WRONLY), 0);
  EXPECT_EQ(open_as_user(O_RDONLY), EACCES);
  unblock_calls();
  result.wait();
}

TEST_F(PermissionRaceTest, PreviousOwnerCannotChangeTheModeThroughADescriptor) {
  create_remotely("file", "data", S_IFREG | 0644, kUser);
  const FileDescriptor file = open_file("file");
  const auto change_mode = [&] { return get_errno(::fchmod(file.get(), 0666)); };
  EXPECT_EQ(call_as_user(change_mode), 0);
  change_remotely(0600, kOtherUser, 0);
  EXPECT_EQ(call_as_user(change_mode), EPERM);
  EXPECT_EQ(change_mode(), 0);
}

TEST_F(PermissionRaceTest, StickyBitProtectsAFileThatAppearsAfterTheLookup) {
  call_on_loop([&] { filesystem_.get_root().attributes.mode = S_IFDIR | S_ISVTX | 0777; });
  create_remotely("temporary", "", S_IFREG | 0600, kUser);
  create_remotely("replaced", "", S_IFREG | 0600, kUser);
  auto rename_error = start_blocked_call("rename", [&] {
    return call_as_user([&] {
      return get_errno(::rename(get_path("temporary").c_str(), get_path("new").c_str()));
    });
  });
  create_remotely("new", "", S_IFREG | 0600, kOtherUser);
  unblock_calls();
  EXPECT_EQ(rename_error.get(), EPERM);

  const auto unlink_file = [&] { return get_errno(::unlink(get_path("replaced").c_str())); };
  auto unlink_error = start_blocked_call("unlink", [&] { return call_as_user(unlink_file); });
  call_on_loop([&] { filesystem_.remove_file(kRootInode, "replaced"); });
  create_remotely("replaced", "", S_IFREG | 0600, kOtherUser);
  unblock_calls();
  EXPECT_EQ(unlink_error.get(), EPERM);
}

TEST_F(PermissionRaceTest, CapabilityOverridesTheStickyBit) {
  call_on_loop([&] {
    filesystem_.get_root().attributes.mode = S_IFDIR | S_ISVTX | 0777;
    filesystem_.get_root().attributes.user_id = kUser;
  });
  create_remotely("file", "", S_IFREG | 0600, kOtherUser);
  EXPECT_EQ(get_errno(::rename(get_path("file").c_str(), get_path("new").c_str())), 0);
  EXPECT_EQ(get_errno(::unlink(get_path("new").c_str())), 0);
}

// One ESTALE would be retried, but the kernel returns a second one to the caller.
TEST_F(PermissionRaceTest, CreateOpensTheFileOfAnotherUserWithoutARetry) {
  const std::function<int()> create_file = [&] { return open_as_user(O_RDWR | O_CREAT); };
  call_on_loop([&] { filesystem_.get_root().attributes.mode = S_IFDIR | 0777; });
  auto error = start_blocked_call("create", create_file);
  create_remotely("file", "", S_IFREG | 0666, kOtherUser);
  unblock_calls();
  EXPECT_EQ(error.get(), 0);
  EXPECT_EQ(get_request_count(FUSE_OPEN), 0);
}

}  // namespace
}  // namespace rollfs
