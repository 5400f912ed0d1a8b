// What changes under a snapshot retain and cost, and how its destruction frees that.
#include <gtest/gtest-spi.h>

#include <random>

#include "fs/snapshot/snapshot_service.h"
#include "fs/snapshot_tree_fixture.h"
#include "sim_cluster/snapshot_calls.h"
#include "wal/record_chain.h"

namespace rollfs {
namespace {

class SnapshotRetentionTest : public SnapshotTreeFixture {
 protected:
  InodeId create_written_file(const std::string& path, size_t size, size_t node_index = 0) {
    const InodeId file = require_value(get_node(node_index).create_file(path));
    require_value(get_node(node_index).write_data(file, 0, generate_data(size, 1)));
    return file;
  }

  // Each block is an extent of its own.
  void create_fragmented_file(const std::string& path, size_t extent_count) {
    const InodeId file = require_value(get_node(0).create_file(path));
    for (size_t index = 0; index < extent_count; ++index) {
      require_value(get_node(0).write_data(file, 2 * index * kBlockSize, "x"));
    }
    get_node(0).close_file(file);
  }

  // Returns the open file /fragmented, none of whose blocks are adjacent on the disk.
  InodeId create_interleaved_file(uint64_t block_count) {
    const InodeId fragmented = require_value(get_node(0).create_file("/fragmented"));
    const InodeId separator = require_value(get_node(0).create_file("/separator"));
    for (uint64_t offset = 0; offset < block_count * kBlockSize; offset += kBlockSize) {
      require_value(get_node(0).write_data(fragmented, 2 * offset, "x"));
      require_value(get_node(0).write_data(separator, 2 * offset, "x"));
    }
    return fragmented;
  }

  // Appends until not even one block fits.
  void fill_volume() {
    const InodeId filler = require_value(get_node(0).create_file("/filler"));
    for (const size_t size : {kMiB, 64 * kKiB, kBlockSize}) {
      const std::string data(size, 'f');
      Result<> result;
      while (result) {
        result = get_node(0).append_data(filler, data);
      }
      ASSERT_EQ(get_error_code(result), ENOSPC);
    }
    get_node(0).close_file(filler);
  }

  Result<> change_range(InodeId file, const RangeChange& change) {
    return get_node(0).run_task(get_node(0).get_mount().change_range(file, change));
  }

  DeadList read_dead_list(Epoch snapshot) {
    wait_for_cleanup();
    return require_value(get_node(0).run_task(read_dead_lists(get_node(0)))).lists[snapshot];
  }

