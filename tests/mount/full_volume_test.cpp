// A volume without free space refuses writes, keeps its data, and recovers.
#include "mount/cluster_fixture.h"

namespace rollfs {
namespace {

using FullVolumeTest = ClusterFixture;

// Appends until a write fails, which must be with ENOSPC. Returns the size of the file.
uint64_t fill_volume(const Path& path) {
  const FileDescriptor file = open_file(path, O_WRONLY | O_CREAT);
  const std::string data = generate_data(1, kMiB);
  uint64_t file_size = 0;
  while (file_size <= kGiB) {
    const ssize_t size = ::write(file.get(), data.data(), data.size());
    if (size <= 0) {
      EXPECT_ERRNO(ENOSPC, size);
      break;
    }
    file_size += size;
  }
  EXPECT_LE(file_size, kGiB);
  return file_size;
}

TEST_F(FullVolumeTest, ReportsNoSpaceAndRecovers) {
  constexpr uint64_t kSizeTolerance = 32 * kMiB;
  ASSERT_TRUE(start_cluster(2, "--size 1G"));
  // Node 1 now holds free space that node 0 must be able to use.
  write_file(get_path(1, "existing"), "data");
  const uint64_t initial_free_size = get_free_size(get_path(0));

  const uint64_t first_size = fill_volume(get_path(0, "first"));
  EXPECT_GE(first_size + kSizeTolerance, initial_free_size);
  EXPECT_EQ(get_attributes(get_path(1, "first")).st_size, first_size);
  EXPECT_EQ(read_file(get_path(0, "existing")), "data");

  ASSERT_SYSCALL(::unlink(get_path(1, "first").c_str()));
  ASSERT_TRUE(wait_until([&] { return get_free_size(get_path(1)) + kMiB >= initial_free_size; },
                         kRecoveryTimeout));
  EXPECT_GE(fill_volume(get_path(1, "second")) + kSizeTolerance, initial_free_size);
  EXPECT_ERRNO(0, ::truncate(get_path(0, "second").c_str(), 0));
}

}  // namespace
}  // namespace rollfs
