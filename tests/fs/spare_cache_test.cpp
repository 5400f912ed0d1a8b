// File data that has left the cache for memory that the kernel can take back.
#include <sys/mman.h>

#include <fstream>

#include "fs/filesystem_fixture.h"

namespace rollfs {
namespace {

// Makes the kernel drop the full chunks of every DiscardableMemory, as memory pressure would.
void discard_spare_memory() {
  std::ifstream mappings("/proc/self/smaps");
  uintptr_t begin = 0;
  uintptr_t end = 0;
  for (std::string line; std::getline(mappings, line);) {
    if (const size_t dash_index = line.find('-'); dash_index < line.find(' ')) {
      begin = std::stoull(line, nullptr, 16);
      end = std::stoull(line.substr(dash_index + 1), nullptr, 16);
    } else if (line.starts_with("VmFlags:") && line.find(" dc ") != std::string::npos &&
               line.find(" nh ") != std::string::npos) {
      // NOLINTNEXTLINE(performance-no-int-to-ptr)
      ASSERT_EQ(::madvise(reinterpret_cast<void*>(begin), end - begin, MADV_DONTNEED), 0);
    }
  }
}

class SpareCacheTest : public FilesystemTest {
 protected:
  static constexpr uint64_t kCacheSize = 2 * kMiB;
  static constexpr uint64_t kSpareSize = 16 * kMiB;

  void SetUp() override {
    start_cluster(
        {.node_count = 2,
         .mount = {.filesystem = {.cache_size = kCacheSize, .spare_cache_size = kSpareSize}}});
  }

  InodeId write_file(uint64_t size) {
    data_ = generate_data(size, 1);
    EXPECT_OK(get_node(1).write_file("/file", data_));
    return require_value(get_node(0).open_file("/file"));
  }

  // Verifies the file on node 0, and returns the bytes that were read from the disk meanwhile.
  uint64_t verify_file(InodeId id) {
    constexpr size_t kReadSize = 100 * kKiB;
    const uint64_t read_size = cluster_->get_disk().get_statistics().read_bytes;
    for (uint64_t offset = 0; offset < data_.size(); offset += kReadSize) {
      EXPECT_TRUE(has_content(get_node(0).read_data(id, offset, kReadSize),
                              std::string_view(data_).substr(offset, kReadSize)));
    }
    return cluster_->get_disk().get_statistics().read_bytes - read_size;
  }

  FilesystemStatistics get_statistics() { return get_node(0).get_status().filesystem; }

  std::string data_;
};

TEST_F(SpareCacheTest, SecondPassReadsNoDataFromTheDisk) {
  const InodeId id = write_file(5 * kCacheSize);
  EXPECT_GE(verify_file(id), data_.size());
  EXPECT_LT(verify_file(id), 64 * kKiB);
  EXPECT_LE(get_statistics().cached_data_size, kCacheSize);
  EXPECT_GE(get_statistics().spare_data_size, data_.size() - kCacheSize);
}

TEST_F(SpareCacheTest, ReadsDiscardedDataFromTheDiskAgain) {
  const InodeId id = write_file(5 * kCacheSize);
  verify_file(id);
  discard_spare_memory();
  EXPECT_GE(verify_file(id), 3 * kCacheSize);
  EXPECT_GT(probes_.get_count("fs.spare_cache_discarded"), 0);
  EXPECT_LT(verify_file(id), 64 * kKiB);
}

TEST_F(SpareCacheTest, KeepsToItsCapacity) {
  const InodeId id = write_file(2 * kSpareSize);
  verify_file(id);
  verify_file(id);
  EXPECT_EQ(get_statistics().spare_data_size, kSpareSize);
}

TEST_F(SpareCacheTest, LocalAndRemoteWritesReplaceSpareData) {
  const InodeId id = write_file(5 * kCacheSize);
  const std::array<InodeId, 2> ids{id, require_value(get_node(1).open_file("/file"))};
  for (size_t step = 0; step < 8; ++step) {
    verify_file(id);
    const uint64_t offset = (step * 777 * kKiB) + step;
    const std::string data = generate_data(10'000, 2 + step);
    ASSERT_OK(get_node(step / 4).write_data(ids.at(step / 4), offset, data));
    data_.replace(offset, data.size(), data);
  }
  verify_file(id);
  EXPECT_GT(probes_.get_count("fs.spare_cache_hit"), 0);
}

}  // namespace
}  // namespace rollfs
