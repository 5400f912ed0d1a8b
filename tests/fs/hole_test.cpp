// Seeking, hole punching and preallocation, compared with a model of the bytes.
#include "fs/filesystem_fixture.h"

namespace rollfs {
namespace {

class HoleTest : public SeededFilesystemTest {
 protected:
  void create_file(SimulatedClusterOptions options = {.node_count = 2}) {
    options.seed = GetParam();
    start_cluster(options);
    file_ = require_value(get_node(0).create_file("/file"));
    require_value(get_node(1).open_file("/file"));
  }

  void write_range(size_t node_index, size_t offset, size_t size) {
    const std::string data = generate_data(size, offset);
    require_value(get_node(node_index).write_data(file_, offset, data));
    model_.resize(std::max(model_.size(), offset + size));
    model_.replace(offset, size, data);
  }

  // Writes every second block, so that no extents merge.
  void write_extents(size_t count) {
    for (size_t index = 0; index < count; ++index) {
      write_range(0, 2 * index * kBlockSize, kBlockSize);
    }
    require_value(get_node(0).synchronize_file(file_));
  }

  void update_model(const RangeChange& change) {
    if (change.extends_file) {
      model_.resize(std::max(model_.size(), change.offset + change.size));
    }
    if (change.zeroes_data && change.offset < model_.size()) {
      const size_t size = std::min(change.size, model_.size() - change.offset);
      model_.replace(change.offset, size, size, '\0');
    }
  }

  Result<> change_range(size_t node_index, const RangeChange& change) {
    SimulatedNode& node = get_node(node_index);
    TRY(node.run_task(node.get_mount().change_range(file_, change)));
    update_model(change);
    return {};
  }

  Result<uint64_t> seek(size_t node_index, uint64_t offset, SeekTarget target) {
    SimulatedNode& node = get_node(node_index);
    return node.run_task(node.get_mount().seek(file_, offset, target));
  }

  uint64_t count_blocks() {
    return require_value(get_node(1).get_attributes(file_)).allocated_size / kBlockSize;
  }

