// Changes by another node that the permission check of the kernel does not see.
#include <sys/fsuid.h>
#include <sys/syscall.h>
#include <sys/xattr.h>

#include <fstream>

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

  int open_as_user(int flags) {
    return call_as_user([&] { return get_errno(open_file("file", flags).get()); });
  }

  void change_file(uint32_t permissions, uint32_t user_id, uint32_t group_id) {
    Attributes& attributes = filesystem_.get_file("file").attributes;
    session_->invalidate_attributes(attributes.id);
    attributes.mode = S_IFREG | permissions;
    attributes.user_id = user_id;
    attributes.group_id = group_id;
  }

  void change_remotely(uint32_t permissions, uint32_t user_id, uint32_t group_id) {
    call_on_loop([&] { change_file(permissions, user_id, group_id); });
  }
};

TEST_F(PermissionRaceTest, OpenObeysPermissionsThatTheKernelHasNotStored) {
  create_remotely("file", "data", S_IFREG | 0600);
  const FileDescriptor file = open_file("file");
  const std::string path = fmt::format("/proc/self/fd/{}", file.get());
  // Changes the file after the check of the kernel, and before that of the daemon.
  const auto open_after_change = [&](int flags, uint32_t permissions, uid_t user, gid_t group) {
    change_remotely(0666, 0, 0);
    EXPECT_EQ(get_errno(::access(path.c_str(), R_OK)), 0);
    const uint64_t open_count = get_request_count(FUSE_OPEN);
    call_on_loop([&] {
      filesystem_.set_call_observer([&](const std::string& /*operation*/) {
        if (session_->get_request_count(FUSE_OPEN) > open_count) {
          change_file(permissions, user, group);
        }
      });
    });
    const int error = call_as_user(
        [&] { return get_errno(FileDescriptor(::open(path.c_str(), flags | O_CLOEXEC)).get()); });
    call_on_loop([&] { filesystem_.set_call_observer(nullptr); });
    return error;
  };
  EXPECT_EQ(open_after_change(O_RDONLY, 0600, kOtherUser, 0), EACCES);
  EXPECT_TRUE(open_file("file").is_valid());
  EXPECT_EQ(open_after_change(O_RDONLY, 0640, kOtherUser, kSupplementaryGroup), 0);
  EXPECT_EQ(open_after_change(O_RDWR, 0640, kOtherUser, kSupplementaryGroup), EACCES);
  EXPECT_EQ(open_after_change(O_RDONLY, 0604, kOtherUser, kSupplementaryGroup), EACCES);
  EXPECT_EQ(open_after_change(O_WRONLY, 0266, kUser, 0), 0);
  EXPECT_EQ(open_after_change(O_RDONLY, 0266, kUser, 0), EACCES);
}

// The kernel stores no attributes while either call runs, so the open and the stat wait for it.
TEST_F(PermissionRaceTest, RevokedPermissionAppliesDuringATruncateOrFallocate) {
  create_remotely("file", "data");
  const FileDescriptor file = open_file("file");
  const std::map<std::string, std::function<int()>> calls = {
      {"change_range", [&] { return ::fallocate(file.get(), 0, 0, 9); }},
      {"set_attributes", [&] { return ::ftruncate(file.get(), 9); }}};
  for (const auto& [operation, call] : calls) {
    SCOPED_TRACE(operation);
    change_remotely(0666, 0, 0);
    ASSERT_EQ(open_as_user(O_RDONLY), 0);
    auto result = start_blocked_call(operation, call);
    change_remotely(0600, kOtherUser, 0);
    const uint64_t forced_count = get_probe_count("fuse.permissions_forced");
    auto error = std::async(std::launch::async, [&] { return open_as_user(O_RDONLY); });
    auto mode = std::async(std::launch::async, [&] { return get_status(file).st_mode; });
    EXPECT_TRUE(
        wait_until([&] { return get_probe_count("fuse.permissions_forced") > forced_count; }));
    unblock_calls();
    result.wait();
    EXPECT_EQ(error.get(), EACCES);
    EXPECT_EQ(mode.get(), S_IFREG | 0600);
  }
}

TEST_F(PermissionRaceTest, PreviousOwnerCannotTouchOrLinkTheFile) {
  call_on_loop([&] { filesystem_.get_root().attributes.mode = S_IFDIR | 0777; });
  create_remotely("file", "data", S_IFREG | S_ISUID | 0644, kUser);
  const FileDescriptor file = open_file("file");
  const std::string path = fmt::format("/proc/self/fd/{}", file.get());
  change_remotely(S_ISUID | 0644, kOtherUser, 0);
  EXPECT_EQ(call_as_user([&] { return get_errno(::futimens(file.get(), nullptr)); }), EACCES);
  const int link_error = call_as_user([&] {
    return get_errno(
        ::linkat(AT_FDCWD, path.c_str(), AT_FDCWD, get_path("new").c_str(), AT_SYMLINK_FOLLOW));
  });
  EXPECT_EQ(link_error, std::ifstream("/proc/sys/fs/protected_hardlinks").get() == '1' ? EPERM : 0);
}

TEST_F(PermissionRaceTest, NewStickyBitProtectsTheAttributesOfADirectory) {
  const InodeId id = create_remotely("directory", "", S_IFDIR | 0777, kOtherUser);
  const FileDescriptor directory = open_file("directory", O_RDONLY);
  call_on_loop([&] {
    session_->invalidate_attributes(id);
    filesystem_.get_file("directory").attributes.mode |= S_ISVTX;
  });
  EXPECT_EQ(call_as_user([&] {
              return get_errno(::fsetxattr(directory.get(), "user.name", "value", 5, 0));
            }),
            EPERM);
}

