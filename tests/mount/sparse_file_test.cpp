// Holes and preallocation, changed on one node and observed on another.
#include <sys/mman.h>

#include "mount/cluster_fixture.h"

namespace rollfs {
namespace {

constexpr off_t kBlock = 4096;
constexpr int kPunchHole = FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE;

class SparseFileTest : public ClusterFixture {
 protected:
  void SetUp() override {
    ClusterFixture::SetUp();
    ASSERT_TRUE(start_cluster(2));
    write_file(get_path(0, "file"), data_);
  }

  std::string data_ = generate_data(1, 16 * kBlock);
};

TEST_F(SparseFileTest, PunchedHoleShowsInReadsSeeksAndMappings) {
  const FileDescriptor writer = open_file(get_path(0, "file"), O_RDWR);
  const FileDescriptor reader = open_file(get_path(1, "file"), O_RDONLY);
  void* mapping = ::mmap(nullptr, data_.size(), PROT_READ, MAP_PRIVATE, reader.get(), 0);
  ASSERT_NE(mapping, MAP_FAILED);
  const std::string_view mapped(static_cast<const char*>(mapping), data_.size());
  EXPECT_TRUE(is_same_data(mapped, data_));
  EXPECT_EQ(::lseek(reader.get(), 0, SEEK_HOLE), 16 * kBlock);

  ASSERT_SYSCALL(::fallocate(writer.get(), kPunchHole, 100, 8 * kBlock));
  data_.replace(100, 8 * kBlock, 8 * kBlock, '\0');
  EXPECT_TRUE(is_same_data(mapped, data_));
  EXPECT_TRUE(is_same_data(read_all(reader), data_));
  EXPECT_EQ(::lseek(reader.get(), 0, SEEK_HOLE), kBlock);
  EXPECT_EQ(::lseek(reader.get(), kBlock, SEEK_DATA), 8 * kBlock);
  EXPECT_ERRNO(ENXIO, ::lseek(reader.get(), 16 * kBlock, SEEK_DATA));
  EXPECT_EQ(get_attributes(reader).st_blocks * 512, 9 * kBlock);
  ::munmap(mapping, data_.size());
}

TEST_F(SparseFileTest, ZeroRangeAndPreallocationExtendUnlessSizeIsKept) {
  const FileDescriptor file = open_file(get_path(0, "file"), O_RDWR);
  ASSERT_SYSCALL(::fallocate(file.get(), FALLOC_FL_ZERO_RANGE, 10, 20 * kBlock));
  data_.replace(10, std::string::npos, 20 * kBlock, '\0');
  ASSERT_SYSCALL(::fallocate(file.get(), FALLOC_FL_KEEP_SIZE, 0, 100 * kBlock));
  EXPECT_TRUE(is_same_data(read_file(get_path(1, "file")), data_));
  ASSERT_EQ(::posix_fallocate(file.get(), 0, 100 * kBlock), 0);
  data_.resize(100 * kBlock);
  EXPECT_EQ(::posix_fallocate(file.get(), 0, 65 * kGiB), ENOSPC);
  EXPECT_ERRNO(EOPNOTSUPP, ::fallocate(file.get(), FALLOC_FL_COLLAPSE_RANGE, 0, kBlock));
  EXPECT_TRUE(is_same_data(read_file(get_path(1, "file")), data_));
}

}  // namespace
}  // namespace rollfs
