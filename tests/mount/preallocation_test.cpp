// fallocate() on one node, a full volume, and then writes from another node.
#include "mount/cluster_fixture.h"

namespace rollfs {
namespace {

using PreallocationTest = ClusterFixture;

TEST_F(PreallocationTest, RangeCanBeWrittenRepeatedlyOnAFullVolume) {
  constexpr size_t kSize = 8 * kMiB;
  ASSERT_TRUE(start_cluster(2, "--size 128M"));
  const FileDescriptor file = open_file(get_path(0, "file"), O_WRONLY | O_CREAT);
  const uint64_t initial_free_size = get_free_size(get_path(0));
  ASSERT_SYSCALL(::fallocate(file.get(), FALLOC_FL_ZERO_RANGE, 0, kSize / 2));
  ASSERT_SYSCALL(::fallocate(file.get(), FALLOC_FL_KEEP_SIZE, 0, kSize));
  EXPECT_EQ(get_attributes(file).st_blocks * 512, kSize);
  EXPECT_EQ(get_attributes(get_path(1, "file")).st_size, kSize / 2);
  const uint64_t free_size = get_free_size(get_path(0));
  constexpr size_t kLeafSize = 12 * kKiB;  // Three extent nodes, for the checksums.
  EXPECT_EQ(free_size, initial_free_size - kSize - kLeafSize);

  const FileDescriptor filler = open_file(get_path(0, "filler"), O_WRONLY | O_CREAT);
  ASSERT_EQ(::posix_fallocate(filler.get(), 0, static_cast<off_t>(free_size)), 0);
  EXPECT_ERRNO(ENOSPC, ::pwrite(filler.get(), "x", 1, static_cast<off_t>(free_size)));

  const FileDescriptor writer = open_file(get_path(1, "file"), O_WRONLY);
  for (uint64_t seed = 0; seed < 3; ++seed) {
    const std::string data = generate_data(seed, kSize);
    ASSERT_EQ(::pwrite(writer.get(), data.data(), data.size(), 0), kSize);
    EXPECT_TRUE(is_same_data(read_file(get_path(0, "file")), data));
  }
}

}  // namespace
}  // namespace rollfs