TEST_F(PermissionRaceTest, TouchObeysAModeThatChangesWhileItWaitsForTheLock) {
  create_remotely("file");
  const FileDescriptor file = open_file("file");
  auto error = start_blocked_call("set_attributes", [&] {
    return call_as_user([&] { return get_errno(::futimens(file.get(), nullptr)); });
  });
  change_remotely(0644, 0, 0);
  unblock_calls();
  EXPECT_EQ(error.get(), EACCES);
}

TEST_F(PermissionRaceTest, PushedOwnerNeedsNoLockAndIgnoresARepeatedVersion) {
  create_remotely("file", "data");
  const FileDescriptor file = open_file("file");
  const auto push_owner = [&](uid_t user_id, uint64_t version) {
    await_on_loop([&] {
      Attributes attributes = filesystem_.get_file("file").attributes;
      attributes.size = 4;
      attributes.user_id = user_id;
      return session_->update_permissions(attributes, version);
    });
    struct statx status{};
    ::statx(file.get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_UID, &status);
    return status.stx_uid;
  };
  call_on_loop([&] { filesystem_.block_calls("get_attributes"); });
  EXPECT_EQ(push_owner(kUser, 1), kUser);
  EXPECT_EQ(push_owner(kOtherUser, 2), kOtherUser);
  EXPECT_EQ(push_owner(kUser, 1), kOtherUser);
  unblock_calls();
}

// Both calls can be waiting for the lock that the sender of the update keeps.
TEST_F(PermissionRaceTest, PushedOwnerDoesNotWaitForATruncateOrFallocateButFollowsIt) {
  create_remotely("file", "data");
  const FileDescriptor file = open_file("file");
  const std::map<std::string, std::function<int()>> calls = {
      {"change_range", [&] { return ::fallocate(file.get(), 0, 0, 9); }},
      {"set_attributes", [&] { return ::ftruncate(file.get(), 9); }}};
  uint64_t version = 0;
  for (const auto& [operation, call] : calls) {
    SCOPED_TRACE(operation);
    ASSERT_EQ(::fchown(file.get(), 0, 0), 0);
    auto result = start_blocked_call(operation, call);
    await_on_loop([&] {
      change_file(0666, kUser, 0);
      return session_->update_permissions(filesystem_.get_file("file").attributes, ++version);
    });
    unblock_calls();
    result.wait();
    EXPECT_TRUE(
        wait_until([&] { return call_as_user([&] { return ::fchmod(file.get(), 0666); }) == 0; }));
  }
}

TEST_F(PermissionRaceTest, OwnersThatArePushedDuringATruncateShareOneRefresh) {
  constexpr uint64_t kUpdateCount = 40;
  create_remotely("file", "data");
  const FileDescriptor file = open_file("file");
  auto result = start_blocked_call("set_attributes", [&] { return ::ftruncate(file.get(), 9); });
  const uint64_t refresh_count = get_probe_count("fuse.permissions_refetched");
  for (uint64_t version = 1; version <= kUpdateCount; ++version) {
    await_on_loop([&] {
      change_file(0666, version == kUpdateCount ? kUser : kOtherUser + version, 0);
      return session_->update_permissions(filesystem_.get_file("file").attributes, version);
    });
  }
  EXPECT_LT(get_probe_count("fuse.permissions_refetched") - refresh_count, kUpdateCount / 2);
  unblock_calls();
  result.wait();
  EXPECT_TRUE(
      wait_until([&] { return call_as_user([&] { return ::fchmod(file.get(), 0666); }) == 0; }));
}

TEST_F(PermissionRaceTest, PreviousOwnerCannotSetAnAttributeOfAStickyDirectory) {
  const InodeId id = create_remotely("directory", "", S_IFDIR | S_ISVTX | 0777, kUser);
  const FileDescriptor directory = open_file("directory", O_RDONLY);
  const auto set_attribute = [&] {
    return get_errno(::fsetxattr(directory.get(), "user.name", "value", 5, 0));
  };
  EXPECT_EQ(call_as_user(set_attribute), 0);
  call_on_loop([&] {
    session_->invalidate_attributes(id);
    filesystem_.get_file("directory").attributes.user_id = kOtherUser;
  });
  EXPECT_EQ(call_as_user(set_attribute), EPERM);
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

// The link is absent at each LOOKUP, and present at each CREATE.
TEST_F(PermissionRaceTest, CreateFollowsASymbolicLinkThatKeepsReappearing) {
  create_remotely("target", "data");
  call_on_loop([&] {
    filesystem_.set_call_observer([&](const std::string& operation) {
      const bool has_link = filesystem_.get_root().entries.contains("link");
      if (operation == "create" && !has_link) {
        filesystem_.add_file(kRootInode, "link", {.mode = S_IFLNK | 0777}).data = "target";
      } else if (operation == "lookup" && has_link) {
        filesystem_.remove_file(kRootInode, "link");
      }
    });
  });
  EXPECT_EQ(read_text(open_file("link", O_RDWR | O_CREAT)), "data");
  EXPECT_TRUE(wait_on_loop([&] { return filesystem_.get_file_count() == 2; }));
}

}  // namespace
}  // namespace rollfs
