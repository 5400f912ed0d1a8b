// DurabilityMode, coherence between nodes, atomicity of writes, and the commit policy.
#include "fs/filesystem_fixture.h"

namespace rollfs {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;

using CoherenceTest = FilesystemTest;
using CoherenceRaceTest = SeededFilesystemTest;
INSTANTIATE_TEST_SUITE_P(Seeds, CoherenceRaceTest, testing::Range<uint64_t>(1, 9));

TEST_F(CoherenceTest, ReadSeesTheLastWriteOfAnyNode) {
  start_cluster();
  const InodeId file = require_value(get_node(0).create_file("/file"));
  require_value(get_node(1).open_file("/file"));
  require_value(get_node(2).open_file("/file"));
  for (size_t round = 0; round < 9; ++round) {
    const std::string data = generate_data(5000 + round * 1000, round);
    ASSERT_OK(get_node(round % 3).write_data(file, 0, data));
    for (size_t reader = 0; reader < 3; ++reader) {
      ASSERT_TRUE(has_content(get_node(reader).read_data(file, 0, kMiB), data));
    }
  }
}

TEST_F(CoherenceTest, RemoteWriteInvalidatesTheKernelCacheBeforeItReturns) {
  start_cluster();
  ASSERT_OK(get_node(0).write_file("/file", "old"));
  const InodeId file = require_value(get_node(1).open_file("/file"));
  ASSERT_TRUE(has_content(get_node(1).read_data(file, 0, 10), "old"));
  KernelCacheCalls& calls = get_node(1).get_mount().get_kernel_cache_calls();
  calls = {};

  ASSERT_TRUE(has_content(get_node(2).read_file("/file"), "old"));
  EXPECT_THAT(calls.invalidated_pages, IsEmpty());
  ASSERT_OK(get_node(0).write_file("/file", "new"));
  EXPECT_THAT(calls.invalidated_pages, Contains(file));
  EXPECT_THAT(calls.invalidated_attributes, Contains(file));
}

TEST_F(CoherenceTest, WriteTruncateAndRenameSurviveTheDeathOfTheirNode) {
  start_cluster({.node_count = 4});
  const std::string data = generate_data(100'000, 1);
  ASSERT_OK(get_node(0).write_file("/temporary", data));
  kill_node(0);
  EXPECT_TRUE(has_content(get_node(1).read_file("/temporary"), data));

  ASSERT_OK(get_node(1).truncate_file(require_value(get_node(1).open_file("/temporary")), 5000));
  kill_node(1);
  EXPECT_TRUE(has_content(get_node(2).read_file("/temporary"), data.substr(0, 5000)));

  ASSERT_OK(get_node(2).rename_file("/temporary", "/published"));
  kill_node(2);
  EXPECT_THAT(require_value(get_node(3).list_directory("/")), ElementsAre("published"));
}

TEST_F(CoherenceTest, FencedNodeDoesNotReturnItsCachedData) {
  start_cluster();
  const InodeId file = require_value(get_node(0).create_file("/file"));
  ASSERT_OK(get_node(0).write_data(file, 0, "first"));
  ASSERT_OK(cluster_->fence_node(0));
  EXPECT_TRUE(has_content(get_node(1).read_file("/file"), "first"));
  ASSERT_OK(get_node(1).write_file("/file", "second"));

  get_node(0).set_paused(false);
  const Result<std::string> early_read = get_node(0).read_data(file, 0, 10);
  EXPECT_TRUE(get_error_code(early_read) == kErrorInterrupted || has_content(early_read, "second"));
  ASSERT_OK(cluster_->wait_until_stable());
  EXPECT_TRUE(has_content(get_node(0).read_data(file, 0, 10), "second"));
}

TEST_F(CoherenceTest, NamespaceChangesCommitWithin100Milliseconds) {
  start_cluster();
  ASSERT_OK(get_node(0).write_file("/old", "data"));
  ASSERT_OK(get_node(0).create_directory("/directory"));
  ASSERT_OK(get_node(0).create_symlink("/link", "target"));
  ASSERT_OK(get_node(0).unlink_file("/old"));
  cluster_->advance_clock(100ms);
  crash_and_restart_cluster();
  EXPECT_THAT(require_value(get_node(1).list_directory("/")), ElementsAre("directory", "link"));
  EXPECT_TRUE(has_content(get_node(1).read_file("/link"), "target"));
}

TEST_P(CoherenceRaceTest, CrashLeavesAllOrNothingOfAWrite) {
  start_cluster({.node_count = 2, .seed = GetParam()});
  const std::string old_data = generate_data(kMiB, 1);
  const std::string patch = generate_data(kMiB - 5000, 2);
  const std::string new_data = std::string(old_data).replace(1000, patch.size(), patch);
  const InodeId file = require_value(get_node(0).create_file("/file"));
  ASSERT_OK(get_node(0).write_data(file, 0, old_data));
  bool has_returned = false;
  {
    const PendingCall write(get_node(0),
                            get_node(0).get_mount().write(file, 1000, as_bytes(patch), {}));
    cluster_->advance_clock(generate_delay(1200us));
    has_returned = write.is_finished();
  }
  crash_and_restart_cluster();

  const Result<std::string> data = get_node(1).read_file("/file");
  EXPECT_TRUE(has_content(data, new_data) || (!has_returned && has_content(data, old_data)));
}

TEST_P(CoherenceRaceTest, ReadSeesAllOrNothingOfAConcurrentWrite) {
  start_cluster({.node_count = 2, .seed = GetParam()});
  constexpr size_t kSize = 40'000;
  const InodeId file = require_value(get_node(0).create_file("/file"));
  require_value(get_node(1).open_file("/file"));
  std::string old_data(kSize, 'a');
  ASSERT_OK(get_node(0).write_data(file, 0, old_data));
  for (char value = 'b'; value < 'l'; ++value) {
    const std::string new_data(kSize, value);
    PendingCall write(get_node(0), get_node(0).get_mount().write(file, 0, as_bytes(new_data), {}));
    cluster_->advance_clock(generate_delay(2ms));
    const Result<std::string> data = get_node(value % 2).read_data(file, 0, kSize);
    ASSERT_TRUE(has_content(data, old_data) || has_content(data, new_data));
    ASSERT_OK(write.wait_for_result());
    old_data = new_data;
  }
}

struct WriteCounts {
  uint64_t started_count = 0;
  uint64_t acknowledged_count = 0;
};

// Write N stores N in the first block. The inode lock applies the writes in that order.
Task<Result<>> overwrite_repeatedly(SimulatedNode& node, InodeId file, WriteCounts& counts) {
  while (true) {
    const uint64_t number = ++counts.started_count;
    const std::string data = fmt::format("{:<{}}", number, kBlockSize);
    CO_TRY(co_await node.get_mount().write(file, 0, as_bytes(data), {}));
    counts.acknowledged_count = std::max(counts.acknowledged_count, number);
    Random& random = node.get_process().get_environment().random;
    co_await sleep_for(node.get_loop(), Duration(random.generate_below(2'000'000)));
  }
}

// If a freed block were reused while replay still verifies it, replay would drop its entry.
TEST_P(CoherenceRaceTest, CrashDuringConcurrentOverwritesLosesNoAcknowledgedWrite) {
  start_cluster({.node_count = 1, .seed = GetParam(), .disk = {.jitter = 2ms}});
  SimulatedNode& node = get_node(0);
  ASSERT_OK(node.write_file("/file", "0"));
  WriteCounts counts;
  for (size_t round = 0; round < 30; ++round) {
    const InodeId file = require_value(node.open_file("/file"));
    ASSERT_OK(node.read_file("/file"));
    {
      std::deque<PendingCall<void>> writers;
      while (writers.size() < 3) {
        writers.emplace_back(node, overwrite_repeatedly(node, file, counts));
      }
      cluster_->advance_clock(10ms + generate_delay(20ms));
    }
    crash_and_restart_cluster();
    ASSERT_GE(std::stoull(require_value(node.read_file("/file"))), counts.acknowledged_count);
  }
  EXPECT_GT(counts.acknowledged_count, 100);
}

Task<Result<>> append_repeatedly(Filesystem& filesystem, InodeId file, std::string record,
                                 size_t count) {
  for (size_t index = 0; index < count; ++index) {
    CO_TRY(co_await filesystem.write(file, 0, as_bytes(record), {.is_append = true}));
  }
  co_return {};
}

TEST_P(CoherenceRaceTest, ConcurrentAppendsNeitherOverlapNorInterleave) {
  start_cluster({.seed = GetParam()});
  constexpr size_t kRecordSize = 300;
  constexpr size_t kAppendCount = 30;
  ASSERT_OK(get_node(0).write_file("/log", ""));
  std::deque<PendingCall<void>> appenders;
  for (size_t index = 0; index < 6; ++index) {
    SimulatedNode& node = get_node(index % 3);
    const InodeId file = require_value(node.open_file("/log"));
    const std::string record(kRecordSize, static_cast<char>('a' + index));
    appenders.emplace_back(node, append_repeatedly(node.get_mount(), file, record, kAppendCount));
  }
  for (PendingCall<void>& appender : appenders) {
    ASSERT_OK(appender.wait_for_result());
  }

  const std::string data = require_value(get_node(0).read_file("/log"));
  std::map<std::string, size_t> record_counts;
  for (size_t offset = 0; offset < data.size(); offset += kRecordSize) {
    ++record_counts[data.substr(offset, kRecordSize)];
  }
  EXPECT_EQ(record_counts.size(), appenders.size());
  EXPECT_THAT(record_counts, testing::Each(testing::Pair(testing::_, kAppendCount)));
}

}  // namespace
}  // namespace rollfs
