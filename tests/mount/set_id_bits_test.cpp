// The set-user-ID and set-group-ID bits after each kind of change, as on ext4 and XFS.
#include <grp.h>
#include <sched.h>
#include <sys/wait.h>

#include "mount/cluster_fixture.h"
#include "mount/other_user.h"

namespace rollfs {
namespace {

constexpr gid_t kFileGroup = 54323;

struct Change {
  const char* name;
  // Returns a negative number on failure.
  ssize_t (*apply)(int file, int source);
};

enum class CallerKind : uint8_t { kRoot, kGroupMember, kOtherUser, kRootOfUserNamespace };

constexpr std::array kChanges{
    Change{"write", [](int file, int) { return ::pwrite(file, "x", 1, 0); }},
    Change{"truncate", [](int file, int) -> ssize_t { return ::ftruncate(file, 1); }},
    Change{"fallocate", [](int file, int) -> ssize_t { return ::fallocate(file, 0, 0, 8192); }},
    Change{"punch",
           [](int file, int) -> ssize_t {
             return ::fallocate(file, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0, 2);
           }},
    Change{"zero",
           [](int file, int) -> ssize_t { return ::fallocate(file, FALLOC_FL_ZERO_RANGE, 0, 2); }},
    Change{"copy", [](int file, int source) {
             off_t offset = 0;
             return ::copy_file_range(source, &offset, file, nullptr, 2, 0);
           }}};

bool become_caller(CallerKind kind) {
  if (kind == CallerKind::kRoot) {
    return true;
  }
  return ::setgroups(kind == CallerKind::kGroupMember ? 1 : 0, &kFileGroup) == 0 &&
         ::setgid(kGroup) == 0 && ::setuid(kUser) == 0 &&
         (kind != CallerKind::kRootOfUserNamespace || ::unshare(CLONE_NEWUSER) == 0);
}

// Returns the exit status of a child: 0 on success, 1 if `call` fails, 2 if `kind` is unavailable.
template <typename Call>
int run_as(CallerKind kind, const Call& call) {
  const pid_t child = ::fork();
  if (child == 0) {
    ::_exit(become_caller(kind) ? static_cast<int>(call() < 0) : 2);
  }
  int status = -1;
  ::waitpid(child, &status, 0);
  return WIFEXITED(status) ? WEXITSTATUS(status) : -1;
}

// Asks for nothing else, so that the kernel may answer from its cache.
uint32_t read_permissions(const FileDescriptor& file) {
  struct statx status{};
  EXPECT_EQ(::statx(file.get(), "", AT_EMPTY_PATH, STATX_MODE, &status), 0);
  return status.stx_mode & ~uint32_t{S_IFMT};
}

class SetIdBitsTest : public ClusterFixture {
 protected:
  void SetUp() override {
    ClusterFixture::SetUp();
    if (::geteuid() != 0) {
      GTEST_SKIP() << "needs root";
    }
    ASSERT_TRUE(start_cluster(2));
    write_file(get_path(0, "source"), "data");
    write_file(get_path(0, "file"), "data");
  }

  void check_changes(CallerKind kind, uint32_t permissions, uint32_t expected_permissions) {
    const FileDescriptor source = open_file(get_path(0, "source"), O_RDONLY);
    const FileDescriptor file = open_file(get_path(0, "file"), O_WRONLY);
    const FileDescriptor remote = open_file(get_path(1, "file"), O_RDONLY);
    ASSERT_SYSCALL(::fchown(file.get(), 0, kFileGroup));
    for (const Change& change : kChanges) {
      SCOPED_TRACE(fmt::format("{} of mode {:o}", change.name, permissions));
      ASSERT_SYSCALL(::fchmod(file.get(), permissions));
      ASSERT_EQ(read_permissions(file), permissions);
      ASSERT_EQ(run_as(kind, [&] { return change.apply(file.get(), source.get()); }), 0);
      EXPECT_EQ(read_permissions(file), expected_permissions);
      EXPECT_EQ(read_permissions(remote), expected_permissions);
    }
  }
};

TEST_F(SetIdBitsTest, RootKeepsBoth) {
  check_changes(CallerKind::kRoot, 06777, 06777);
  check_changes(CallerKind::kRoot, 06666, 06666);
}

TEST_F(SetIdBitsTest, GroupMemberKeepsSetGroupIdWithoutExecution) {
  check_changes(CallerKind::kGroupMember, 06777, 0777);
  check_changes(CallerKind::kGroupMember, 06666, 02666);
}

TEST_F(SetIdBitsTest, OtherUserClearsBoth) {
  check_changes(CallerKind::kOtherUser, 06777, 0777);
  check_changes(CallerKind::kOtherUser, 06666, 0666);
  check_changes(CallerKind::kOtherUser, 02666, 0666);
}

TEST_F(SetIdBitsTest, CapabilityInAUserNamespaceDoesNotCount) {
  if (run_as(CallerKind::kRootOfUserNamespace, [] { return 0; }) != 0) {
    GTEST_SKIP() << "needs unprivileged user namespaces";
  }
  check_changes(CallerKind::kRootOfUserNamespace, 06777, 0777);
}

TEST_F(SetIdBitsTest, ChangeOfTheGroupClearsThemUnlessTheCallerMayKeepSetGroupId) {
  const FileDescriptor file = open_file(get_path(0, "file"), O_RDONLY);
  for (const auto& [kind, expected_permissions] : {std::pair(CallerKind::kRoot, 02666U),
                                                   {CallerKind::kGroupMember, 02666U},
                                                   {CallerKind::kOtherUser, 0666U}}) {
    ASSERT_SYSCALL(::fchown(file.get(), kUser, kFileGroup));
    ASSERT_SYSCALL(::fchmod(file.get(), 06666));
    ASSERT_EQ(run_as(kind, [&] { return ::fchown(file.get(), -1, kGroup); }), 0);
    EXPECT_EQ(read_permissions(file), expected_permissions);
  }
}

}  // namespace
}  // namespace rollfs
