// Read-ahead for several readers of one file.
#include <random>

#include "fs/filesystem_fixture.h"

namespace rollfs {
namespace {

class ReadStreamTest : public FilesystemTest {
 protected:
  static constexpr size_t kFileSize = 32 * kMiB;
  static constexpr size_t kReadSize = 8 * kKiB;

  void SetUp() override {
    start_cluster({.node_count = 2});
    ASSERT_OK(get_node(1).write_file("/file", data_));
    file_ = require_value(get_node(0).open_file("/file"));
    initial_statistics_ = cluster_->get_disk().get_statistics();
  }

  void verify_read(uint64_t offset) {
    ASSERT_TRUE(has_content(get_node(0).read_data(file_, offset, kReadSize),
                            std::string_view(data_).substr(offset, kReadSize)));
  }

  uint64_t get_increase(uint64_t DiskStatistics::* counter) {
    return cluster_->get_disk().get_statistics().*counter - initial_statistics_.*counter;
  }

 private:
  std::string data_ = generate_data(kFileSize, 1);
  InodeId file_;
  DiskStatistics initial_statistics_;
};

TEST_F(ReadStreamTest, FollowsInterleavedStreams) {
  constexpr size_t kRangeSize = kFileSize / 16;
  for (uint64_t offset = 0; offset < kRangeSize; offset += kReadSize) {
    for (uint64_t start = 0; start < kFileSize; start += kRangeSize) {
      verify_read(start + offset);
    }
  }
  EXPECT_LT(get_increase(&DiskStatistics::read_count), kFileSize / kReadSize / 8);
}

TEST_F(ReadStreamTest, SurvivesReadsOfAHeaderInBetween) {
  for (uint64_t offset = kMiB; offset < kFileSize; offset += kReadSize) {
    verify_read(offset);
    verify_read(0);
  }
  EXPECT_LT(get_increase(&DiskStatistics::read_count), kFileSize / kReadSize / 8);
}

TEST_F(ReadStreamTest, RandomReadsLoadLittleMoreThanTheyNeed) {
  constexpr size_t kReadCount = 500;
  std::mt19937_64 random(1);
  for (size_t index = 0; index < kReadCount; ++index) {
    verify_read(random() % (kFileSize / kReadSize) * kReadSize);
  }
  EXPECT_LT(get_increase(&DiskStatistics::read_bytes), kReadCount * kReadSize * 3 / 2);
}

}  // namespace
}  // namespace rollfs
