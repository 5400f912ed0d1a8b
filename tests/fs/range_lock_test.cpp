// Files that are read under range locks, against writers, failures and version changes.
#include "base/work_counters.h"
#include "fs/filesystem_fixture.h"
#include "fs/volume.h"
#include "rpc/protocol_version.h"

namespace rollfs {
namespace {

constexpr size_t kFileCount = 256;

std::string get_path(size_t index) { return fmt::format("/assets/{}", index); }

uint64_t count_messages(LockType type) {
  return get_work_counters().lock_messages.at(static_cast<uint8_t>(type));
}

class RangeLockTest : public SeededFilesystemTest {
 protected:
  void create_files(SimulatedClusterOptions options = {}) {
    options.seed = GetParam();
    start_cluster(options);
    ASSERT_OK(get_node(0).create_directory("/assets"));
    write_files(0, "first");
  }

  void write_files(size_t node_index, std::string_view data) {
    for (size_t index = 0; index < kFileCount; ++index) {
      ASSERT_OK(get_node(node_index).write_file(get_path(index), data));
    }
  }

  // Reads the files when they are old, and slowly enough for their ranges to be granted.
  void expect_content(size_t node_index, std::string_view data) {
    cluster_->advance_clock(3s);
    for (size_t index = 0; index < kFileCount; ++index) {
      ASSERT_EQ(get_node(node_index).read_file(get_path(index)), data) << "file " << index;
      cluster_->advance_clock(10ms);
    }
  }

  // Leaves node 1 with implied locks.
  void read_under_ranges() {
    const ProbeCounter probes;
    expect_content(1, "first");
    ASSERT_GT(probes.get_count("dlm.lock_implied"), kFileCount);
  }
};

INSTANTIATE_TEST_SUITE_P(Seeds, RangeLockTest, testing::Range<uint64_t>(1, 4));

TEST_P(RangeLockTest, ReaderOfOldFilesNeedsFewMessagesAndOneReadPerRange) {
  create_files();
  read_under_ranges();
  const uint64_t message_count = count_lock_messages();
  const ProbeCounter probes;
  expect_content(2, "first");
  EXPECT_LT(count_lock_messages() - message_count, 2 * kFileCount);  // Single locks take over 4.
  EXPECT_THAT(probes.get_count("fs.range_read"), testing::AllOf(testing::Ge(7), testing::Le(10)));
}

TEST_P(RangeLockTest, FirstLookupInAnOldDirectoryLocksOnlyTheRange) {
  create_files();
  read_under_ranges();
  ASSERT_OK(get_node(2).get_attributes(get_path(0)));
  cluster_->advance_clock(2s);
  const uint64_t message_count = count_messages(LockType::kInode);
  ASSERT_OK(get_node(2).get_attributes(get_path(kFileCount / 4)));
  EXPECT_EQ(count_messages(LockType::kInode), message_count);
}

class DirectoryRangeTest : public RangeLockTest {
 protected:
  // Node 1 makes the writer give up the ranges, under which node 2 then reads the path.
  void read_deep_path() {
    start_cluster({.seed = GetParam()});
    for (const char* path : {"/a", "/a/b", "/a/b/c", "/a/b/c/d", "/a/b/c/d/e"}) {
      ASSERT_OK(get_node(0).create_directory(path));
    }
    for (const size_t node_index : {1, 2}) {
      cluster_->advance_clock(5s);
      index_message_count_ = count_messages(LockType::kDirectoryIndex);
      ASSERT_OK(get_node(node_index).open_file("/a/b/c"));
      ASSERT_EQ(get_error_code(get_node(node_index).get_attributes("/a/b/c/d/e/file")), ENOENT);
      index_message_count_ = count_messages(LockType::kDirectoryIndex) - index_message_count_;
    }
  }

  // Node 2 has a reference to "c", and none to "e".
  void change_and_verify_path() {
    ASSERT_OK(get_node(0).write_file("/a/b/c/d/e/file", "data"));
    EXPECT_EQ(get_node(2).read_file("/a/b/c/d/e/file"), "data");
    ASSERT_OK(get_node(0).rename_file("/a/b/c/d", "/a/b/c/renamed"));
    ASSERT_OK(get_node(0).rename_file("/a/b/c", "/a/moved"));
    EXPECT_EQ(get_error_code(get_node(2).get_attributes("/a/b/c")), ENOENT);
    EXPECT_EQ(get_node(2).read_file("/a/moved/renamed/e/file"), "data");
  }

