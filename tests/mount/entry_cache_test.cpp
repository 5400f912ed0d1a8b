// Changes by another node of the names and attributes that a kernel caches.
#include <thread>

#include "mount/cluster_fixture.h"

namespace rollfs {
namespace {

class CachedEntryTest : public ClusterFixture {
 protected:
  void SetUp() override {
    ClusterFixture::SetUp();
    ASSERT_TRUE(start_cluster(4, "--size 64G"));
  }

  // Creates `name` right after a scratch file, which makes the kernel cache it.
  FileDescriptor create_cached_file(size_t node_index, const std::string& name) {
    const FileDescriptor scratch = open_file(get_path(node_index, "scratch"), O_RDWR | O_CREAT);
    EXPECT_ERRNO(0, ::unlink(get_path(node_index, "scratch").c_str()));
    return open_file(get_path(node_index, name), O_RDWR | O_CREAT);
  }
};

// Each case has its own creator, because a revocation ends the caching of new files there.
TEST_F(CachedEntryTest, NewFileShowsRemoteUnlinkRenameAndWrite) {
  const FileDescriptor unlinked = create_cached_file(1, "unlinked");
  ASSERT_SYSCALL(::unlink(get_path(0, "unlinked").c_str()));
  EXPECT_EQ(get_open_error(get_path(1, "unlinked"), O_PATH), ENOENT);
  EXPECT_EQ(get_attributes(unlinked).st_nlink, 0);

  const FileDescriptor renamed = create_cached_file(2, "old");
  ASSERT_SYSCALL(::rename(get_path(0, "old").c_str(), get_path(0, "new").c_str()));
  EXPECT_EQ(get_open_error(get_path(2, "old"), O_PATH), ENOENT);

  const FileDescriptor written = create_cached_file(3, "written");
  write_at(open_file(get_path(0, "written"), O_WRONLY | O_APPEND), 0, "data");
  EXPECT_EQ(get_attributes(written).st_size, 4);
}

TEST_F(CachedEntryTest, StableDirectoryShowsRemoteCreateAndUnlink) {
  write_file(get_path(0, "present"), "data");
  // Longer than the directory must be unchanged.
  for (const auto end_time = std::chrono::steady_clock::now() + 11s;
       std::chrono::steady_clock::now() < end_time; std::this_thread::sleep_for(2ms)) {
    ASSERT_EQ(get_open_error(get_path(1, "present"), O_PATH), 0);
    ASSERT_EQ(get_open_error(get_path(1, "absent"), O_PATH), ENOENT);
  }
  ASSERT_SYSCALL(::rename(get_path(0, "present").c_str(), get_path(0, "absent").c_str()));
  EXPECT_EQ(get_open_error(get_path(1, "present"), O_PATH), ENOENT);
  EXPECT_EQ(read_file(get_path(1, "absent")), "data");
}

TEST_F(CachedEntryTest, AbsentNameExpiresAtACrashOfTheDaemonAndAtALiveUpgrade) {
  ASSERT_SYSCALL(::mkdir(get_path(0, "directory").c_str(), 0777));
  std::this_thread::sleep_for(10s);  // The directory must be unchanged for this long.
  for (const size_t node_index : {1, 2}) {
    ASSERT_EQ(get_open_error(get_path(node_index, "directory/file"), O_PATH), ENOENT);
  }
  ASSERT_TRUE(has_succeeded(run_rollfs(
      fmt::format("upgrade node '{}' --binary '{}'", get_path(2).string(), ROLLFS_EXECUTABLE))));
  ASSERT_TRUE(apply_node_action(1, "crash"));
  write_file(get_path(0, "directory/file"), "data");
  EXPECT_EQ(read_file(get_path(2, "directory/file")), "data");
  EXPECT_EQ(read_file(get_path(1, "directory/file")), "data");
}

}  // namespace
}  // namespace rollfs
