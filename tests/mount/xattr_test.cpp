// Extended attributes and ACLs, directly after a change on another node.
#include <sys/xattr.h>

#include "mount/cluster_fixture.h"
#include "mount/other_user.h"
#include "support/acl_value.h"

namespace rollfs {
namespace {

constexpr const char* kAccessAcl = "system.posix_acl_access";
constexpr const char* kDefaultAcl = "system.posix_acl_default";

int set_xattr(const Path& path, const char* name, std::string_view value, int flags = 0) {
  return ::lsetxattr(path.c_str(), name, value.data(), value.size(), flags);
}

// Both ask for the size first.
std::string get_xattr(const Path& path, const char* name) {
  std::string value(std::max<ssize_t>(::lgetxattr(path.c_str(), name, nullptr, 0), 0), '\0');
  EXPECT_EQ(::lgetxattr(path.c_str(), name, value.data(), value.size()), value.size());
  return value;
}

std::string list_xattrs(const Path& path) {
  std::string names(std::max<ssize_t>(::llistxattr(path.c_str(), nullptr, 0), 0), '\0');
  EXPECT_EQ(::llistxattr(path.c_str(), names.data(), names.size()), names.size());
  std::ranges::replace(names, '\0', ' ');
  return names;
}

class XattrTest : public ClusterFixture {
 protected:
  void SetUp() override {
    if (::geteuid() != 0) {
      GTEST_SKIP() << "changing the filesystem user ID requires root";
    }
    ClusterFixture::SetUp();
    ASSERT_TRUE(start_cluster(2, get_cluster_options()));
    local_ = get_path(0, "file");
    remote_ = get_path(1, "file");
    write_file(local_, "data");
  }
  [[nodiscard]] virtual std::string get_cluster_options() const { return "--size 64G"; }

  Path local_;
  Path remote_;
};

class AclTest : public XattrTest {
 protected:
  [[nodiscard]] std::string get_cluster_options() const override { return "--size 64G --acl"; }
};

TEST_F(XattrTest, SetsGetsListsAndRemoves) {
  const std::string value = generate_data(1, 3000);
  ASSERT_SYSCALL(set_xattr(local_, "user.a", value, XATTR_CREATE));
  ASSERT_SYSCALL(set_xattr(remote_, "trusted.b", ""));
  EXPECT_EQ(get_xattr(remote_, "user.a"), value);
  EXPECT_EQ(list_xattrs(local_), "trusted.b user.a ");
  EXPECT_EQ(run_as_user([&] { return list_xattrs(local_); }), "user.a ");

  char byte = 0;
  EXPECT_ERRNO(ERANGE, ::getxattr(remote_.c_str(), "user.a", &byte, 1));
  EXPECT_ERRNO(EEXIST, set_xattr(remote_, "user.a", "", XATTR_CREATE));
  EXPECT_ERRNO(ENODATA, set_xattr(remote_, "user.c", "", XATTR_REPLACE));
  EXPECT_ERRNO(ENOSPC, set_xattr(remote_, "user.c", value));
  EXPECT_ERRNO(EOPNOTSUPP, set_xattr(remote_, kAccessAcl, make_user_acl(0640, kUser, 4)));

  ASSERT_SYSCALL(::removexattr(remote_.c_str(), "user.a"));
  EXPECT_ERRNO(ENODATA, ::getxattr(local_.c_str(), "user.a", nullptr, 0));
  EXPECT_ERRNO(ENODATA, ::removexattr(local_.c_str(), "user.a"));
}

TEST_F(AclTest, RemoteChangeAppliesAtOnce) {
  const Path directory = get_path(0, "directory");
  ASSERT_SYSCALL(::mkdir(directory.c_str(), 0755));
  write_file(directory / "file", "data");
  for (int round = 0; round < 20; ++round) {
    // The mode stays the same, and the kernel caches the name of a directory.
    const bool is_allowed = round % 2 == 0;
    const std::string acl = make_user_acl(0755, kUser, is_allowed ? 5 : 0);
    ASSERT_SYSCALL(set_xattr(local_, kAccessAcl, acl));
    ASSERT_SYSCALL(set_xattr(directory, kAccessAcl, acl));
    EXPECT_EQ(open_as_user(remote_, O_RDONLY), is_allowed ? 0 : EACCES);
    EXPECT_EQ(open_as_user(get_path(1, "directory/file"), O_RDONLY), is_allowed ? 0 : EACCES);
  }
  ASSERT_SYSCALL(::removexattr(local_.c_str(), kAccessAcl));
  EXPECT_EQ(open_as_user(remote_, O_RDONLY), 0);
}

TEST_F(AclTest, RemoteChmodChangesTheMask) {
  ASSERT_SYSCALL(set_xattr(local_, kAccessAcl, make_user_acl(0660, kUser, 6)));
  EXPECT_EQ(get_attributes(local_).st_mode, S_IFREG | 0660);
  EXPECT_EQ(open_as_user(remote_, O_RDWR), 0);
  ASSERT_SYSCALL(::chmod(local_.c_str(), 0640));
  EXPECT_EQ(open_as_user(remote_, O_RDWR), EACCES);
  EXPECT_EQ(get_xattr(remote_, kAccessAcl), make_user_acl(0640, kUser, 6));
}

TEST_F(AclTest, OwnerOutsideTheGroupLosesSetGroupId) {
  const std::string acl = make_user_acl(0750, 1, 5);
  ASSERT_SYSCALL(::chown(local_.c_str(), kUser, 777));
  ASSERT_SYSCALL(::chmod(local_.c_str(), 02755));
  ASSERT_SYSCALL(set_xattr(local_, kAccessAcl, acl));
  EXPECT_EQ(get_attributes(remote_).st_mode, S_IFREG | 02750);
  EXPECT_EQ(run_as_user([&] { return set_xattr(local_, kAccessAcl, acl); }), 0);
  EXPECT_EQ(get_attributes(remote_).st_mode, S_IFREG | 0750);
}

TEST_F(AclTest, DefaultAclOverridesUmask) {
  const mode_t previous_umask = ::umask(0077);
  const ScopeExit restore_umask([&] { ::umask(previous_umask); });
  const auto expect_permissions = [&](const std::string& prefix, mode_t expected) {
    const Path path = get_path(1, prefix);
    ASSERT_SYSCALL(::mkdir((path.string() + "-directory").c_str(), 0666));
    ASSERT_SYSCALL(::mkfifo((path.string() + "-fifo").c_str(), 0666));
    EXPECT_EQ(get_attributes(open_file(path, O_RDWR | O_CREAT, 0666)).st_mode, S_IFREG | expected);
    EXPECT_EQ(get_attributes(open_file(get_path(1), O_RDWR | O_TMPFILE, 0666)).st_mode,
              S_IFREG | expected);
    EXPECT_EQ(get_attributes(get_path(0, prefix + "-directory")).st_mode, S_IFDIR | expected);
    EXPECT_EQ(get_attributes(get_path(0, prefix + "-fifo")).st_mode, S_IFIFO | expected);
  };
  expect_permissions("masked", 0600);
  const std::string acl = make_user_acl(0770, kUser, 7);
  ASSERT_SYSCALL(set_xattr(get_path(0), kDefaultAcl, acl));
  expect_permissions("inherited", 0660);
  EXPECT_EQ(open_as_user(get_path(0, "inherited"), O_RDWR), 0);
  EXPECT_EQ(get_xattr(get_path(0, "inherited-directory"), kDefaultAcl), acl);
}

}  // namespace
}  // namespace rollfs
