// Faults that strike while the cluster recovers from another one, and faults of the disk alone.
#include "fs/filesystem_fixture.h"

namespace rollfs {
namespace {

class CrashRecoveryTest : public SeededFilesystemTest {
 protected:
  static constexpr size_t kFileCount = 20;

  static std::string get_path(size_t index) { return fmt::format("/file-{}", index); }

  void write_files(size_t node_index, uint64_t version) {
    for (size_t index = 0; index < kFileCount; ++index) {
      require_value(get_node(node_index).write_file(get_path(index), get_data(index, version)));
    }
  }

  void expect_files(size_t node_index, uint64_t version) {
    for (size_t index = 0; index < kFileCount; ++index) {
      EXPECT_TRUE(
          has_content(get_node(node_index).read_file(get_path(index)), get_data(index, version)))
          << get_path(index);
    }
  }

  // Tests `condition` after every step of the simulator.
  bool run_until(const std::function<bool()>& condition) {
    return cluster_->get_simulator().run_until(condition, 30s);
  }

  Result<size_t> find_replayer() {
    for (size_t index = 0; index < cluster_->get_node_count(); ++index) {
      const NodeStatus status = get_node(index).get_status();
      if (status.id &&
          std::ranges::count(status.view->recoveries, *status.id, &PendingRecovery::replayer) > 0) {
        return index;
      }
    }
    return make_error(ENOENT, "no node replays a log");
  }

