// `rollfs tune`, `writeback` directories and `rollfs enable-acls` on real mounts.
#include <sys/xattr.h>

#include "mount/cluster_fixture.h"
#include "mount/other_user.h"
#include "support/acl_value.h"

namespace rollfs {
namespace {

using Json = nlohmann::json;

constexpr const char* kAccessAcl = "system.posix_acl_access";
constexpr const char* kWriteback = "user.rollfs.writeback";

int set_xattr(const Path& path, const char* name, const std::string& value) {
  return get_errno(::setxattr(path.c_str(), name, value.data(), value.size(), 0));
}

class SettingsTest : public ClusterFixture {
 protected:
  [[nodiscard]] uint64_t count_commits(size_t node_count) const {
    uint64_t count = 0;
    for (size_t index = 0; index < node_count; ++index) {
      count += get_status(index).at("commit_count").get<uint64_t>();
    }
    return count;
  }

  // Unless it is deferred, each write has a commit of its own. Node 1 can forward it to node 0.
  [[nodiscard]] bool defers_commits(size_t index, const std::string& name) const {
    constexpr uint64_t kWriteCount = 200;
    const FileDescriptor file = open_file(get_path(index, name), O_WRONLY | O_CREAT);
    const uint64_t commit_count = count_commits(index + 1);
    for (uint64_t offset = 0; offset < kWriteCount; ++offset) {
      write_at(file, offset, "x");
    }
    return count_commits(index + 1) < commit_count + kWriteCount;
  }
};

TEST_F(SettingsTest, ChangesTheCacheSize) {
  ASSERT_TRUE(start_cluster(1, "--size 64G -o cache_size=8M"));
  const std::string data = generate_data(1, 24 * kMiB);
  ASSERT_TRUE(has_succeeded(run_on_mount(0, "tune -o cache_size=128M")));
  const FileDescriptor file = open_file(get_path(0, "file"), O_RDWR | O_CREAT);
  write_at(file, 0, data);
  EXPECT_GE(get_status(0).at("cached_data_size"), data.size());
  ASSERT_TRUE(has_succeeded(run_on_mount(0, "tune -o cache_size=4M")));
  EXPECT_LE(get_status(0).at("cached_data_size"), 4 * kMiB);
  EXPECT_TRUE(is_same_data(read_all(file), data));
}

TEST_F(SettingsTest, SmallerCacheKeepsTheDataOfAScratchFile) {
  ASSERT_TRUE(start_cluster(1));
  const std::string data = generate_data(1, 24 * kMiB);
  const FileDescriptor file = open_file(get_path(0), O_RDWR | O_TMPFILE);
  write_at(file, 0, data);
  ASSERT_TRUE(has_succeeded(run_on_mount(0, "tune -o cache_size=4M")));
  EXPECT_LE(get_status(0).at("cached_data_size"), 4 * kMiB);
  EXPECT_TRUE(is_same_data(read_all(file), data));
}

TEST_F(SettingsTest, KeepsOptionsThroughACrashAndUpgrades) {
  ASSERT_TRUE(start_cluster(1, "--size 64G -o max_protocol=1.3,soft"));
  EXPECT_FALSE(defers_commits(0, "file"));
  ASSERT_TRUE(has_succeeded(run_on_mount(0, "tune -o writeback,hard -o cache_size=16M")));
  const auto expect_new_options = [&] {
    EXPECT_FALSE(defers_commits(0, "file"));
    const Json status = get_status(0);
    EXPECT_EQ(status.at("cache_size"), 16 * kMiB);
    EXPECT_EQ(status.at("is_hard"), true);
    EXPECT_EQ(status.at("is_writeback"), true);
  };
  EXPECT_TRUE(has_failed_with(run_on_mount(0, "tune -o soft,ro"), "cannot apply 'ro'"));
  EXPECT_TRUE(has_failed_with(run_on_mount(0, "tune -o soft,cache_size=1"), "the minimum is"));
  expect_new_options();
  ASSERT_TRUE(apply_node_action(0, "crash"));
  expect_new_options();
  // The crash can have lost deferred changes, and the return is refused until that is reported.
  for (const Path& path : {get_path(0, "file"), get_path(0)}) {
    EXPECT_THAT(get_errno(::fsync(open_file(path, O_RDONLY).get())), testing::AnyOf(0, EIO));
  }
  ASSERT_TRUE(has_succeeded(run_on_mount(0, "upgrade node --binary " ROLLFS_PREVIOUS_EXECUTABLE)));
  expect_new_options();
  ASSERT_TRUE(has_succeeded(run_on_mount(0, "upgrade node --binary " ROLLFS_EXECUTABLE)));
  expect_new_options();
  ASSERT_TRUE(has_succeeded(run_on_mount(0, "tune -o nowriteback")));
  EXPECT_FALSE(defers_commits(0, "file"));
}

TEST_F(SettingsTest, DirectoryAttributeOverridesTheDurabilityOfTheMount) {
  ASSERT_TRUE(start_cluster(1));
  create_directories(get_path(0, "databases"));
  ASSERT_EQ(set_xattr(get_path(0, "databases"), "user.rollfs.durability", "write"), 0);
  EXPECT_TRUE(has_failed_with(run_on_mount(0, "tune -o durability=never"), "write or close"));
  ASSERT_TRUE(has_succeeded(run_on_mount(0, "tune -o durability=close")));
  EXPECT_EQ(get_status(0).at("durability"), "close");
  EXPECT_TRUE(defers_commits(0, "first"));
  EXPECT_FALSE(defers_commits(0, "databases/file"));
  ASSERT_TRUE(has_succeeded(run_on_mount(0, "tune -o durability=write")));
  EXPECT_FALSE(defers_commits(0, "second"));
}

TEST_F(SettingsTest, OnlyANewWriteOnlyFileHasALargeBlockSize) {
  ASSERT_TRUE(start_cluster(1));
  const auto get_block_size = [&](const std::string& name, int flags) {
    struct stat attributes{};
    EXPECT_ERRNO(0, ::fstat(open_file(get_path(0, name), flags).get(), &attributes));
    return attributes.st_blksize;
  };
  EXPECT_EQ(get_block_size("copy", O_WRONLY | O_CREAT), kMiB);
  EXPECT_EQ(get_block_size("linked", O_RDWR | O_CREAT), 64 * kKiB);
  write_file(get_path(0, "copy"), "data");
  EXPECT_EQ(get_block_size("copy", O_RDONLY), 64 * kKiB);
  EXPECT_EQ(get_block_size("copy", O_WRONLY | O_TRUNC), kMiB);
}

TEST_F(SettingsTest, WritebackDirectoryIsAcceptedAndDefersNothing) {
  ASSERT_TRUE(start_cluster(2));
  create_directories(get_path(0, "frames/shot/layer"));
  const std::string frame = "frames/shot/layer/frame";
  EXPECT_FALSE(defers_commits(1, frame));
  EXPECT_EQ(set_xattr(get_path(0, "frames"), kWriteback, "yes"), EINVAL);
  EXPECT_EQ(set_xattr(get_path(0, frame), kWriteback, "1"), ENOTDIR);

  ASSERT_EQ(set_xattr(get_path(0, "frames"), kWriteback, "1"), 0);
  EXPECT_FALSE(defers_commits(1, frame));
  EXPECT_FALSE(defers_commits(0, "frames/new"));
  EXPECT_FALSE(defers_commits(1, "outside"));
  write_file(get_path(1, frame), "data");
  EXPECT_EQ(read_file(get_path(0, frame)), "data");
  create_hard_link(get_path(1, "outside"), get_path(1, "frames/link"));
  EXPECT_FALSE(defers_commits(0, "frames/link"));

  ASSERT_EQ(set_xattr(get_path(0, "frames/shot"), kWriteback, "0"), 0);
  EXPECT_FALSE(defers_commits(1, frame));
  ASSERT_SYSCALL(::removexattr(get_path(0, "frames/shot").c_str(), kWriteback));
  EXPECT_FALSE(defers_commits(1, frame));
  rename(get_path(0, "frames/shot"), get_path(0, "shot"));
  EXPECT_FALSE(defers_commits(1, "shot/layer/frame"));
}

TEST_F(SettingsTest, EnablesAclsOnceEveryMountEnforcesThem) {
  ASSERT_TRUE(start_cluster(2, "--size 64G"));
  write_file(get_path(0, "file"), "data");
  ASSERT_SYSCALL(::chown(get_path(0, "file").c_str(), 0, kGroup));
  const std::string acl = make_user_acl(0640, kUser + 1, ACL_READ);
  EXPECT_TRUE(has_failed_with(run_on_mount(0, "enable-acls"), "again: node-., node-."));
  ASSERT_TRUE(apply_node_action(0, "stop"));
  ASSERT_TRUE(apply_node_action(0, "start"));
  ASSERT_TRUE(apply_node_action(1, "crash"));
  for (const size_t index : {0, 1}) {
    EXPECT_EQ(set_xattr(get_path(index, "file"), kAccessAcl, acl), EOPNOTSUPP);
    EXPECT_EQ(set_xattr(get_path(index, "file"), "user.name", "value"), 0);
  }
  EXPECT_TRUE(has_failed_with(run_on_mount(0, "enable-acls"), "again: node-1"));

  ASSERT_TRUE(apply_node_action(1, "stop"));
  ASSERT_TRUE(apply_node_action(1, "start"));
  ASSERT_TRUE(has_succeeded(run_on_mount(0, "enable-acls")));
  EXPECT_EQ(open_as_user(get_path(0, "file"), O_RDONLY), 0);
  ASSERT_EQ(set_xattr(get_path(1, "file"), kAccessAcl, acl), 0);
  EXPECT_EQ(open_as_user(get_path(0, "file"), O_RDONLY), EACCES);

  ASSERT_TRUE(has_succeeded(run_on_mount(0, "upgrade rollback")));
  ASSERT_TRUE(has_succeeded(run_on_mount(1, "upgrade node --binary " ROLLFS_PREVIOUS_EXECUTABLE)));
  EXPECT_EQ(open_as_user(get_path(1, "file"), O_RDONLY), EACCES);
}

TEST_F(SettingsTest, MountWithoutAclsCannotRejoinAVolumeWithThem) {
  ASSERT_TRUE(start_cluster(2));
  const size_t active = find_coordinator(2);
  const size_t absent = 1 - active;
  ASSERT_TRUE(apply_node_action(absent, "pause"));
  ASSERT_TRUE(wait_for_members(active, 1));
  EXPECT_TRUE(has_failed_with(run_on_mount(active, "enable-acls"), "only a new mount"));
  ASSERT_TRUE(apply_node_action(active, "stop"));
  ASSERT_TRUE(apply_node_action(active, "start"));
  ASSERT_TRUE(has_succeeded(run_on_mount(active, "enable-acls")));

  ASSERT_TRUE(apply_node_action(absent, "resume"));
  const auto is_refused = [&] {
    return get_status(absent).at("last_error").get<std::string>().starts_with("ACLs were enabled");
  };
  EXPECT_TRUE(wait_until(is_refused, kRecoveryTimeout));
  EXPECT_EQ(get_status(active).at("members").size(), 1);
}

}  // namespace
}  // namespace rollfs
