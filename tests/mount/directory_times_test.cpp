// The times of a directory that several nodes write, through the caches of their kernels.
#include <set>

#include "mount/cluster_fixture.h"

namespace rollfs {
namespace {

class DirectoryTimesTest : public ClusterFixture {
 protected:
  static constexpr size_t kNodeCount = 3;
  static constexpr size_t kRoundCount = 50;

  using Time = std::pair<int64_t, int64_t>;

  void SetUp() override {
    ClusterFixture::SetUp();
    ASSERT_TRUE(start_cluster(kNodeCount, "--size 64G"));
    ASSERT_SYSCALL(::mkdir(get_path(0, "shared").c_str(), 0755));
    for (size_t index = 0; index < 8; ++index) {
      create_file(index % kNodeCount, O_WRONLY);
    }
  }

  void create_file(size_t node_index, int access_mode) {
    open_file(get_path(node_index, fmt::format("shared/{}", file_count_++)), access_mode | O_CREAT);
  }

  Time get_modification_time(size_t node_index) {
    struct stat attributes{};
    EXPECT_ERRNO(0, ::stat(get_path(node_index, "shared").c_str(), &attributes));
    return {attributes.st_mtim.tv_sec, attributes.st_mtim.tv_nsec};
  }

  void expect_visible_creation(size_t node_index, int access_mode) {
    Time old_time;
    for (size_t index = 0; index < kNodeCount; ++index) {
      old_time = std::max(old_time, get_modification_time(index));
    }
    create_file(node_index, access_mode);
    std::set<Time> times;
    for (size_t offset = 1; offset <= kNodeCount; ++offset) {
      times.insert(get_modification_time((node_index + offset) % kNodeCount));
    }
    EXPECT_THAT(times, testing::ElementsAre(testing::Gt(old_time)));
  }

  size_t file_count_ = 0;
};

TEST_F(DirectoryTimesTest, NewFileShowsOnEveryNodeAtOnce) {
  for (size_t round = 0; round < kRoundCount; ++round) {
    expect_visible_creation(round % kNodeCount, O_WRONLY);
  }
}

// At this rate the directory has a term, in which each path stores provisional attributes.
TEST_F(DirectoryTimesTest, LinkCountOfABusyDirectoryIsExactOnEveryNode) {
  for (size_t round = 0; round < kRoundCount; ++round) {
    const std::string name = fmt::format("shared/task{}", round);
    ASSERT_SYSCALL(::mkdir(get_path(round % kNodeCount, name).c_str(), 0755));
    ASSERT_SYSCALL(::mkdir(get_path(round % kNodeCount, "shared/brief").c_str(), 0755));
    ASSERT_SYSCALL(::rmdir(get_path((round + 1) % kNodeCount, "shared/brief").c_str()));
    for (size_t index = 0; index < kNodeCount; ++index) {
      struct stat attributes{};
      EXPECT_ERRNO(ENOENT, ::stat(get_path(index, "shared/brief").c_str(), &attributes));
      ASSERT_SYSCALL(::stat(get_path(index, "shared").c_str(), &attributes));
      ASSERT_EQ(attributes.st_nlink, 3 + round) << "node " << index;
    }
  }
}

TEST_F(DirectoryTimesTest, FileThatWasTakenForAScratchFileShowsAfterItsClose) {
  for (size_t round = 0; round < kRoundCount; ++round) {
    const std::string path = get_path(round % kNodeCount, "shared/scratch");
    const FileDescriptor scratch = open_file(path, O_RDWR | O_CREAT);
    ASSERT_SYSCALL(::unlink(path.c_str()));
    expect_visible_creation(round % kNodeCount, O_RDWR);
  }
}

}  // namespace
}  // namespace rollfs