 private:
  static std::string get_data(size_t index, uint64_t version) {
    return generate_data(5000, (version * kFileCount) + index);
  }
};

INSTANTIATE_TEST_SUITE_P(Seed, CrashRecoveryTest, testing::Range<uint64_t>(1, 5),
                         testing::PrintToStringParamName());

// Nothing is replayed, so the home writes behind a lock release and a log trim must be durable.
TEST_P(CrashRecoveryTest, PowerLossOfTheDiskAloneLosesNothing) {
  start_cluster({.seed = GetParam()});
  const std::vector<ReservationKey> keys = cluster_->get_disk().get_registered_keys();
  write_files(0, 1);
  expect_files(1, 1);  // Node 0 writes the inodes home.
  cluster_->get_disk().inject_power_loss();
  expect_files(2, 1);

  write_files(0, 2);
  cluster_->advance_clock(2s);  // Node 0 trims its log.
  cluster_->get_disk().inject_power_loss();
  expect_files(1, 2);
  EXPECT_EQ(cluster_->get_disk().get_registered_keys(), keys);
}

// The late writes of the first replayer would overwrite what the survivors write afterward.
TEST_P(CrashRecoveryTest, ReplayerThatResumesAfterItsReplacementChangesNothing) {
  start_cluster({.node_count = 4, .seed = GetParam()});
  write_files(3, 1);
  get_node(3).kill();
  ASSERT_TRUE(run_until([&] { return find_replayer().has_value(); }));
  const size_t replayer = require_value(find_replayer());
  const size_t survivor = (replayer + 1) % 3;
  ASSERT_TRUE(run_until([&] {
    const Quarantine quarantine = get_node(replayer).get_status().view->quarantine;
    return !quarantine.is_empty() && !quarantine.redirections.front().is_moving();
  }));
  get_node(replayer).set_write_delay({cluster_->get_superblock().get_slot_header_offset(0), 50ms});
  cluster_->advance_clock(20ms);  // Some sectors are at home, and the others are about to follow.
  ASSERT_OK(cluster_->fence_node(replayer));
  expect_files(survivor, 1);
  EXPECT_EQ(probes_.get_count("membership.replayer_replaced"), 1);

  write_files(survivor, 2);
  cluster_->advance_clock(2s);
  const uint64_t fenced_count = cluster_->get_disk().get_statistics().fenced_command_count;
  get_node(replayer).set_paused(false);
  ASSERT_OK(cluster_->wait_until_stable());
  EXPECT_GT(cluster_->get_disk().get_statistics().fenced_command_count, fenced_count + 1);
  expect_files(replayer, 2);
}

// The last coordinator keeps the reservation. Without one, the disk would accept every write.
TEST_P(CrashRecoveryTest, FencedNodeCannotWriteAfterEveryMemberHasLeft) {
  start_cluster({.node_count = 2, .seed = GetParam()});
  write_files(1, 1);  // The next checkpoint of node 1 would write these inodes home.
  ASSERT_OK(cluster_->fence_node(1));
  write_files(0, 2);
  ASSERT_OK(get_node(0).stop());
  EXPECT_TRUE(cluster_->get_disk().get_reservation_key());

  const uint64_t digest = cluster_->get_disk().compute_digest();
  get_node(1).set_paused(false);
  ASSERT_TRUE(run_until([&] { return !get_node(1).is_serving(); }));
  cluster_->advance_clock(10ms);
  EXPECT_EQ(cluster_->get_disk().compute_digest(), digest);
  ASSERT_OK(cluster_->wait_until_stable());
  expect_files(1, 2);
}

// The admitting view makes the node a master before it has a heartbeat or an open log.
TEST_P(CrashRecoveryTest, SurvivesTheDeathOfANodeAtEveryStepOfItsJoin) {
  start_cluster({.node_count = 3, .seed = GetParam()});
  ASSERT_OK(get_node(2).stop());
  bool has_joined = false;
  for (uint64_t step = 1; !has_joined; ++step) {
    write_files(0, step);
    {
      const PendingCall start(get_node(2), get_node(2).run_start());
      cluster_->advance_clock(step * 700us);
      has_joined = start.is_finished();
    }
    get_node(2).kill();
    expect_files(1, step);
    ASSERT_OK(cluster_->wait_until_stable());
    cluster_->advance_clock(has_joined ? 0s : 5s);
    get_node(2).get_options().mount.name = fmt::format("node2-{}", step);  // Avoids the backoff.
  }
  EXPECT_GT(probes_.get_count("membership.evicted.process_dead"), 1);
}

TEST_P(CrashRecoveryTest, CrashWithAFullLogLosesNoAcknowledgedWrite) {
  start_cluster({.node_count = 2, .seed = GetParam()});
  const uint64_t log_size = cluster_->get_superblock().log_size;
  get_node(1).set_write_delay({cluster_->get_superblock().get_group_offset(0), 2s});
  const InodeId file = require_value(get_node(1).create_file("/file"));
  std::string content;
  while (probes_.get_count("wal.log_full") == 0) {
    ASSERT_LT(content.size(), log_size);
    const std::string data = generate_data(100, content.size());
    ASSERT_OK(get_node(1).append_data(file, data));
    content += data;
  }
  get_node(1).kill();
  cluster_->get_disk().inject_power_loss();
  EXPECT_TRUE(has_content(get_node(0).read_file("/file"), content));
}

TEST_P(CrashRecoveryTest, ReclaimOfALargeFileThatACrashInterruptsIsFinishedByAnotherNode) {
  start_cluster({.seed = GetParam()});
  const FreeSpace empty_space = get_free_space(2);
  const InodeId file = require_value(get_node(0).create_file("/file"));
  for (uint64_t index = 0; index < 2500; ++index) {
    ASSERT_OK(get_node(0).write_data(file, 2 * index * kBlockSize, "extent"));
  }
  ASSERT_OK(get_node(0).synchronize_file(file));
  get_node(0).close_file(file);
  const FreeSpace initial_space = get_free_space(2);

  cluster_->get_disk().set_latency(50ms, 1ms);  // Reading the leaves spans several commits.
  ASSERT_OK(get_node(1).unlink_file("/file"));
  ASSERT_TRUE(cluster_->wait_until(
      [&] { return get_free_space(2).block_count > initial_space.block_count + 100; }, 30s));
  ASSERT_EQ(get_node(1).get_status().filesystem.orphan_count, 1);
  get_node(1).kill();
  cluster_->get_disk().set_latency(200us, 200us);

  EXPECT_TRUE(wait_for_free_space(2, empty_space));
  EXPECT_EQ(probes_.get_count("fs.orphan_adopted"), 1);
}

}  // namespace
}  // namespace rollfs