  uint64_t index_message_count_ = 0;
};

INSTANTIATE_TEST_SUITE_P(Seeds, DirectoryRangeTest, testing::Range<uint64_t>(1, 4));

TEST_P(DirectoryRangeTest, ReaderNeedsNoIndexLockAndSeesLaterChanges) {
  read_deep_path();
  EXPECT_LE(index_message_count_, 2);  // For the root directory.
  EXPECT_GE(probes_.get_count("fs.directory_read_with_range"), 4);
  change_and_verify_path();
}

TEST_P(DirectoryRangeTest, ReaderSeesChangesAfterItsUpgrade) {
  read_deep_path();
  ASSERT_OK(get_node(2).upgrade());
  change_and_verify_path();
}

TEST_P(RangeLockTest, QuietWriterKeepsNoOwnershipOfAListedTree) {
  create_files();
  cluster_->advance_clock(300ms);
  const ProbeCounter probes;
  for (const std::string& name : require_value(get_node(1).list_directory("/assets"))) {
    ASSERT_OK(get_node(1).get_attributes("/assets/" + name));
  }
  EXPECT_GT(probes.get_count("dlm.lock_implied"), kFileCount);
  EXPECT_LT(probes.get_count("fs.inode_ownership_retained"), kFileCount / 8);
}

TEST_P(RangeLockTest, ReaderOfNewFilesRequestsNoRange) {
  create_files();
  for (size_t index = 0; index < 64; ++index) {
    ASSERT_OK(get_node(0).write_file(get_path(index), "second"));
    ASSERT_EQ(get_node(1).read_file(get_path(index)), "second");
  }
  cluster_->advance_clock(3s);
  EXPECT_EQ(probes_.get_count("dlm.range_yielded"), 0);
}

TEST_P(RangeLockTest, ReaderSeesLaterWritesAlsoAfterItsUpgradeAndTheFailureOfTheWriter) {
  create_files();
  read_under_ranges();
  ASSERT_OK(get_node(1).upgrade());
  write_files(2, "second");
  expect_content(1, "second");
  write_files(2, "the third");
  kill_node(2);
  expect_content(1, "the third");
}

TEST_P(RangeLockTest, ImpliedOpenLockKeepsAnOrphanAcrossAnUpgradeAndARejoin) {
  create_files();
  read_under_ranges();
  const InodeId first = require_value(get_node(1).open_file(get_path(100)));
  const InodeId second = require_value(get_node(1).open_file(get_path(200)));
  ASSERT_OK(get_node(1).upgrade());
  ASSERT_OK(get_node(2).unlink_file(get_path(100)));
  cluster_->advance_clock(kReclaimTimeout);
  EXPECT_EQ(get_node(1).read_data(first, 0, 100), "first");
  get_node(1).close_file(first);

  ASSERT_OK(cluster_->fence_node(1));
  get_node(1).set_paused(false);
  cluster_->advance_clock(10s);
  ASSERT_OK(cluster_->wait_until_stable());
  ASSERT_OK(get_node(2).unlink_file(get_path(200)));
  cluster_->advance_clock(kReclaimTimeout);
  EXPECT_EQ(get_node(1).read_data(second, 0, 100), "first");
  get_node(1).close_file(second);
  EXPECT_TRUE(cluster_->wait_until(
      [&] { return get_node(2).get_status().filesystem.orphan_count == 0; }, kReclaimTimeout));
}

TEST_P(RangeLockTest, OpenFileUnderARangeLearnsItsNewSize) {
  create_files();
  read_under_ranges();
  const InodeId id = require_value(get_node(1).open_file(get_path(100)));
  SimulatedMount& mount = get_node(1).get_mount();
  ASSERT_OK(get_node(1).run_task(mount.open_descriptor(id, DescriptorMode::kRead)));
  ASSERT_OK(get_node(2).write_file(get_path(100), "a longer text"));
  EXPECT_EQ(mount.get_cached_size(id), 13);
}

// The writer omits the execution lock, so only the watchers of the inode lock reveal it.
TEST_P(RangeLockTest, ExecutionUnderARangeFindsAWriterThatPrecededTheExecuteBit) {
  create_files();
  const auto open_descriptor = [&](size_t index, DescriptorMode mode) {
    const InodeId id = require_value(get_node(index).open_file(get_path(100)));
    return get_node(index).run_task(get_node(index).get_mount().open_descriptor(id, mode));
  };
  ASSERT_OK(open_descriptor(2, DescriptorMode::kWrite));
  const InodeId id = require_value(get_node(0).open_file(get_path(100)));
  ASSERT_OK(
      get_node(0).run_task(get_node(0).get_mount().set_attributes(id, {.permissions = 0755})));
  read_under_ranges();
  EXPECT_EQ(get_error_code(open_descriptor(1, DescriptorMode::kExecute)), ETXTBSY);
}

TEST_P(RangeLockTest, ImpliedLocksStayCoherentAcrossVersionChanges) {
  create_files({.initial_protocol = kProtocol13});
  expect_content(2, "first");
  write_files(0, "older");
  ASSERT_OK(get_node(0).change_version(kProtocol14));
  expect_content(1, "older");
  const InodeId id = require_value(get_node(1).open_file(get_path(100)));
  EXPECT_GT(probes_.get_count("dlm.lock_implied"), kFileCount);

  ASSERT_OK(get_node(0).change_version(kProtocol13));
  write_files(2, "second");
  expect_content(1, "second");
  get_node(1).close_file(id);
}

}  // namespace
}  // namespace rollfs
