// Extent trees, holes and truncation, compared with a model of the bytes.
#include "fs/filesystem_fixture.h"
#include "sim_cluster/bad_sector_device.h"

namespace rollfs {
namespace {

class FileDataTest : public SeededFilesystemTest {
 protected:
  void crash_during_truncation() {
    create_file({});
    write_extents(2500);
    ASSERT_OK(get_node(0).synchronize_file(file_));
    cluster_->get_disk().set_latency(20ms, 1ms);  // Reading the leaves spans several commits.
    {
      const PendingCall truncation(get_node(1),
                                   get_node(1).get_mount().set_attributes(file_, {.size = 50}));
      cluster_->advance_clock(400ms);
      ASSERT_FALSE(truncation.is_finished());
    }
    cluster_->get_disk().set_latency(200us, 200us);
    get_node(1).kill();
    model_.resize(50);
  }

  void create_file(SimulatedClusterOptions options) {
    options.seed = GetParam();
    start_cluster(options);
    empty_space_ = get_free_space(0);
    file_ = require_value(get_node(0).create_file("/file"));
    for (size_t index = 1; index < options.node_count; ++index) {
      require_value(get_node(index).open_file("/file"));
    }
  }

  void write_range(size_t node_index, size_t offset, size_t size) {
    const std::string data = generate_data(size, ++write_count_);
    require_value(get_node(node_index).write_data(file_, offset, data));
    model_.resize(std::max(model_.size(), offset + size));
    model_.replace(offset, size, data);
  }

  void truncate_file(size_t node_index, size_t size) {
    require_value(get_node(node_index).truncate_file(file_, size));
    model_.resize(size);
  }

  // Writes every second block, so that no extents merge.
  void write_extents(size_t count) {
    for (size_t index = 0; index < count; ++index) {
      write_range(0, 2 * index * kBlockSize, 100);
    }
  }

  testing::AssertionResult matches_model(size_t node_index, size_t offset = 0,
                                         size_t size = SIZE_MAX) {
    return has_content(get_node(node_index).read_data(file_, offset, size),
                       std::string_view(model_).substr(std::min(offset, model_.size()), size));
  }

