// The division of cache_size between file data and metadata.
#include "fs/filesystem_fixture.h"

namespace rollfs {
namespace {

class CacheBudgetTest : public FilesystemTest {
 protected:
  static constexpr uint64_t kCacheSize = 4 * kMiB;
  // An inode with its two locks takes more than this.
  static constexpr uint64_t kMinFileMemorySize = kKiB;
  static constexpr size_t kFileCount = 5000;

  void SetUp() override {
    start_cluster({.node_count = 2, .mount = {.filesystem = {.cache_size = kCacheSize}}});
  }

  FilesystemStatistics get_statistics() { return get_node(0).get_status().filesystem; }

  void expect_equal_shares() {
    const FilesystemStatistics statistics = get_statistics();
    for (const uint64_t size : {statistics.cached_data_size, statistics.cached_metadata_size}) {
      EXPECT_GT(size, kCacheSize * 45 / 100);
      EXPECT_LT(size, kCacheSize * 55 / 100);
    }
    EXPECT_LT(statistics.cached_inode_count * kMinFileMemorySize, kCacheSize / 2);
  }

  void fill_data_cache(InodeId id) {
    const std::string data = generate_data(16 * kKiB, 1);
    for (uint64_t offset = 0; offset < kCacheSize; offset += data.size()) {
      ASSERT_OK(get_node(0).write_data(id, offset, data));
    }
  }

  void write_data_files() {
    const std::string data = generate_data(16 * kKiB, 1);
    for (size_t index = 0; index < kCacheSize / data.size(); ++index) {
      ASSERT_OK(get_node(0).write_file(fmt::format("/data-{}", index), data));
    }
  }
};

TEST_F(CacheBudgetTest, MetadataUsesTheShareOfDataUntilDataNeedsIt) {
  for (size_t index = 0; index < kFileCount; ++index) {
    ASSERT_OK(get_node(0).write_file(fmt::format("/{}", index), ""));
  }
  cluster_->advance_clock(1s);
  EXPECT_GT(get_statistics().cached_metadata_size, kCacheSize * 5 / 8);
  EXPECT_LT(get_statistics().cached_inode_count * kMinFileMemorySize, kCacheSize);

  write_data_files();
  expect_equal_shares();
}

TEST_F(CacheBudgetTest, DataUsesTheShareOfMetadataUntilMetadataNeedsIt) {
  const InodeId id = require_value(get_node(0).create_file("/data"));
  fill_data_cache(id);
  EXPECT_GT(get_statistics().cached_data_size, kCacheSize * 3 / 4);

  for (size_t index = 0; index < kFileCount; ++index) {
    ASSERT_OK(get_node(0).write_file(fmt::format("/{}", index), ""));
    // An unused file would lose its lock, and all its data.
    ASSERT_OK(get_node(0).read_data(id, 0, 1));
  }
  cluster_->advance_clock(1s);
  expect_equal_shares();
}

TEST_F(CacheBudgetTest, LastReferenceReleasesTheOpenLockOfAnUncachedInode) {
  ASSERT_OK(get_node(1).write_file("/file", "old"));
  const InodeId id = require_value(get_node(0).open_file("/file"));
  ASSERT_OK(get_node(1).write_file("/file", "new"));
  cluster_->advance_clock(1s);
  const uint64_t lock_count = get_node(0).get_status().locks.cached_lock_count;

  get_node(0).close_file(id);
  cluster_->advance_clock(1s);
  EXPECT_EQ(get_node(0).get_status().locks.cached_lock_count, lock_count - 1);
}

TEST_F(CacheBudgetTest, BucketsShrinkWhenDataNeedsItsShare) {
  const InodeId id = require_value(get_node(0).create_file("/data"));
  for (size_t index = 0; index < 3000; ++index) {
    ASSERT_OK(get_node(0).link_file("/data", fmt::format("/{:0250}", index)));
  }
  cluster_->advance_clock(2s);
  EXPECT_GT(get_statistics().cached_metadata_size, kCacheSize / 4);

  fill_data_cache(id);
  EXPECT_LT(get_statistics().cached_metadata_size, kCacheSize / 6);
}

}  // namespace
}  // namespace rollfs