  InodeId file_;
  std::string model_;
};

INSTANTIATE_TEST_SUITE_P(Seeds, HoleTest, testing::Range<uint64_t>(1, 3));

TEST_P(HoleTest, SeeksAcrossLeaves) {
  create_file({.node_count = 2});
  write_extents(500);
  const uint64_t size = 2000 * kBlockSize + 5;
  ASSERT_OK(get_node(0).truncate_file(file_, size));
  for (uint64_t block = 0; block < 998; block += 2) {
    const uint64_t offset = block * kBlockSize + 7;
    ASSERT_EQ(seek(1, offset, SeekTarget::kData), offset);
    ASSERT_EQ(seek(1, offset, SeekTarget::kHole), (block + 1) * kBlockSize);
    ASSERT_EQ(seek(1, offset + kBlockSize, SeekTarget::kHole), offset + kBlockSize);
    ASSERT_EQ(seek(1, offset + kBlockSize, SeekTarget::kData), (block + 2) * kBlockSize);
  }
  EXPECT_EQ(get_error_code(seek(1, 999 * kBlockSize, SeekTarget::kData)), ENXIO);
  EXPECT_EQ(get_error_code(seek(1, size, SeekTarget::kHole)), ENXIO);
  for (uint64_t block = 1; block < 1000; block += 2) {
    write_range(0, block * kBlockSize, 1);
  }
  EXPECT_EQ(seek(1, 0, SeekTarget::kHole), 1000 * kBlockSize);
  write_range(0, size - 1, 1);
  EXPECT_EQ(seek(1, size - 2, SeekTarget::kHole), size);
}

TEST_P(HoleTest, SeesDataThatIsOnlyCached) {
  create_file();
  file_ = require_value(get_node(0).create_file("/scratch"));
  ASSERT_OK(get_node(0).unlink_file("/scratch"));
  write_range(0, 3 * kBlockSize, 4 * kBlockSize);
  EXPECT_EQ(seek(0, 0, SeekTarget::kData), 3 * kBlockSize);
  write_range(0, 0, 5 * kBlockSize);
  ASSERT_OK(change_range(0, {.offset = 10, .size = 4 * kBlockSize, .zeroes_data = true}));
  EXPECT_TRUE(has_content(get_node(0).read_data(file_, 0, SIZE_MAX), model_));
  EXPECT_EQ(seek(0, 0, SeekTarget::kHole), kBlockSize);
}

TEST_P(HoleTest, FreesOnlyWholeBlocks) {
  create_file();
  write_range(0, 0, 10 * kBlockSize + 1);
  ASSERT_OK(change_range(0, {.offset = 1, .size = 2 * kBlockSize - 2, .zeroes_data = true}));
  EXPECT_EQ(count_blocks(), 11);
  ASSERT_OK(change_range(1, {.offset = 1, .size = 4 * kBlockSize, .zeroes_data = true}));
  EXPECT_EQ(count_blocks(), 8);
  ASSERT_OK(change_range(0, {.offset = 9 * kBlockSize, .size = kGiB, .zeroes_data = true}));
  EXPECT_EQ(count_blocks(), 6);
  crash_and_restart_cluster();
  EXPECT_TRUE(has_content(get_node(1).read_file("/file"), model_));
}

TEST_P(HoleTest, RandomChangesMatchModel) {
  create_file({.node_count = 2});
  write_extents(450);
  for (size_t step = 0; step < 150; ++step) {
    const size_t offset = generate_below(model_.size() + 20'000);
    const size_t size = 1 + generate_below(step % 25 == 24 ? kMiB : 12'000);
    if (step % 3 == 0) {
      write_range(generate_below(2), offset, size);
    } else {
      ASSERT_OK(change_range(generate_below(2), {offset, size, generate_below(2) == 0,
                                                 generate_below(4) > 0, generate_below(2) == 0}));
    }
    const size_t begin = std::min(offset - std::min<size_t>(offset, 9000), model_.size());
    ASSERT_TRUE(has_content(get_node(generate_below(2)).read_data(file_, begin, size + 18'000),
                            model_.substr(begin, size + 18'000)))
        << "step " << step;
  }
  EXPECT_TRUE(has_content(get_node(1).read_file("/file"), model_));
}

TEST_P(HoleTest, PreallocationCountsOnlyTheHoles) {
  create_file();
  write_range(0, 0, 100 * kBlockSize);
  const uint64_t limit = (get_free_space(1).block_count + 100) * kBlockSize;
  EXPECT_EQ(get_error_code(change_range(
                1, {.size = limit + 1, .allocates_space = true, .extends_file = true})),
            ENOSPC);
  EXPECT_EQ(get_error_code(change_range(1, {.offset = kMaxFileSize, .size = 1})), EFBIG);
  EXPECT_OK(change_range(1, {.size = limit, .allocates_space = true}));
  EXPECT_TRUE(has_content(get_node(0).read_file("/file"), model_));
  EXPECT_OK(change_range(1, {.size = kMiB, .allocates_space = true, .extends_file = true}));
  EXPECT_TRUE(has_content(get_node(0).read_file("/file"), model_));
}

// A node that has not cached the tree reads one leaf per step, and other calls commit in between.
TEST_P(HoleTest, CrashLeavesWholeHole) {
  create_file({.node_count = 2});
  write_extents(2000);
  const RangeChange change{.offset = 100, .size = model_.size() - 200, .zeroes_data = true};
  const InodeId other = require_value(get_node(1).create_file("/other"));
  cluster_->advance_clock(2s);
  {
    const PendingCall call(get_node(1), get_node(1).get_mount().change_range(file_, change));
    while (probes_.get_count("fs.hole_leaf_freed") == 0 && !call.is_finished()) {
      cluster_->advance_clock(100us);
    }
    ASSERT_OK(get_node(1).synchronize_file(other));
    ASSERT_FALSE(call.is_finished());
  }
  get_node(1).kill();
  update_model(change);
  EXPECT_TRUE(has_content(get_node(0).read_data(file_, 0, SIZE_MAX), model_));
  EXPECT_GT(probes_.get_count("fs.unfinished_hole_read"), 0);
  EXPECT_TRUE(cluster_->wait_until([&] { return probes_.get_count("fs.truncation_resumed") == 1; },
                                   kReclaimTimeout));
  EXPECT_EQ(require_value(get_node(0).get_attributes(file_)).allocated_size, 2 * kBlockSize);
}

}  // namespace
}  // namespace rollfs
