// Operations that must not move a lock or reach the disk.
#include "fs/filesystem_fixture.h"

namespace rollfs {
namespace {

using LockCachingTest = FilesystemTest;

TEST_F(LockCachingTest, ReopeningAFileSendsNoMessageAndWritesNoAccessTime) {
  start_cluster();
  ASSERT_OK(get_node(0).write_file("/file", "data"));
  ASSERT_EQ(get_node(1).read_file("/file"), "data");
  cluster_->advance_clock(2s);
  const uint64_t message_count = count_lock_messages();
  const uint64_t commit_count = get_node(1).get_status().filesystem.commit_count;

  for (int count = 0; count < 10; ++count) {
    ASSERT_EQ(get_node(1).read_file("/file"), "data");
    cluster_->advance_clock(200ms);
  }
  EXPECT_EQ(count_lock_messages(), message_count);
  EXPECT_EQ(get_node(1).get_status().filesystem.commit_count, commit_count);
}

// In a directory that is not shared, the lookup takes the index lock from the only writer.
TEST_F(LockCachingTest, LookupOfABusySharedDirectoryRevokesOnlyItsTimes) {
  start_cluster();
  ASSERT_OK(get_node(0).create_directory("/busy"));
  share_directory("/busy");
  cluster_->advance_clock(1s);
  const InodeId directory = require_value(get_node(1).open_file("/busy"));

  const auto count_lookup_messages = [&] {
    cluster_->advance_clock(500ms);
    const uint64_t message_count = count_lock_messages();
    get_node(1).close_file(require_value(get_node(1).open_file("/busy")));
    return count_lock_messages() - message_count;
  };
  for (int count = 0; count < 10; ++count) {
    ASSERT_OK(get_node(0).write_file(fmt::format("/busy/file-{}", count), ""));
    EXPECT_LE(count_lookup_messages(), 4);  // Only the times lock moves.
  }
  for (int count = 0; count < 10; ++count) {
    const InodeId file = require_value(get_node(0).create_file("/busy/scratch"));
    ASSERT_OK(get_node(0).unlink_file("/busy/scratch"));
    get_node(0).close_file(file);
    // The first scratch file of a directory is not predicted.
    EXPECT_LE(count_lookup_messages(), count == 0 ? 4 : 0);
  }
  get_node(1).close_file(directory);
}

TEST_F(LockCachingTest, LargeRemovalKeepsOnlyTheLocksOfPooledRecords) {
  constexpr size_t kFileCount = 2000;
  start_cluster();
  for (size_t index = 0; index < kFileCount; ++index) {
    ASSERT_OK(get_node(0).write_file(fmt::format("/file-{}", index), ""));
  }
  for (size_t index = 0; index < kFileCount; ++index) {
    ASSERT_OK(get_node(1).unlink_file(fmt::format("/file-{}", index)));
  }
  cluster_->advance_clock(2s);
  // The pool has at most 512 records, with two locks each.
  EXPECT_LT(get_node(1).get_status().locks.cached_lock_count, 1100);
}

TEST_F(LockCachingTest, RemovalOfASharedDirectoryReleasesItsBucketLocks) {
  start_cluster();
  ASSERT_OK(get_node(0).create_directory("/shared"));
  share_directory("/shared");
  ASSERT_OK(get_node(0).list_directory("/shared"));
  const InodeId directory = require_value(get_node(0).open_file("/shared"));
  ASSERT_OK(get_node(0).remove_directory("/shared"));
  cluster_->advance_clock(2s);
  const uint64_t lock_count = get_node(0).get_status().locks.cached_lock_count;

  get_node(0).close_file(directory);
  cluster_->advance_clock(2s);
  EXPECT_LT(get_node(0).get_status().locks.cached_lock_count, lock_count);
}

TEST_F(LockCachingTest, RepeatedMissesLoadALargeDirectory) {
  constexpr size_t kNameCount = 2000;  // About 200 buckets.
  constexpr size_t kFirstLookupCount = 200;
  const auto get_path = [](size_t index) { return fmt::format("/{:0250}", index); };
  start_cluster();
  ASSERT_OK(get_node(0).write_file("/file", ""));
  for (size_t index = 0; index < kNameCount; ++index) {
    ASSERT_OK(get_node(0).link_file("/file", get_path(index)));
  }
  for (size_t index = 0; index < kFirstLookupCount; ++index) {
    ASSERT_OK(get_node(1).read_file(get_path(index)));
  }

  // A disk read would advance the simulated clock.
  const TimePoint start_time = get_node(1).get_loop().get_time();
  for (size_t index = kFirstLookupCount; index < kNameCount; ++index) {
    ASSERT_OK(get_node(1).read_file(get_path(index)));
  }
  EXPECT_EQ(get_node(1).get_loop().get_time(), start_time);
}

}  // namespace
}  // namespace rollfs
