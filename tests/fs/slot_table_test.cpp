// Workloads that approach the capacity of a slot table.
#include <numeric>

#include "fs/filesystem_fixture.h"
#include "fs/volume.h"
#include "node/incarnation.h"
#include "rpc/protocol_version.h"
#include "sim/resumption_count.h"

namespace rollfs {
namespace {

class SlotTableTest : public FilesystemTest {
 protected:
  std::vector<InodeId> create_open_orphans(size_t node_index, size_t count) {
    std::vector<InodeId> files;
    while (files.size() < count) {
      files.push_back(require_value(get_node(node_index).create_file("/scratch")));
      require_value(get_node(node_index).unlink_file("/scratch"));
    }
    return files;
  }

  // Node 0 unlinks more files than its table has entries, while node 1 keeps them open.
  std::vector<InodeId> overflow_table() {
    std::vector<InodeId> files = create_open_orphans(0, kOverflowCount);
    for (const InodeId file : files) {
      require_value(get_node(1).run_task(get_node(1).get_mount().add_reference(file)));
      get_node(0).close_file(file);
    }
    return files;
  }

  static constexpr size_t kOverflowCount = 64'000;
};

TEST_F(SlotTableTest, OrphansAreFreedAfterAnAdoptionThatExceedsTheTable) {
  constexpr size_t kOrphanCount = 26'000;
  start_cluster({.node_count = 2, .disk = {.size = 2 * kGiB}});
  const FreeSpace empty_space = get_free_space(0);
  std::vector<InodeId> files = create_open_orphans(1, kOrphanCount);
  for (const InodeId file : files) {
    ASSERT_OK(get_node(0).run_task(get_node(0).get_mount().add_reference(file)));
  }
  std::ranges::copy(create_open_orphans(0, kOrphanCount), std::back_inserter(files));
  kill_node(1);
  cluster_->advance_clock(2s);
  EXPECT_GT(probes_.get_count("fs.slot_table_extended"), 0);
  ASSERT_OK(get_node(0).write_file("/file", "data"));
  ASSERT_OK(get_node(0).unlink_file("/file"));

  for (const InodeId file : files) {
    get_node(0).close_file(file);
  }
  EXPECT_TRUE(wait_for_free_space(0, empty_space));
}

TEST_F(SlotTableTest, ShrinksAndGrowsAgainAroundTheRemainingOrphans) {
  start_cluster({.node_count = 2, .disk = {.size = 2 * kGiB}});
  const FreeSpace empty_space = get_free_space(0);
  std::vector<InodeId> remaining_files;
  for (int round = 0; round < 2; ++round) {
    size_t index = 0;
    for (const InodeId file : create_open_orphans(0, kOverflowCount)) {
      if (++index % 100 == 0) {
        remaining_files.push_back(file);
      } else {
        get_node(0).close_file(file);
      }
    }
    cluster_->advance_clock(30s);
  }
  for (size_t index = 0; index < remaining_files.size(); index += 2) {
    get_node(0).close_file(remaining_files[index]);
  }
  cluster_->advance_clock(1s);
  kill_node(0);
  EXPECT_TRUE(wait_for_free_space(1, empty_space));
}

TEST_F(SlotTableTest, GrowsIntoTheReserveIfEveryInodeIsUsed) {
  start_cluster({.node_count = 1});
  const FreeSpace empty_space = get_free_space(0);
  for (int round = 0; round < 2; ++round) {
    ASSERT_OK(get_node(0).create_directory("/files"));
    std::vector<InodeId> files;
    while (const auto file = get_node(0).create_file(fmt::format("/files/{}", files.size()))) {
      files.push_back(*file);
    }
    ASSERT_EQ(get_free_space(0).record_count, 0);
    for (size_t index = 0; index < files.size(); ++index) {
      ASSERT_OK(get_node(0).unlink_file(fmt::format("/files/{}", index)));
    }
    for (const InodeId file : files) {
      get_node(0).close_file(file);
    }
    ASSERT_OK(get_node(0).remove_directory("/files"));
    ASSERT_TRUE(wait_for_free_space(0, empty_space));
    cluster_->advance_clock(3s);
  }
}

// Otherwise the node would be evicted as stuck if the waiting call held a lock.
TEST_F(SlotTableTest, WaitForRoomIsAWaitForOtherNodes) {
  start_cluster({.node_count = 1});
  SimulatedNode& node = get_node(0);
  LockManager& locks = node.get_daemon().find_incarnation()->get_locks();
  std::vector<InodeId> files;
  while (files.size() < 45'000) {
    files.push_back(require_value(node.create_file(fmt::format("/{}", files.size()))));
  }
  std::vector<LockGuard> guards;  // They keep the table from growing.
  guards.reserve(cluster_->get_superblock().group_count);
  for (GroupIndex group = 0; group < cluster_->get_superblock().group_count; ++group) {
    guards.push_back(require_value(node.run_task(
        locks.acquire(make_lock_name(LockType::kGroup, group), LockMode::kExclusive))));
  }
  for (size_t index = 0; probes_.get_count("fs.slot_table_congested") == 0; ++index) {
    ASSERT_LT(index, files.size());
    const std::string name = std::to_string(index);
    const PendingCall call(node, node.get_mount().unlink(kRootInode, name));
    ASSERT_TRUE(cluster_->get_simulator().run_until(
        [&] { return call.is_finished() || probes_.get_count("fs.slot_table_congested") > 0; },
        10s));
  }
  EXPECT_THAT(locks.take_wait_snapshot().remote_waits,
              testing::Contains(testing::Field(&WaitRecord::name, LockName{})));
  guards.clear();
  cluster_->advance_clock(5s);
}

TEST_F(SlotTableTest, GrowsWithItsOrphans) {
  start_cluster({.node_count = 2, .disk = {.size = 2 * kGiB}});
  const FreeSpace empty_space = get_free_space(0);
  const std::vector<InodeId> files = overflow_table();
  ASSERT_OK(get_node(0).write_file("/file", "data"));
  ASSERT_OK(get_node(0).unlink_file("/file"));

  for (const InodeId file : files) {
    get_node(1).close_file(file);
  }
  EXPECT_TRUE(wait_for_free_space(0, empty_space));
}

TEST_F(SlotTableTest, ExtendedTableIsAdopted) {
  start_cluster({.node_count = 2, .disk = {.size = 2 * kGiB}});
  const FreeSpace empty_space = get_free_space(0);
  const std::vector<InodeId> files = overflow_table();
  kill_node(0);
  ASSERT_TRUE(cluster_->wait_until(
      [&] { return get_node(1).get_status().filesystem.orphan_count == kOverflowCount; }, 30s));
  ASSERT_OK(get_node(1).write_data(files.back(), 0, "data"));

  for (const InodeId file : files) {
    get_node(1).close_file(file);
  }
  EXPECT_TRUE(wait_for_free_space(1, empty_space));
}

TEST_F(SlotTableTest, ExtendedTableSurvivesAPowerLoss) {
  start_cluster({.node_count = 1, .disk = {.size = 2 * kGiB}});
  const FreeSpace empty_space = get_free_space(0);
  create_open_orphans(0, kOverflowCount);
  ASSERT_OK(get_node(0).synchronize_file(kRootInode));
  cluster_->kill_all_nodes();
  cluster_->get_disk().inject_power_loss();
  EXPECT_OK(cluster_->run_fsck());
  ASSERT_OK(cluster_->start_all_nodes());
  EXPECT_TRUE(wait_for_free_space(0, empty_space));
}

TEST_F(SlotTableTest, OrphansOfADeadNodeDoNotThrottleCreation) {
  start_cluster({.node_count = 2});
  ASSERT_OK(get_node(1).create_directory("/private"));
  create_open_orphans(0, 5000);
  ASSERT_OK(get_node(0).write_file("/committed", "data"));
  cluster_->get_disk().set_latency(20ms, 1ms);
  get_node(0).kill();
  ASSERT_TRUE(cluster_->wait_until(
      [&] { return get_node(1).get_status().filesystem.orphan_count > 3000; }, 30s));
  cluster_->advance_clock(50ms);
  ASSERT_OK(get_node(1).create_file("/private/file"));
  EXPECT_EQ(probes_.get_count("fs.creation_throttled"), 0);
}

TEST_F(SlotTableTest, WakeupsOfAReclaimAreLinearInItsOrphans) {
  start_cluster({.node_count = 2});
  const auto count_wakeups_per_orphan = [&](int64_t orphan_count) {
    const std::vector<InodeId> files = create_open_orphans(0, orphan_count);
    for (const InodeId file : files) {
      require_value(get_node(1).run_task(get_node(1).get_mount().add_reference(file)));
      get_node(0).close_file(file);
    }
    const int64_t start_count = get_resumption_count();
    for (const InodeId file : files) {
      get_node(1).close_file(file);
    }
    EXPECT_TRUE(cluster_->wait_until(
        [&] { return get_node(0).get_status().filesystem.orphan_count == 0; }, kReclaimTimeout));
    return (get_resumption_count() - start_count) / orphan_count;
  };
  const int64_t small_reclaim_count = count_wakeups_per_orphan(500);
  EXPECT_LE(count_wakeups_per_orphan(8000), 2 * small_reclaim_count);
}

// The freed blocks merge with ranges all over the table, which is as large as the log.
TEST_F(SlotTableTest, FreesAFileThatWasWrittenInRandomOrder) {
  start_cluster(
      {.node_count = 1,
       .seed = 0,
       .mount = {.filesystem = {.cache_size = 4 * kMiB, .durability = DurabilityMode::kClose}}});
  SimulatedNode& node = get_node(0);
  const FreeSpace empty_space = get_free_space(0);
  std::vector<uint64_t> blocks(120'000);
  std::iota(blocks.begin(), blocks.end(), 0);
  for (size_t index = 1; index < blocks.size(); ++index) {
    std::swap(blocks[index],
              blocks[cluster_->get_simulator().get_random().generate_below(index + 1)]);
  }
  const InodeId file = require_value(node.create_file("/file"));
  ASSERT_OK(node.run_task(node.get_mount().open_descriptor(file, DescriptorMode::kWrite)));
  const std::string data(kBlockSize, 'x');
  for (const uint64_t block : blocks) {
    ASSERT_OK(node.write_data(file, block * kBlockSize, data));
  }
  node.get_mount().close_descriptors(file);
  node.close_file(file);
  ASSERT_OK(node.unlink_file("/file"));
  EXPECT_TRUE(wait_for_free_space(0, empty_space));
}

}  // namespace
}  // namespace rollfs