  void remove_tree(const std::string& directory, size_t node_index = 0) {
    SimulatedNode& node = get_node(node_index);
    for (const std::string& name : require_value(node.list_directory(directory))) {
      require_value(node.unlink_file(fmt::format("{}/{}", directory, name)));
    }
    require_value(node.remove_directory(directory));
  }
};

class SeededRetentionTest : public SnapshotRetentionTest,
                            public testing::WithParamInterface<uint64_t> {
 protected:
  void start_small_cluster() {
    start_cluster({.seed = GetParam(),
                   .disk = {.size = 64 * kMiB, .sector_size = GetParam() % 4 == 0 ? 4096U : 512U}});
  }
  Duration generate_delay(Duration limit) { return Duration(generate_below(limit.count())); }

  void destroy_random_snapshot() {
    const auto offset = static_cast<ptrdiff_t>(generate_below(images_.size()));
    destroy_snapshot(std::string(std::next(images_.begin(), offset)->first), generate_below(3));
  }

  void expect_no_retention() {
    cluster_->advance_clock(10s);
    EXPECT_GT(probes_.get_count("fs.record_copied"), 0);
    EXPECT_EQ(probes_.get_count("fs.record_copy_freed"), probes_.get_count("fs.record_copied"));
    EXPECT_TRUE(require_value(get_node(0).run_task(read_dead_lists(get_node(0)))).lists.empty());
  }
};

INSTANTIATE_TEST_SUITE_P(Seeds, SeededRetentionTest, testing::ValuesIn(list_seeds()));

TEST_F(SnapshotRetentionTest, RetainsEachBlockAndRecordOnce) {
  start_cluster();
  const InodeId file = create_written_file("/file", 40 * kBlockSize);
  const Epoch snapshot = record_snapshot("first");
  const FreeSpace space = get_free_space(0);
  for (size_t index = 0; index < 6; ++index) {
    require_value(get_node(index % 3).open_file("/file"));
    ASSERT_OK(get_node(index % 3).write_data(file, 0, generate_data(10 * kBlockSize, 2 + index)));
    cluster_->advance_clock(2s);  // Otherwise the writes are forwarded, which takes an inode.
  }
  const DeadList list = read_dead_list(snapshot);
  EXPECT_EQ(list.block_count, 10);
  EXPECT_EQ(list.record_count, 1);
  // The list has one page.
  EXPECT_EQ(get_free_space(0), (FreeSpace{space.block_count - 11, space.record_count - 1}));
  expect_intact_snapshots(1);
  destroy_snapshot("first");
  EXPECT_TRUE(wait_for_free_space(0, space));
}

TEST_F(SnapshotRetentionTest, PassesSharedBlocksToTheOlderSnapshot) {
  start_cluster();
  const InodeId file = create_written_file("/file", 10 * kBlockSize);
  const Epoch first = record_snapshot("first");
  ASSERT_OK(get_node(0).append_data(file, generate_data(5 * kBlockSize, 2)));
  const Epoch second = record_snapshot("second");
  ASSERT_OK(get_node(0).truncate_file(file, 0));
  EXPECT_EQ(read_dead_list(first).block_count, 0);
  EXPECT_EQ(read_dead_list(second).block_count, 15);
  destroy_snapshot("second");
  EXPECT_EQ(read_dead_list(first).block_count, 10);
  EXPECT_EQ(read_dead_list(second), DeadList{});
  expect_intact_snapshots(1);
}

TEST_F(SnapshotRetentionTest, RetainsNothingThatAnOrphanGets) {
  start_cluster();
  const InodeId file = create_written_file("/file", 3 * kBlockSize);
  const Epoch first = record_snapshot("first");
  ASSERT_OK(get_node(0).unlink_file("/file"));
  std::vector<Epoch> later_snapshots;
  for (const char* name : {"second", "third"}) {
    ASSERT_OK(get_node(0).write_data(file, 0, generate_data(2 * kMiB, 2)));
    ASSERT_OK(get_node(0).synchronize_file(file));
    later_snapshots.push_back(record_snapshot(name));
  }
  get_node(0).close_file(file);
  cluster_->advance_clock(1s);
  EXPECT_EQ(read_dead_list(first).block_count, 3);
  for (const Epoch snapshot : later_snapshots) {
    EXPECT_EQ(read_dead_list(snapshot), DeadList{});
  }
  expect_intact_snapshots(1);
}

TEST_F(SnapshotRetentionTest, KeepsARemovedSharedDirectory) {
  start_cluster();
  create_snapshot("empty");
  destroy_snapshot("empty");
  const FreeSpace space = get_free_space(0);
  ASSERT_OK(get_node(0).create_directory("/shared"));
  share_directory("/shared");
  for (size_t index = 0; index < 600; ++index) {
    ASSERT_OK(get_node(index % 3).write_file(fmt::format("/shared/{:0>200}", index), "data"));
    if (index % 200 == 5) {
      record_snapshot(fmt::format("after-{}", index));
    }
  }
  remove_tree("/shared", 1);
  create_files("/reuse", 1000, "other");
  remove_tree("/reuse");
  for (const char* name : {"after-205", "after-405", "after-5"}) {
    wait_for_cleanup();
    expect_intact_snapshots(2);
    destroy_snapshot(name);
  }
  EXPECT_TRUE(wait_for_free_space(0, space));
}

TEST_F(SnapshotRetentionTest, FreedBucketOutlivesItsCopies) {
  start_cluster();
  ASSERT_OK(get_node(0).create_directory("/directory"));
  create_snapshot("first");
  ASSERT_OK(get_node(0).write_file("/directory/file", ""));
  create_snapshot("second");
  ASSERT_OK(get_node(0).unlink_file("/directory/file"));
  record_snapshot("third");
  ASSERT_OK(get_node(0).remove_directory("/directory"));
  cluster_->advance_clock(1s);
  for (const char* name : {"second", "first"}) {
    destroy_snapshot(name);
    wait_for_cleanup();
  }
  create_files("/reuse", 100);
  cluster_->advance_clock(2s);
  expect_intact_snapshots(1);
}

TEST_F(SnapshotRetentionTest, ShortLivedSnapshotsLeaveOneCopyAboveAnOldOne) {
  start_cluster();
  const InodeId file = create_written_file("/file", kBlockSize);
  record_snapshot("old");
  const FreeSpace space = get_free_space(0);
  for (size_t index = 0; index < 20; ++index) {
    create_snapshot("backup");
    ASSERT_OK(get_node(0).write_data(file, 0, generate_data(kBlockSize, 2 + index)));
    destroy_snapshot("backup");
    wait_for_cleanup();
  }
  EXPECT_EQ(get_free_space(0).record_count, space.record_count - 2);
  expect_intact_snapshots(1);
}

TEST_F(SnapshotRetentionTest, DestructionTakesNoLockOfAChangedFile) {
  constexpr size_t kFileCount = 500;
  start_cluster();
  create_files("/files", kFileCount, "old");
  create_snapshot("first");
  for (size_t index = 0; index < kFileCount; ++index) {
    ASSERT_OK(get_node(1).write_file(fmt::format("/files/{}", index), "new"));
  }
  wait_for_cleanup();
  const uint64_t inode_count = get_filesystem(1).get_statistics().cached_inode_count;
  ASSERT_GE(inode_count, kFileCount);
  destroy_snapshot("first", 2);
  wait_for_cleanup();
  EXPECT_GE(probes_.get_count("fs.record_copy_freed"), kFileCount);
  EXPECT_EQ(get_filesystem(1).get_statistics().cached_inode_count, inode_count);
}

TEST_F(SnapshotRetentionTest, RemovalWaitsForTheDeadListsToTakeItsEntries) {
  constexpr size_t kExtentCount = 9000;
  start_cluster();
  create_fragmented_file("/file", kExtentCount);
  const Epoch snapshot = create_snapshot("first");
  ASSERT_OK(get_node(0).unlink_file("/file"));
  cluster_->advance_clock(3s);
  EXPECT_GT(probes_.get_count("fs.retention_throttled"), 0);
  EXPECT_GT(read_dead_list(snapshot).block_count, kExtentCount);
}

TEST_F(SnapshotRetentionTest, ZeroedRangeGetsNewBlocksForItsWritesInPlace) {
  start_cluster({.disk = {.size = 64 * kMiB}});
  const InodeId file = create_written_file("/file", 2 * kMiB);
  record_snapshot("first");
  const RangeChange zeroing{.size = kMiB, .allocates_space = true, .zeroes_data = true};
  ASSERT_OK(change_range(file, zeroing));
  EXPECT_EQ(require_value(get_node(0).get_attributes(file)).allocated_size, 2 * kMiB);
  fill_volume();
  create_snapshot("second");
  ASSERT_OK(get_node(0).upgrade());  // The overwrite is the first change of this daemon.
  const std::string data = generate_data(kMiB, 2);
  ASSERT_OK(get_node(0).write_data(file, 0, data));

  EXPECT_EQ(get_error_code(get_node(0).write_data(file, kMiB, data)), ENOSPC);
  EXPECT_EQ(get_error_code(change_range(file, {kMiB, kMiB, true, true})), ENOSPC);
  EXPECT_TRUE(
      has_content(get_node(1).read_file("/file"), data + generate_data(2 * kMiB, 1).substr(kMiB)));
  expect_intact_snapshots(1);
}

// A new daemon has no spare record, so a change without an admission would fail a check.
TEST_P(SeededRetentionTest, EachChangeCanBeTheFirstOfItsDaemon) {
  start_cluster({.node_count = 2, .seed = GetParam()});
  const InodeId file = require_value(get_node(0).create_file("/file"));
  ASSERT_OK(change_range(file, {.size = kMiB, .allocates_space = true}));
  change_tree(60);
  record_snapshot("first");
  ASSERT_OK(get_node(0).upgrade());
  ASSERT_OK(change_range(file, {.size = kMiB, .allocates_space = true, .extends_file = true}));
  for (size_t index = 0; index < 20; ++index) {
    create_snapshot(fmt::format("snapshot-{}", index));
    ASSERT_OK(get_node(1).upgrade());
    while (!apply_random_change(get_node(1))) {
    }
  }
  expect_intact_snapshots(0);
}

TEST_F(SnapshotRetentionTest, FullVolumeKeepsExecutedStoresAndAdmitsNoFurtherPage) {
  start_cluster({.disk = {.size = 64 * kMiB}});
  const InodeId file = create_written_file("/file", 2 * kMiB);
  SimulatedNode& node = get_node(0);
  Filesystem& mount = node.get_mount();
  ASSERT_OK(node.run_task(mount.pin_file(file)));
  ASSERT_OK(node.run_task(get_filesystem(0).reserve_range(file, 0, kMiB)));
  record_snapshot("first");
  fill_volume();
  const std::string data = generate_data(kMiB, 2);
  EXPECT_OK(node.run_task(mount.write(file, 0, as_bytes(data), {.is_store = true})));
  EXPECT_EQ(get_error_code(node.run_task(get_filesystem(0).reserve_range(file, kMiB, kMiB))),
            ENOSPC);
  mount.unpin_file(file);
  EXPECT_TRUE(has_content(node.read_data(file, 0, kMiB), data));
  expect_intact_snapshots(1);
}

TEST_F(SnapshotRetentionTest, RemovalsOnAFullVolumeLeaveSpaceForADestruction) {
  constexpr size_t kFileCount = 1200;
  start_cluster({.disk = {.size = 64 * kMiB}});
  for (size_t index = 0; index < 255; ++index) {  // The largest table needs the most blocks.
    create_snapshot(fmt::format("{:0>255}", index));
  }
  create_files("/files", kFileCount, "data");
  fill_volume();
  record_snapshot("first");
  // Each call replaces a retained block with one of the reserve.
  Result<> result;
  for (size_t index = 0; result && index < kFileCount; ++index) {
    const InodeId file = require_value(get_node(0).open_file(fmt::format("/files/{}", index)));
    result = get_node(0).truncate_file(file, 1);
  }
  ASSERT_EQ(get_error_code(result), ENOSPC);
  expect_intact_snapshots(1);
  destroy_snapshot("first", 1);
  wait_for_cleanup();
  ASSERT_OK(get_node(2).unlink_file("/filler"));
  cluster_->advance_clock(2s);
  EXPECT_OK(get_node(2).write_file("/new", generate_data(10 * kMiB, 2)));
}

TEST_F(SnapshotRetentionTest, WaitForADestructionSucceedsWhileAnotherListCannotGrow) {
  start_cluster({.disk = {.size = 320 * kMiB}});
  create_files("/files", 1200, "data");
  const InodeId fragmented = create_interleaved_file(24'000);
  fill_volume();
  create_snapshot("first");
  create_snapshot("second");
  ASSERT_OK(get_node(0).unlink_file("/fragmented"));
  for (size_t index = 0; index < 1200; ++index) {
    const InodeId file = require_value(get_node(0).open_file(fmt::format("/files/{}", index)));
    std::ignore = get_node(0).truncate_file(file, 1);
    get_node(0).close_file(file);
  }
  get_node(0).close_file(fragmented);
  cluster_->advance_clock(10s);
  destroy_snapshot("first");
  SnapshotService& snapshots = get_filesystem(0).get_snapshots();
  ASSERT_EQ(get_error_code(get_node(0).run_task(snapshots.wait_for_cleanup())), ENOSPC);
  EXPECT_OK(get_node(0).run_task(snapshots.wait_for_freed_space()));
}

TEST_F(SnapshotRetentionTest, FreezeOutlastsAReclaimThatItsEntriesThrottle) {
  start_cluster();
  const InodeId file = create_interleaved_file(24'000);
  create_snapshot("first");
  ASSERT_OK(get_node(0).unlink_file("/fragmented"));
  get_node(0).close_file(file);
  ASSERT_TRUE(cluster_->get_simulator().run_until(
      [&] { return probes_.get_count("fs.retention_throttled") > 0; }, 10s));
  PendingCall suspension(get_node(0), get_filesystem(0).suspend_background_changes());
  cluster_->advance_clock(10s);
  EXPECT_TRUE(suspension.is_finished());
  get_filesystem(0).resume_background_changes();
}

class ZeroedRangeTest : public SnapshotRetentionTest {
 protected:
  // Another node allocates all but three quarters of `size` meanwhile. Returns true if the call has
  // either failed without an effect, or zeroed and allocated its whole range.
  bool is_zeroing_atomic(uint64_t size) {
    start_cluster({.disk = {.size = 4 * size}});
    create_written_file("/file", size, 1);
    const std::string content = require_value(get_node(0).read_file("/file"));
    const InodeId file = require_value(get_node(0).open_file("/file"));
    create_snapshot("first");
    const InodeId filler = require_value(get_node(1).create_file("/filler"));
    const uint64_t filler_size = (get_free_space(0).block_count * kBlockSize) - (size * 3 / 4);
    // Both calls pass their check of the free space.
    PendingCall filling(get_node(1), get_node(1).get_mount().change_range(
                                         filler, {.size = filler_size, .allocates_space = true}));
    const int error_code = get_error_code(
        change_range(file, {.size = size, .allocates_space = true, .zeroes_data = true}));
    const int filling_error_code = get_error_code(filling.wait_for_result());
    EXPECT_THAT(error_code, testing::AnyOf(0, ENOSPC));
    EXPECT_TRUE(require_value(get_node(0).read_file("/file")) ==
                (error_code == 0 ? std::string(size, '\0') : content));
    const bool has_hole = require_value(get_node(0).get_attributes("/file")).allocated_size < size;
    EXPECT_TRUE(has_hole || error_code == ENOSPC || filling_error_code == ENOSPC)
        << "the calls did not compete for the space";
    return !has_hole;
  }
};

TEST_F(ZeroedRangeTest, GetsAllBlocksOrHasNoEffectBesideAnotherAllocation) {
  EXPECT_TRUE(is_zeroing_atomic(16 * kMiB));
}

// Expected failure: a known issue. The call succeeds, and leaves a hole.
TEST_F(ZeroedRangeTest, LargeRangeGetsAllBlocksOrHasNoEffect) {
  const bool is_atomic = is_zeroing_atomic(128 * kMiB);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_atomic), "is_atomic");
}

TEST_F(SnapshotRetentionTest, ChangesWithoutFreeRecordsFailUntilADestruction) {
  start_cluster({.disk = {.size = 64 * kMiB}});
  create_files("/files", 2500);
  const auto change_mode = [this](size_t index) -> Result<> {
    SimulatedNode& node = get_node(index % 3);
    const InodeId file = TRY(node.open_file(fmt::format("/files/{}", index)));
    TRY(node.run_task(node.get_mount().set_attributes(file, {.permissions = 0600})));
    return {};
  };
  record_snapshot("first");
  size_t index = 0;
  while (change_mode(index)) {
    ++index;
  }
  ASSERT_EQ(get_error_code(change_mode(index)), ENOSPC);
  EXPECT_LE(get_free_space(0).record_count, 3 * 64);
  expect_intact_snapshots(1);
  destroy_snapshot("first", index % 3);
  wait_for_cleanup();
  EXPECT_OK(change_mode(index));
}

TEST_F(SnapshotRetentionTest, LateWriteOfACopyHitsNoLaterOwnerOfItsRecord) {
  start_cluster();
  const InodeId file = create_written_file("/file", kBlockSize, 1);
  record_snapshot("first");
  const VolumeId volume_id = cluster_->get_superblock().volume_id;
  const auto is_copy = [volume_id](uint64_t offset, ByteSpan data) {
    return is_record_copy(decode_metadata(data, volume_id, offset).value_or(Metadata{}).type);
  };
  get_disk().hold_write(get_node(1).get_host(), {PathFailure::kDiskLoss, is_copy});
  ASSERT_OK(get_node(1).write_data(file, 0, "new"));
  cluster_->advance_clock(2s);
  kill_node(1);
  expect_intact_snapshots(2);
  destroy_snapshot("first");
  wait_for_cleanup();
  create_files("/files", 200, "data");
  record_snapshot("second");
  EXPECT_EQ(get_disk().release_writes(), 1);
  expect_intact_snapshots(2);
}

TEST_P(SeededRetentionTest, OverwriteOnAFullVolumeChangesNoConcurrentSnapshot) {
  start_small_cluster();
  const InodeId file = create_written_file("/file", kMiB);
  fill_volume();
  std::set<std::string> versions{generate_data(kMiB, 1)};
  PendingCall creation(get_node(1), rollfs::create_snapshot(get_node(1), "first"),
                       100ms + generate_delay(50ms));
  Result<> result;
  while (result) {
    const std::string data = generate_data(kMiB, 1 + versions.size());
    versions.insert(data);
    result = get_node(0).write_data(file, 0, data);
    ASSERT_LT(versions.size(), 200);
  }
  EXPECT_EQ(get_error_code(result), ENOSPC);
  ASSERT_OK(creation.wait_for_result());
  EXPECT_GT(probes_.get_count("fs.overwrite_moved_back"), 0);
  const std::string content = require_value(get_node(2).read_file("/file"));
  EXPECT_TRUE(versions.contains(content));
  EXPECT_TRUE(has_content(get_node(2).read_file("/.snapshots/first/file"), content));
}

TEST_P(SeededRetentionTest, CleanupResumesAfterEachKindOfInterruption) {
  start_cluster({.seed = GetParam()});
  create_snapshot("empty");
  destroy_snapshot("empty");
  const FreeSpace space = get_free_space(0);
  create_files("/old", 200, "old");
  record_snapshot("first");
  create_files("/new", 400, "new");
  record_snapshot("second");
  remove_tree("/old", 1);
  remove_tree("/new", 2);
  for (const char* name : {"second", "first"}) {
    cluster_->advance_clock(generate_below(2) * 6s);  // The entries are in tables or in lists.
    destroy_snapshot(name, generate_below(3));
    cluster_->advance_clock(generate_delay(40ms));
    const size_t victim = generate_below(3);
    if (const uint64_t kind = GetParam() % 4; kind == 0) {
      crash_and_restart_cluster();
    } else if (kind == 1) {
      ASSERT_OK(get_node(victim).upgrade());
    } else {
      kind == 2 ? kill_node(victim) : require_value(get_node(victim).stop());
      cluster_->advance_clock(10s);
      ASSERT_OK(get_node(victim).start());
    }
    expect_intact_snapshots(victim);
  }
  EXPECT_TRUE(wait_for_free_space(0, space));
}

TEST_P(SeededRetentionTest, DestructionInRandomOrderFreesAllCopies) {
  start_cluster({.seed = GetParam(), .disk = {.sector_size = GetParam() % 4 == 0 ? 4096U : 512U}});
  for (size_t index = 0; index < 10; ++index) {
    change_tree(generate_below(30));
    record_snapshot(fmt::format("snapshot-{}", index));
    if (generate_below(3) == 0) {
      destroy_random_snapshot();
    }
  }
  while (!images_.empty()) {
    change_tree(generate_below(10));
    expect_intact_snapshots(generate_below(3));
    destroy_random_snapshot();
  }
  expect_no_retention();
}

TEST_P(SeededRetentionTest, DestructionSucceedsWhileChangesExhaustTheVolume) {
  start_cluster({.seed = GetParam(), .disk = {.size = 64 * kMiB}});
  change_tree(60);
  get_node(0).close_file(create_written_file("/spare", 2 * kMiB));
  fill_volume();
  ASSERT_OK(get_node(0).unlink_file("/spare"));
  size_t refusal_count = 0;
  for (size_t round = 0; round < 12; ++round) {
    record_snapshot(fmt::format("snapshot-{}", round));
    for (size_t index = 0; index < 150; ++index) {
      SimulatedNode& node = get_node(generate_below(3));
      const Result<> result = index % 50 == 0
                                  ? node.write_file("/large", generate_data(kMiB, index))
                                  : apply_random_change(node);
      ASSERT_THAT(get_error_code(result),
                  testing::Not(testing::AnyOf(ETIMEDOUT, EIO, kErrorCorrupt)));
      refusal_count += get_error_code(result) == ENOSPC ? 1 : 0;
    }
    expect_intact_snapshots(generate_below(3));
    while (!images_.empty() && (generate_below(2) == 0 || get_free_space(0).record_count < 200)) {
      destroy_random_snapshot();
    }
  }
  EXPECT_GT(refusal_count, 0);
  while (!images_.empty()) {
    destroy_random_snapshot();
  }
  expect_no_retention();
}

// The parameter is the number of nodes that share the directory.
class SnapshotScratchCostTest : public SnapshotRetentionTest,
                                public testing::WithParamInterface<size_t> {
 protected:
  static constexpr size_t kFileCount = 2000;

  struct Cost {
    uint64_t message_count = 0;
    uint64_t command_count = 0;
    uint64_t written_size = 0;
  };

  void use_scratch_files(size_t count) {
    for (size_t index = 0; index < count; ++index) {
      SimulatedNode& node = get_node(index % GetParam());
      const std::string path =
          fmt::format("/scratch/{:0>{}}", file_count_++, 1 + name_random_() % 250);
      const InodeId file = require_value(node.create_file(path));
      require_value(node.unlink_file(path));
      require_value(node.write_data(file, 0, data_));
      node.close_file(file);
      cluster_->advance_clock(1ms);
    }
  }

  Cost get_total_cost() {
    const DiskStatistics disk = get_disk().get_statistics();
    return {count_lock_messages(), disk.read_count + disk.write_count, disk.written_bytes};
  }

  Cost measure_cost(size_t snapshot_count) {
    start_cluster({.node_count = 4, .seed = list_seeds().front()});
    name_random_.seed(list_seeds().front());
    require_value(get_node(0).create_directory("/scratch"));
    for (size_t index = 0; index < GetParam(); ++index) {
      require_value(get_node(index).open_file("/scratch"));
    }
    for (size_t index = 0; index < 24; ++index) {
      use_scratch_files(40);
      if (index < snapshot_count) {
        create_snapshot(fmt::format("snapshot-{}", index));
      }
    }
    use_scratch_files(3000);  // Includes the copies of the directory, and their dead list.
    const ProbeCounter probes;
    const Cost before = get_total_cost();
    use_scratch_files(kFileCount);
    const Cost after = get_total_cost();
    EXPECT_EQ(probes.get_count("fs.record_copied") + probes.get_count("fs.record_retained"), 0);
    return {after.message_count - before.message_count, after.command_count - before.command_count,
            after.written_size - before.written_size};
  }

 private:
  std::string data_ = generate_data(40'000, 1);
  size_t file_count_ = 0;
  // With log entries of one size, each checkpoint would follow the same call.
  std::minstd_rand name_random_;
};

INSTANTIATE_TEST_SUITE_P(Writers, SnapshotScratchCostTest, testing::Values(1, 4));

// The tolerances are for the timers and the masters of the name locks, which differ between runs.
TEST_P(SnapshotScratchCostTest, IsTheSameWith24Snapshots) {
  const Cost expected = measure_cost(0);
  const Cost actual = measure_cost(24);
  EXPECT_LE(actual.message_count, expected.message_count * 103 / 100);
  EXPECT_LE(actual.command_count, expected.command_count * 101 / 100);
  EXPECT_LE(actual.written_size, expected.written_size * 102 / 100);
}

}  // namespace
}  // namespace rollfs
