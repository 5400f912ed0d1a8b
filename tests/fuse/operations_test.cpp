#include <dirent.h>
#include <sys/fsuid.h>
#include <sys/statvfs.h>
#include <sys/sysmacros.h>
#include <sys/xattr.h>

#include <fstream>
#include <set>

#include "fuse/mounted_session.h"

namespace rollfs {
namespace {

constexpr uid_t kOtherUser = 1234;

using OperationsTest = MountedSession;

std::string make_pattern(size_t size, uint32_t seed) {
  std::string text(size, '\0');
  for (char& character : text) {
    seed = (seed * 1103515245) + 12345;
    character = static_cast<char>(seed >> 16U);
  }
  return text;
}

// Calls `function` on a thread that accesses files as kOtherUser, without capabilities.
template <typename Function>
auto call_as_other_user(Function function) {
  const auto call = [&] {
    ::setfsgid(kOtherUser);
    ::setfsuid(kOtherUser);
    return function();
  };
  return std::async(std::launch::async, call).get();
}

TEST_F(OperationsTest, TransfersDataLargerThanOneRequest) {
  const std::string data = make_pattern((3 * kMiB) + 17, 1);
  const FileDescriptor file = open_file("file", O_RDWR | O_CREAT | O_EXCL);
  ASSERT_EQ(write_text(file, data), 0);
  EXPECT_TRUE(read_text(file) == data);
  EXPECT_EQ(get_request_count(FUSE_WRITE), 4);
  EXPECT_EQ(get_errno(open_file("file", O_RDWR | O_CREAT | O_EXCL).get()), EEXIST);
}

TEST_F(OperationsTest, KeepsTheDataOfSuspendedWrites) {
  std::vector<std::future<int>> results;
  for (uint32_t index = 0; index < 12; ++index) {
    create_remotely(std::to_string(index));
    results.push_back(start_blocked_call("write", [this, index] {
      return write_text(open_file(std::to_string(index)), make_pattern(index * 200 + 1, index));
    }));
  }
  unblock_calls();
  for (uint32_t index = 0; index < results.size(); ++index) {
    EXPECT_EQ(results[index].get(), 0);
    EXPECT_EQ(read_remotely(std::to_string(index)), make_pattern(index * 200 + 1, index));
  }
}

TEST_F(OperationsTest, ScratchCycleSendsFewRequestsAndLeavesNoReference) {
  constexpr uint64_t kCycleCount = 200;
  for (uint64_t index = 0; index < kCycleCount; ++index) {
    const std::string name = fmt::format("scratch-{}", index);
    const FileDescriptor file = open_file(name, O_RDWR | O_CREAT | O_EXCL);
    ASSERT_EQ(::unlink(get_path(name).c_str()), 0);
    ASSERT_EQ(write_text(file, name), 0);
    ASSERT_EQ(read_text(file, name.size()), name);
  }
  EXPECT_TRUE(wait_on_loop([&] { return filesystem_.get_file_count() == 1; }));
  // A second one if the timeout of the name ends before the unlink.
  EXPECT_LE(get_request_count(FUSE_LOOKUP), 2 * kCycleCount);
  // At most one per cycle, and on Linux 6.1 two more for the parent.
  EXPECT_LE(get_request_count(FUSE_GETATTR), 3 * kCycleCount + 1);
  EXPECT_EQ(get_request_count(FUSE_READ), kCycleCount);
  EXPECT_EQ(get_request_count(FUSE_FLUSH), kCycleCount);
  for (const fuse_opcode opcode : {FUSE_OPEN, FUSE_SETATTR, FUSE_ACCESS, FUSE_GETXATTR}) {
    EXPECT_EQ(get_request_count(opcode), 0) << "opcode " << opcode;
  }
}

TEST_F(OperationsTest, TemporaryFileNeedsNoLookupAndLeavesNoReference) {
  {
    const FileDescriptor file = open_file("", O_RDWR | O_TMPFILE);
    ASSERT_EQ(write_text(file, "data"), 0);
    EXPECT_EQ(read_text(file, 4), "data");
  }
  EXPECT_TRUE(wait_on_loop([&] { return filesystem_.get_file_count() == 1; }));
  EXPECT_EQ(get_request_count(FUSE_LOOKUP), 0);
}

// The parameter says whether the volume has ACLs.
class AclRequestTest : public MountedSession, public testing::WithParamInterface<bool> {
 protected:
  AclRequestTest() {
    if (GetParam()) {
      filesystem_.enable_acls();
    }
  }
};

INSTANTIATE_TEST_SUITE_P(Volumes, AclRequestTest, testing::Bool());

TEST_P(AclRequestTest, OnlyAnOpenByAnotherUserReadsTheAcl) {
  constexpr uint64_t kOpenCount = 20;
  create_remotely("file", "data", S_IFREG | 0664);
  const auto open_repeatedly = [&] {
    for (uint64_t index = 0; index < kOpenCount; ++index) {
      EXPECT_EQ(get_status(open_file("file", O_RDONLY)).st_size, 4);
    }
    return get_request_count(FUSE_GETXATTR);
  };
  EXPECT_EQ(open_repeatedly(), 0);
  const uint64_t request_count = call_as_other_user(open_repeatedly);
  if (GetParam()) {
    EXPECT_GE(request_count, kOpenCount);
  } else {
    EXPECT_EQ(request_count, 0);
  }
}

TEST_F(OperationsTest, MountWithoutAclsRefusesPathsThroughADirectoryWithAnAcl) {
  for (const char* name : {"plain", "restricted"}) {
    const InodeId directory = create_remotely(name, "", S_IFDIR | 0755);
    call_on_loop([&] { filesystem_.add_file(directory, "file", {.mode = S_IFREG | 0644}); });
  }
  call_on_loop([&] {
    filesystem_.enable_acls();
    filesystem_.get_file("restricted")
        .xattrs.emplace(kAccessAclXattr, Acl::make_minimal(0755).encode());
  });
  EXPECT_EQ(get_errno(::access(get_path("plain/file").c_str(), F_OK)), 0);
  EXPECT_EQ(get_errno(::access(get_path("restricted/file").c_str(), F_OK)), EIO);
}

TEST_F(OperationsTest, ChangesAttributes) {
  const InodeId id = create_remotely("file", "0123456789");
  const FileDescriptor file = open_file("file");
  ASSERT_EQ(::ftruncate(file.get(), 4), 0);
  ASSERT_EQ(::fchown(file.get(), 7, 8), 0);
  ASSERT_EQ(::fchmod(file.get(), 0640), 0);
  const std::array<timespec, 2> times = {{{.tv_nsec = UTIME_NOW}, {.tv_sec = -5, .tv_nsec = 6}}};
  const time_t start_time = ::time(nullptr);
  ASSERT_EQ(::futimens(file.get(), times.data()), 0);

  const struct stat status = get_status(file);
  EXPECT_EQ(status.st_ino, id.number);
  EXPECT_EQ(status.st_size, 4);
  EXPECT_EQ(status.st_mode, S_IFREG | 0640);
  EXPECT_EQ(status.st_uid, 7);
  EXPECT_EQ(status.st_gid, 8);
  EXPECT_GE(status.st_atim.tv_sec, start_time);
  EXPECT_EQ(status.st_mtim.tv_sec, -5);
  EXPECT_EQ(status.st_mtim.tv_nsec, 6);
  EXPECT_EQ(read_text(open_file("file", O_RDWR | O_TRUNC)), "");
}

TEST_F(OperationsTest, CreatesLinksAndSpecialFiles) {
  create_remotely("file", "data");
  const std::string long_target(kMaxSymlinkLength, 'x');
  ASSERT_EQ(::symlink(long_target.c_str(), get_path("symlink").c_str()), 0);
  ASSERT_EQ(::link(get_path("file").c_str(), get_path("link").c_str()), 0);
  ASSERT_EQ(::mknod(get_path("device").c_str(), S_IFCHR | 0600, makedev(300, 400)), 0);

  EXPECT_EQ(std::filesystem::read_symlink(get_path("symlink")), long_target);
  EXPECT_EQ(read_text(open_file("link")), "data");
  EXPECT_EQ(get_status(open_file("file")).st_nlink, 2);
  EXPECT_EQ(get_status(open_file("device", O_PATH)).st_rdev, makedev(300, 400));
}

TEST_F(OperationsTest, RenamesInEachMode) {
  create_remotely("a", "first");
  create_remotely("b", "second");
  const auto rename = [&](const std::string& source, const std::string& target, unsigned flags) {
    return get_errno(
        ::renameat2(AT_FDCWD, get_path(source).c_str(), AT_FDCWD, get_path(target).c_str(), flags));
  };
  EXPECT_EQ(rename("a", "b", RENAME_NOREPLACE), EEXIST);
  EXPECT_EQ(rename("a", "b", RENAME_WHITEOUT | RENAME_NOREPLACE), EEXIST);
  EXPECT_EQ(rename("a", "b", RENAME_EXCHANGE), 0);
  EXPECT_EQ(read_text(open_file("a")), "second");
  ASSERT_EQ(::mkdir(get_path("directory").c_str(), 0755), 0);
  EXPECT_EQ(rename("a", "directory/c", 0), 0);
  EXPECT_EQ(get_errno(::rmdir(get_path("directory").c_str())), ENOTEMPTY);
  EXPECT_EQ(rename("directory/c", "b", 0), 0);
  EXPECT_EQ(::rmdir(get_path("directory").c_str()), 0);
  EXPECT_EQ(read_text(open_file("b")), "second");
  EXPECT_TRUE(wait_on_loop([&] { return filesystem_.get_file_count() == 2; }));
}

TEST_F(OperationsTest, ListsADirectoryLargerThanOneReply) {
  std::multiset<std::string> expected_names;
  for (size_t index = 0; index < 1000; ++index) {
    create_remotely(*expected_names.insert(std::string(index % 250, 'n') + std::to_string(index)));
  }
  std::multiset<std::string> names;
  for (const auto& entry : std::filesystem::directory_iterator(get_path(""))) {
    EXPECT_TRUE(entry.is_regular_file());
    names.insert(entry.path().filename());
  }
  EXPECT_EQ(names, expected_names);
}

TEST_F(OperationsTest, AppendsAfterDataThatTheKernelHasNotSeen) {
  create_remotely("log", "one ");
  const FileDescriptor file = open_file("log", O_WRONLY | O_APPEND);
  call_on_loop([&] { filesystem_.get_file("log").data += "two "; });
  ASSERT_EQ(::write(file.get(), "three", 5), 5);
  EXPECT_EQ(read_remotely("log"), "one two three");
}

TEST_F(OperationsTest, SynchronizesOnRequestOnly) {
  const auto get_count = [&] {
    return call_on_loop([&] { return filesystem_.get_call_count("synchronize"); });
  };
  ASSERT_EQ(write_text(open_file("file", O_WRONLY | O_CREAT), "data"), 0);
  EXPECT_EQ(get_count(), 0);
  ASSERT_EQ(write_text(open_file("file", O_WRONLY | O_SYNC), "data"), 0);
  ASSERT_EQ(write_text(open_file("file", O_WRONLY | O_DSYNC), "data"), 0);
  ASSERT_EQ(::fsync(open_file("file").get()), 0);
  ASSERT_EQ(::fsync(open_file("", O_RDONLY).get()), 0);
  EXPECT_EQ(get_count(), 4);
}

TEST_F(OperationsTest, CopiesARangeInTheDaemon) {
  const std::string data = make_pattern((2 * kMiB) + 5, 2);
  create_remotely("source", data);
  const FileDescriptor target = open_file("target", O_WRONLY | O_CREAT);
  off64_t offset = 3;
  ASSERT_EQ(
      ::copy_file_range(open_file("source").get(), &offset, target.get(), nullptr, 8 * kMiB, 0),
      data.size() - 3);
  EXPECT_TRUE(read_remotely("target") == data.substr(3));
  EXPECT_EQ(get_request_count(FUSE_READ), 0);
}

// After a COPY_FILE_RANGE the kernel would discard a page that is faulted in during the call.
TEST_F(OperationsTest, CopyIntoAMappableFileUsesWrites) {
  create_remotely("source", "abc");
  const auto count_writes = [&](const std::string& name, int flags, off64_t offset) {
    create_remotely(name, "01234");
    const uint64_t count = get_request_count(FUSE_WRITE);
    EXPECT_EQ(::copy_file_range(open_file("source", O_RDONLY).get(), nullptr,
                                open_file(name, flags).get(), &offset, 3, 0),
              3);
    return get_request_count(FUSE_WRITE) - count;
  };
  EXPECT_EQ(count_writes("head", O_RDWR, 0), 1);
  EXPECT_EQ(read_remotely("head"), "abc34");
  EXPECT_EQ(count_writes("tail", O_RDWR, 5), 1);
  EXPECT_EQ(read_remotely("tail"), "01234abc");
  EXPECT_EQ(count_writes("new page", O_RDWR, ::getpagesize()), 1);
  EXPECT_EQ(count_writes("not mappable", O_WRONLY, 1), 0);
}

TEST_F(OperationsTest, ReportsSpaceUsage) {
  struct statvfs usage{};
  ASSERT_EQ(::statvfs(get_path("").c_str(), &usage), 0);
  EXPECT_EQ(usage.f_frsize, 4096);
  EXPECT_EQ(usage.f_blocks, 1000);
  EXPECT_EQ(usage.f_bavail, 900);
  EXPECT_EQ(usage.f_ffree, 90);
  EXPECT_EQ(usage.f_namemax, kMaxNameLength);
}

TEST_F(OperationsTest, RefusesUnsupportedFeatures) {
  create_remotely("file", "data");
  const FileDescriptor file = open_file("file");
  EXPECT_EQ(get_errno(::fgetxattr(file.get(), "system.key", nullptr, 0)), EOPNOTSUPP);
}

TEST_F(OperationsTest, EnforcesPermissionsAndRecordsTheCreator) {
  create_remotely("private", "data", S_IFREG | 0600);
  EXPECT_EQ(call_as_other_user([&] { return get_errno(open_file("private").get()); }), EACCES);
  const struct stat status =
      call_as_other_user([&] { return get_status(open_file("new", O_RDWR | O_CREAT)); });
  EXPECT_EQ(status.st_uid, kOtherUser);
  EXPECT_EQ(status.st_gid, kOtherUser);
}

TEST_F(OperationsTest, UnprivilegedChangesClearSetUserId) {
  create_remotely("written", "data", S_IFREG | S_ISUID | 0777);
  create_remotely("truncated", "data", S_IFREG | S_ISUID | 0777);
  const FileDescriptor file = open_file("written");
  ASSERT_EQ(write_text(file, "root"), 0);
  EXPECT_EQ(get_status(file).st_mode, S_IFREG | S_ISUID | 0777);

  ASSERT_EQ(call_as_other_user([&] { return write_text(file, "user"); }), 0);
  struct statx status{};
  ASSERT_EQ(::statx(file.get(), "", AT_EMPTY_PATH, STATX_MODE, &status), 0);
  EXPECT_EQ(status.stx_mode, S_IFREG | 0777);
  const FileDescriptor truncated =
      call_as_other_user([&] { return open_file("truncated", O_WRONLY | O_TRUNC); });
  EXPECT_EQ(get_status(truncated).st_mode, S_IFREG | 0777);
}

// That read would wait for a deferred commit, while the kernel locks the directory.
TEST_F(OperationsTest, CreateWithoutExclDoesNotReadTheSizeOfItsNewFile) {
  const auto count_size_reads = [&](const std::string& name, int flags) {
    size_t read_count = 0;
    call_on_loop([&] { read_count = filesystem_.get_call_count("watch_size"); });
    const FileDescriptor file = open_file(name, O_WRONLY | O_CREAT | flags);
    EXPECT_GE(file.get(), 0);
    call_on_loop([&] { read_count = filesystem_.get_call_count("watch_size") - read_count; });
    return read_count;
  };
  EXPECT_EQ(count_size_reads("truncated", O_TRUNC), count_size_reads("exclusive", O_EXCL));
}

class CreateRaceTest : public MountedSession {
 protected:
  // Opens "file" as kOtherUser, while another node creates it after the LOOKUP. Returns 0 or errno.
  int open_during_remote_create(int flags, uint32_t mode, uid_t owner) {
    auto result = start_blocked_call("create", [&] {
      return call_as_other_user(
          [&] { return get_errno(open_file("file", O_CREAT | flags).get()); });
    });
    create_remotely("file", "remote", mode, owner);
    unblock_calls();
    return result.get();
  }
};

TEST_F(CreateRaceTest, ExclusiveCreateFails) {
  EXPECT_EQ(open_during_remote_create(O_RDWR | O_EXCL, S_IFREG | 0666, kOtherUser), EEXIST);
}

TEST_F(CreateRaceTest, OwnerOpensAndTruncatesAtOnce) {
  EXPECT_EQ(open_during_remote_create(O_RDWR | O_TRUNC, S_IFREG | 0600, kOtherUser), 0);
  EXPECT_EQ(read_remotely("file"), "");
  EXPECT_EQ(get_request_count(FUSE_OPEN), 0);
}

TEST_F(CreateRaceTest, OwnerCannotTruncateAReadOnlyFile) {
  EXPECT_EQ(open_during_remote_create(O_RDONLY | O_TRUNC, S_IFREG | 0400, kOtherUser), EACCES);
  EXPECT_EQ(read_remotely("file"), "remote");
}

TEST_F(CreateRaceTest, OtherUserOpensWithPermission) {
  EXPECT_EQ(open_during_remote_create(O_RDWR, S_IFREG | 0666, 0), 0);
  EXPECT_EQ(read_remotely("file"), "remote");
  EXPECT_EQ(call_on_loop([&] { return filesystem_.get_reference_count(); }), 1);
}

TEST_F(CreateRaceTest, OtherUserIsRefusedWithoutPermission) {
  EXPECT_EQ(open_during_remote_create(O_RDWR | O_TRUNC, S_IFREG | 0644, 0), EACCES);
  EXPECT_EQ(read_remotely("file"), "remote");
}

// The kernel sends an OPEN only after it has applied fs.protected_regular.
TEST_F(CreateRaceTest, KernelChecksStickyDirectoryBeforeTruncation) {
  ASSERT_EQ(::chmod(get_path("").c_str(), 01777), 0);
  const int error_code =
      open_during_remote_create(O_RDWR | O_TRUNC, S_IFREG | 0666, kOtherUser + 1);
  const bool is_protected = std::ifstream("/proc/sys/fs/protected_regular").get() != '0';
  EXPECT_EQ(error_code, is_protected ? EACCES : 0);
  EXPECT_EQ(get_request_count(FUSE_OPEN), is_protected ? 0 : 1);
  EXPECT_EQ(read_remotely("file"), is_protected ? "remote" : "");
}

TEST_F(CreateRaceTest, DirectoryIsNotOpened) {
  EXPECT_EQ(open_during_remote_create(O_RDWR, S_IFDIR | 0777, kOtherUser), EISDIR);
}

}  // namespace
}  // namespace rollfs