  void apply_random_operations(size_t count) {
    for (size_t step = 0; step < count; ++step) {
      const size_t node_index = generate_below(cluster_->get_node_count());
      const size_t offset = generate_below(model_.size() + 20'000);
      const size_t size = 1 + generate_below(step % 16 == 0 ? kMiB : 10'000);
      if (step % 10 == 9) {
        truncate_file(node_index, model_.size() - generate_below(model_.size() / 16 + 1) + 5000);
      } else {
        write_range(node_index, offset, size);
      }
      ASSERT_TRUE(matches_model(generate_below(cluster_->get_node_count()),
                                offset - std::min<size_t>(offset, 9000), size + 18'000))
          << "step " << step;
      cluster_->advance_clock(generate_delay(10ms));
    }
  }

  std::set<uint64_t> unreadable_offsets_;
  InodeId file_;
  std::string model_;
  FreeSpace empty_space_;
  uint64_t write_count_ = 0;
};

INSTANTIATE_TEST_SUITE_P(Seeds, FileDataTest, testing::Range<uint64_t>(1, 3));

TEST_P(FileDataTest, TreeOfThreeLevelsGrowsAndShrinks) {
  create_file({.node_count = 2});
  write_extents(2500);
  ASSERT_EQ(read_inode_record(file_).root.level, 2);
  apply_random_operations(100);
  ASSERT_TRUE(matches_model(1));

  for (size_t step = 0; !model_.empty(); ++step) {
    truncate_file(step % 2, model_.size() / 5);
    ASSERT_TRUE(matches_model(1 - step % 2));
  }
  EXPECT_EQ(read_inode_record(file_).root, ExtentNode{});
  cluster_->advance_clock(4s);  // Frees the receipt file of the forwarded writes.
  EXPECT_EQ(get_free_space(0).block_count, empty_space_.block_count);
}

TEST_P(FileDataTest, MatchesTheModelWithLargeSectors) {
  create_file({.disk = {.sector_size = 4096}});
  write_extents(250);
  ASSERT_EQ(read_inode_record(file_).root.level, 1);
  apply_random_operations(100);
  crash_and_restart_cluster();
  EXPECT_TRUE(has_content(get_node(1).read_file("/file"), model_));
}

TEST_P(FileDataTest, UnlinkedFileMatchesTheModelAcrossCacheAndDisk) {
  create_file({.node_count = 1, .mount = {.filesystem = {.cache_size = 2 * kMiB}}});
  ASSERT_OK(get_node(0).unlink_file("/file"));
  for (size_t round = 0; round < 4; ++round) {
    apply_random_operations(100);
    ASSERT_TRUE(matches_model(0));
    ASSERT_OK(get_node(0).synchronize_file(file_));
  }
  EXPECT_GT(probes_.get_count("fs.cached_data_written_back"), 0);
}

TEST_P(FileDataTest, ExtendingAfterATruncationReadsZeros) {
  create_file({});
  write_range(0, 0, 20'000);
  truncate_file(1, 5000);
  truncate_file(2, 12'000);
  write_range(0, 30'000, 1);
  EXPECT_TRUE(matches_model(1));
  EXPECT_EQ(require_value(get_node(2).get_attributes(file_)).allocated_size, 3 * kBlockSize);
}

TEST_P(FileDataTest, FileEndsAtTheMaximumSize) {
  create_file({});
  ASSERT_OK(get_node(0).write_data(file_, kMaxFileSize - 1, "x"));
  EXPECT_EQ(get_error_code(get_node(0).append_data(file_, "x")), EFBIG);
  EXPECT_EQ(get_error_code(get_node(0).truncate_file(file_, kMaxFileSize + 1)), EFBIG);
  EXPECT_TRUE(has_content(get_node(1).read_data(file_, kMaxFileSize - 2, 10), {"\0x", 2}));
}

TEST_P(FileDataTest, TruncationThatACrashInterruptsIsFinishedByAnotherNode) {
  crash_during_truncation();
  EXPECT_TRUE(matches_model(2));
  EXPECT_TRUE(
      wait_for_free_space(2, {empty_space_.block_count - 1, empty_space_.record_count - 1}));
  EXPECT_EQ(probes_.get_count("fs.truncation_resumed"), 1);
  truncate_file(0, kMiB);
  EXPECT_TRUE(matches_model(2));
}

TEST_P(FileDataTest, ResumedTruncationOutlastsAReadError) {
  crash_during_truncation();
  cluster_->kill_all_nodes();
  auto& open_disk = get_node(0).get_options().open_disk;
  open_disk = [this, open_disk] { return add_bad_sectors(open_disk(), unreadable_offsets_); };
  cluster_->get_disk().set_latency(20ms, 1ms);
  ASSERT_OK(get_node(0).start());
  ASSERT_TRUE(cluster_->wait_until([&] { return probes_.get_count("fs.truncation_resumed") == 1; },
                                   kReclaimTimeout));
  unreadable_offsets_ = {cluster_->get_superblock().get_record_offset(file_.number)};
  cluster_->advance_clock(10s);
  unreadable_offsets_.clear();
  EXPECT_TRUE(
      wait_for_free_space(0, {empty_space_.block_count - 1, empty_space_.record_count - 1}));
  EXPECT_EQ(probes_.get_count("fs.truncation_resumed"), 1);
}

TEST_P(FileDataTest, CacheStaysWithinItsSize) {
  constexpr uint64_t kCacheSize = 4 * kMiB;
  create_file({.node_count = 2, .mount = {.filesystem = {.cache_size = kCacheSize}}});
  for (size_t offset = 0; offset < 3 * kCacheSize; offset += 200'000) {
    write_range(0, offset, 200'000);
    ASSERT_LE(get_node(0).get_status().filesystem.cached_data_size, kCacheSize);
  }
  ASSERT_TRUE(matches_model(1));
  const uint64_t cached_size = get_node(1).get_status().filesystem.cached_data_size;
  EXPECT_LE(cached_size, kCacheSize);
  EXPECT_GT(cached_size, kCacheSize / 2);
}

using BulkWriteTest = FilesystemTest;

TEST_F(BulkWriteTest, WaitingLargeWritesLeaveRoomForSmallCalls) {
  start_cluster({.node_count = 1, .mount = {.filesystem = {.durability = DurabilityMode::kClose}}});
  SimulatedNode& node = get_node(0);
  const InodeId log = require_value(node.create_file("/log"));
  ASSERT_OK(node.run_task(node.get_mount().open_descriptor(log, DescriptorMode::kWrite)));
  ASSERT_OK(node.truncate_file(log, 0));
  ASSERT_OK(node.append_data(log, "x"));  // Its later attributes are deferred.
  const std::string data = generate_data(kMiB / 4, 1);
  std::vector<InodeId> files;
  while (files.size() < 40) {
    files.push_back(require_value(node.create_file(fmt::format("/stream{}", files.size()))));
    ASSERT_OK(node.run_task(node.get_mount().change_range(
        files.back(), {.size = data.size(), .allocates_space = true})));
  }
  cluster_->advance_clock(1s);
  cluster_->get_disk().pause_commands(1s);
  std::deque<PendingCall<void>> writes;
  for (const InodeId file : files) {
    writes.emplace_back(node,
                        node.get_mount().write(file, 0, as_bytes(std::string_view(data)), {}));
    cluster_->advance_clock(1ms);
  }
  const PendingCall change(node, node.get_mount().set_attributes(log, {.permissions = 0600}));
  cluster_->advance_clock(1ms);
  EXPECT_TRUE(change.is_finished());
  for (PendingCall<void>& write : writes) {
    EXPECT_OK(write.wait_for_result());
  }
}

TEST_F(BulkWriteTest, PaddedBufferIsCachedWithoutACopyAndKeepsTheRestOfItsLastBlock) {
  start_cluster({.node_count = 2});
  SimulatedNode& node = get_node(0);
  std::string expected = generate_data(3 * kBlockSize, 1);
  ASSERT_OK(node.write_file("/file", expected));
  const InodeId file = require_value(node.open_file("/file"));
  const std::string data = generate_data(kBlockSize + 100, 2);
  const Buffer padded = Buffer::copy_from(as_bytes(std::string_view(data)), 2 * kBlockSize);
  ASSERT_OK(node.run_task(node.get_mount().write(file, 0, padded.get_span().first(data.size()),
                                                 {.shared_data = padded})));
  const BufferList cached = require_value(node.run_task(node.get_mount().read(file, 0, 1)));
  EXPECT_EQ(cached.front().get_span().data(), padded.get_span().data());
  EXPECT_TRUE(has_content(get_node(1).read_file("/file"), expected.replace(0, data.size(), data)));
}

TEST_F(BulkWriteTest, ReplayKeepsTheLastWriteOfAStream) {
  start_cluster({.node_count = 2});
  const InodeId file = require_value(get_node(0).create_file("/stream"));
  std::string data;
  for (uint64_t count = 0; count < 100; ++count) {
    data.assign(kMiB, static_cast<char>(count));
    ASSERT_OK(get_node(0).write_data(file, 0, data));
  }
  kill_node(0);
  EXPECT_TRUE(has_content(get_node(1).read_file("/stream"), data));
}

}  // namespace
}  // namespace rollfs
