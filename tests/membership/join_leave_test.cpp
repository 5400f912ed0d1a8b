// Joins, leaves, version negotiation and cold starts.
#include "membership/messages.h"
#include "membership/shard_assignment.h"
#include "membership/volume_state.h"
#include "support/result_matchers.h"
#include "test_cluster.h"

namespace rollfs {
namespace {

using testing::HasSubstr;

Result<Bytes> call_coordinator(TestCluster& cluster, Bytes request) {
  const auto messenger = TRY(Messenger::create(cluster.get_tool_environment(),
                                               cluster.get_superblock().secret, {"tool", 0}));
  return cluster.run_tool(
      messenger->call(cluster.get_node(0).options.address, std::move(request), 3s));
}

void start_all(TestCluster& cluster) {
  for (const size_t index : cluster.get_all_indexes()) {
    cluster.start_node(index);
  }
}

void kill_all(TestCluster& cluster) {
  for (const size_t index : cluster.get_all_indexes()) {
    cluster.kill_node(index);
  }
}

void expect_clean_simultaneous_leave(TestCluster& cluster, Duration timeout) {
  const std::vector<size_t> indexes = cluster.get_all_indexes();
  for (const size_t index : indexes) {
    cluster.start_leave(index);
  }
  const auto has_left = [&](size_t index) { return !cluster.get_node(index).incarnation; };
  ASSERT_TRUE(cluster.wait_until([&] { return std::ranges::all_of(indexes, has_left); }, timeout));
  for (const size_t index : indexes) {
    EXPECT_OK(*cluster.get_node(index).leave_result);
  }
  const View view = cluster.read_view();
  EXPECT_TRUE(view.is_clean_shutdown());
  EXPECT_EQ(cluster.get_disk().get_reservation_key(), view.writer_key);
  EXPECT_THAT(cluster.get_disk().get_registered_keys(), testing::ElementsAre(view.writer_key));
}

TEST(JoinTest, FirstNodeCoordinatesAndHoldsLease) {
  TestCluster cluster;
  const Duration start_time = cluster.get_time();
  ASSERT_OK(cluster.join_node(0));
  EXPECT_LT(cluster.get_time() - start_time, 100ms);
  TestNode& node = cluster.get_node(0);
  EXPECT_EQ(cluster.get_view(0), cluster.read_view());
  EXPECT_EQ(cluster.get_view(0).coordinator, node.get_id());
  EXPECT_EQ(cluster.get_disk().get_reservation_key(), node.get_membership().get_reservation_key());
  cluster.run_for(1min);
  const Duration lease =
      node.get_membership().get_lease_expiry() - node.process.get_environment().loop.get_time();
  EXPECT_GT(lease, 2400ms);
  EXPECT_LE(lease, 3s);
}

TEST(JoinTest, ReusesLowestFreeSlotAndKeepsRegistrations) {
  TestCluster cluster({.node_count = 4});
  ASSERT_OK(cluster.join_all());
  const NodeId old_id = cluster.get_node(1).get_id();
  ASSERT_OK(cluster.leave_node(2));
  ASSERT_OK(cluster.leave_node(1));
  EXPECT_EQ(cluster.read_view().registered_nodes.size(), 4);
  ASSERT_OK(cluster.join_node(2));
  EXPECT_EQ(cluster.get_node(2).get_id().slot, 1);
  EXPECT_GT(cluster.get_node(2).get_id().incarnation, old_id.incarnation);
  EXPECT_TRUE(cluster.get_replays().empty());
}

TEST(JoinTest, RefusesUnsupportedVersionWithoutTrace) {
  for (const bool is_cluster_running : {false, true}) {
    TestCluster cluster;
    if (is_cluster_running) {
      ASSERT_OK(cluster.join_node(0));
    }
    const View view = cluster.read_view();
    const std::vector<ReservationKey> keys = cluster.get_disk().get_registered_keys();
    const uint64_t digest = cluster.get_disk().compute_digest();
    cluster.get_node(1).options.supported_versions = {{2, 0}, {2, 1}};
    const Result<> joined = cluster.join_node(1);
    ASSERT_EQ(get_error_code(joined), EPROTONOSUPPORT);
    EXPECT_THAT(joined.error().message, testing::AllOf(HasSubstr("1.0"), HasSubstr("2.0, 2.1")));
    EXPECT_EQ(cluster.read_view(), view);
    EXPECT_EQ(cluster.get_disk().get_registered_keys(), keys);
    EXPECT_EQ(cluster.get_disk().compute_digest(), digest);
  }
}

TEST(JoinTest, NewerFirstNodeKeepsActiveVersion) {
  TestCluster cluster;
  cluster.get_node(0).options.supported_versions = {{1, 0}, {1, 1}};
  ASSERT_OK(cluster.join_all());
  EXPECT_EQ(cluster.get_view(0).active_version, (ProtocolVersion{1, 0}));
  EXPECT_EQ(cluster.get_view(2).registered_nodes.front().supported_versions.size(), 2);
}

TEST(JoinTest, CoordinatorValidatesRequests) {
  TestCluster cluster;
  ASSERT_OK(cluster.join_node(0));
  const View view = cluster.read_view();
  const auto request_join = [&](const Member& candidate) {
    return call_coordinator(cluster, encode_membership_message(JoinRequest{candidate}, {1, 0}));
  };
  Member candidate{.reservation_key = 77,
                   .host = "tool",
                   .software_version = "1.3.0",
                   .supported_versions = {{1, 0}}};
  EXPECT_EQ(get_error_code(request_join(candidate)), kErrorFenced);
  ASSERT_OK(cluster.run_tool(cluster.get_tool_disk().register_key(77)));
  EXPECT_THAT(request_join(candidate).error().message, HasSubstr("every node to 1.3.1 first"));
  candidate.software_version = "1.3.1";
  candidate.supported_versions = {{2, 0}};
  EXPECT_EQ(get_error_code(request_join(candidate)), EPROTONOSUPPORT);
  EXPECT_EQ(get_error_code(call_coordinator(cluster, Bytes(3))), EBADMSG);
  EXPECT_EQ(cluster.read_view(), view);

  // A node that repeats its request, because the response was lost, is admitted once.
  candidate.supported_versions = {{1, 0}};
  const Result<Bytes> response = request_join(candidate);
  ASSERT_OK(response);
  EXPECT_EQ(request_join(candidate).value(), *response);
  EXPECT_EQ(cluster.read_view().members.size(), 2);
  // It never writes a heartbeat.
  EXPECT_TRUE(cluster.wait_for_members({0}, 20s));
}

TEST(JoinTest, CoordinatorPreemptsStaleKey) {
  TestCluster cluster;
  ASSERT_OK(cluster.join_node(0));
  ASSERT_OK(cluster.run_tool(cluster.get_tool_disk().register_key(77)));
  EXPECT_TRUE(cluster.wait_until([&] { return !cluster.is_registered(77); }, 75s));
  EXPECT_TRUE(cluster.get_node(0).is_joined());
}

TEST(JoinTest, RejectsOverlongName) {
  TestCluster cluster;
  cluster.get_node(0).options.node_name = std::string(256, 'x');
  EXPECT_EQ(get_error_code(cluster.join_node(0)), EINVAL);
}

TEST(JoinTest, FailsAndUnregistersWhenSlotsAreFull) {
  TestCluster cluster({.slot_count = 2});
  EXPECT_EQ(get_error_code(cluster.join_all()), EUSERS);
  EXPECT_EQ(cluster.get_disk().get_registered_keys().size(), 2);
}

TEST(JoinTest, IsolatedNodeNeverDeposesLiveCoordinator) {
  TestCluster cluster;
  ASSERT_OK(cluster.join_node(0));
  cluster.set_isolated(1, true);
  cluster.get_node(1).options.join_timeout = 30s;
  cluster.start_node(1);
  cluster.run_for(3200ms);
  cluster.get_disk().pause_commands(20s);
  cluster.run_for(40s);
  EXPECT_EQ(get_error_code(cluster.get_node(1).join_result.value()), ETIMEDOUT);
  EXPECT_TRUE(cluster.get_node(0).is_joined());
  EXPECT_EQ(cluster.get_disk().get_registered_keys().size(), 1);
}

TEST(JoinTest, HonoursMasterPreference) {
  TestCluster cluster({.node_count = 4});
  cluster.get_node(1).options.master_preference = MasterPreference::kNever;
  ASSERT_OK(cluster.join_all());
  EXPECT_THAT(count_shards_by_slot(cluster.get_view(2)), testing::ElementsAre(0, 0, 2048, 2048));
}

TEST(LeaveTest, CoordinatorHandsOverWithoutTimeout) {
  TestCluster cluster;
  ASSERT_OK(cluster.join_all());
  cluster.start_leave(0);
  EXPECT_TRUE(cluster.wait_for_members({1, 2}, 100ms));
  EXPECT_OK(cluster.get_node(0).leave_result.value());
  EXPECT_EQ(cluster.get_disk().get_registered_keys().size(), 2);
  EXPECT_TRUE(cluster.get_replays().empty());
}

TEST(LeaveTest, SurvivesDeathOfNamedSuccessor) {
  TestCluster cluster;
  ASSERT_OK(cluster.join_all());
  cluster.kill_node(2, /*is_silent=*/true);
  ASSERT_OK(cluster.leave_node(0));
  EXPECT_EQ(cluster.get_view(1).coordinator.slot, 2);
  EXPECT_TRUE(cluster.wait_for_members({1}, 10s));
}

TEST(LeaveTest, LastLiveMemberRecoversDeadOnesFirst) {
  TestCluster cluster;
  ASSERT_OK(cluster.join_all());
  cluster.kill_node(0);
  cluster.kill_node(2);
  ASSERT_OK(cluster.leave_node(1));
  EXPECT_TRUE(cluster.read_view().is_clean_shutdown());
  EXPECT_EQ(cluster.get_replays().size(), 2);
}

TEST(LeaveTest, IsolatedMemberLeavesThroughDisk) {
  TestCluster cluster;
  ASSERT_OK(cluster.join_all());
  cluster.set_isolated(1, true);
  EXPECT_OK(cluster.leave_node(1));
  EXPECT_TRUE(cluster.get_replays().empty());
}

TEST(LeaveTest, AllNodesStartAndLeaveAtOnce) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    TestCluster cluster({.node_count = 12, .seed = seed});
    for (int round = 0; round < 2; ++round) {
      start_all(cluster);
      ASSERT_TRUE(cluster.wait_for_members(cluster.get_all_indexes(), 2s));
      expect_clean_simultaneous_leave(cluster, 2s);
    }
    EXPECT_TRUE(cluster.get_replays().empty());
  }
}

// A node that releases many locks on a loaded host runs only at intervals.
TEST(LeaveTest, StaggeredLeavesOfSlowNodesAreClean) {
  constexpr size_t kNodeCount = 12;
  for (uint64_t seed = 1; seed <= 50; ++seed) {
    SCOPED_TRACE(seed);
    TestCluster cluster({.node_count = kNodeCount, .seed = seed});
    ASSERT_OK(cluster.join_all());
    Random& random = cluster.get_tool_environment().random;
    const std::vector<size_t> indexes = cluster.get_all_indexes();
    const auto has_left = [&](size_t index) { return !cluster.get_node(index).incarnation; };
    for (int step = 0; step < 100 && !std::ranges::all_of(indexes, has_left); ++step) {
      for (const size_t index : indexes) {
        cluster.get_node(index).process.set_paused(random.generate_below(2) == 0);
        if (random.generate_below(5) == 0) {
          cluster.start_leave(index);
        }
      }
      cluster.run_for(1ms * random.generate_below(2500));
      for (const size_t index : indexes) {
        cluster.get_node(index).process.set_paused(false);
      }
      cluster.run_for(1ms * (5 + random.generate_below(20)));
    }
    for (const size_t index : indexes) {
      EXPECT_OK(cluster.get_node(index).leave_result.value_or(make_error(EINPROGRESS)));
    }
    EXPECT_TRUE(cluster.get_replays().empty());
  }
}

TEST(ScaleTest, ThousandNodesStartAndLeaveAtOnce) {
  TestCluster cluster({.node_count = 1000, .slot_count = 1024});
  start_all(cluster);
  ASSERT_TRUE(cluster.wait_for_members(cluster.get_all_indexes(), 10s));
  const View& view = cluster.get_view(0);
  EXPECT_LT(view.epoch, 50);
  const std::vector<size_t> shard_counts = count_shards_by_slot(view);
  EXPECT_EQ(std::ranges::count(shard_counts, 64), 64);
  EXPECT_EQ(shard_counts[view.coordinator.slot], 0);

  const DiskStatistics before = cluster.get_disk().get_statistics();
  cluster.run_for(1s);
  const DiskStatistics after = cluster.get_disk().get_statistics();
  EXPECT_LT(after.read_bytes - before.read_bytes, 3 * kMiB);
  EXPECT_LT(after.write_count - before.write_count, 2100);
  expect_clean_simultaneous_leave(cluster, 10s);
}

TEST(ColdStartTest, WaitsForSilenceThenReplaysEverySlotInParallel) {
  TestCluster cluster({.node_count = 4, .slot_count = 4});
  ASSERT_OK(cluster.join_all());
  kill_all(cluster);
  const Duration kill_time = cluster.get_time();
  start_all(cluster);
  ASSERT_TRUE(cluster.wait_for_members({0, 1, 2, 3}, 8s));
  ASSERT_EQ(cluster.get_replays().size(), 4);
  EXPECT_GE(cluster.get_replays().front().start_time - kill_time, 5s);
  EXPECT_EQ(cluster.get_replays().front().start_time, cluster.get_replays().back().start_time);
  EXPECT_EQ(cluster.get_disk().get_registered_keys().size(), 4);
}

TEST(ColdStartTest, SlowReplayIsNotPreempted) {
  TestCluster cluster;
  ASSERT_OK(cluster.join_all());
  kill_all(cluster);
  cluster.set_replay_duration(20s);
  start_all(cluster);
  ASSERT_TRUE(cluster.wait_for_members({0, 1, 2}, 30s));
  EXPECT_EQ(cluster.get_replays().size(), 3);
}

TEST(ColdStartTest, ResumesAfterDeathOfStartingNode) {
  TestCluster cluster;
  ASSERT_OK(cluster.join_all());
  kill_all(cluster);
  cluster.start_node(0);
  ASSERT_TRUE(cluster.wait_until([&] { return !cluster.get_replays().empty(); }, 10s));
  cluster.kill_node(0);
  ASSERT_OK(cluster.join_node(1));
  EXPECT_EQ(std::ranges::count(cluster.get_replays(), true, &ReplayRecord::is_finished), 3);
}

TEST(ColdStartTest, ReportsCorruptLogAndKeepsRecoveries) {
  TestCluster cluster;
  ASSERT_OK(cluster.join_all());
  kill_all(cluster);
  cluster.set_replay_error(kErrorCorrupt);
  EXPECT_EQ(get_error_code(cluster.join_node(0)), kErrorCorrupt);
  EXPECT_EQ(cluster.read_view().recoveries.size(), 3);
  EXPECT_TRUE(cluster.get_disk().get_reservation_key().has_value());
}

TEST(ColdStartTest, FallsBackFromTornViewRecord) {
  TestCluster cluster;
  ASSERT_OK(cluster.join_node(0));
  const View view = cluster.read_view();
  ASSERT_OK(cluster.leave_node(0));
  const Superblock& superblock = cluster.get_superblock();
  cluster.get_disk().write_image(superblock.get_view_offset((view.epoch + 1) % 2) + 60, Bytes(40));
  EXPECT_EQ(cluster.read_view(), view);
  EXPECT_OK(cluster.join_node(1));
}

TEST(ColdStartTest, ReportsLossOfBothViewRecords) {
  TestCluster cluster;
  for (const size_t copy_index : {0, 1}) {
    cluster.get_disk().write_image(cluster.get_superblock().get_view_offset(copy_index) + 48,
                                   Bytes(8));
  }
  EXPECT_EQ(get_error_code(cluster.join_node(0)), kErrorCorrupt);
}

TEST(VolumeStateTest, DetectsUseAndTakesOverOnlyUnusedDisk) {
  TestCluster cluster;
  const Environment environment = cluster.get_tool_environment();
  BlockDevice& disk = cluster.get_tool_disk();
  const Superblock& superblock = cluster.get_superblock();
  const auto is_in_use = [&] {
    return cluster.run_tool(is_volume_in_use(environment, disk, superblock)).value();
  };
  EXPECT_FALSE(is_in_use());
  ASSERT_OK(cluster.join_all());
  EXPECT_TRUE(is_in_use());
  EXPECT_EQ(get_error_code(cluster.run_tool(acquire_unused_disk(environment, disk, superblock))),
            EBUSY);
  EXPECT_EQ(cluster.get_disk().get_registered_keys().size(), 3);
  cluster.kill_node(0);
  EXPECT_TRUE(is_in_use());
  kill_all(cluster);
  EXPECT_FALSE(is_in_use());
  ASSERT_OK(cluster.run_tool(acquire_unused_disk(environment, disk, superblock)));
  EXPECT_EQ(cluster.get_disk().get_registered_keys().size(), 1);
}

TEST(VolumeStateTest, ReformattedVolumeMountsAtOnce) {
  TestCluster cluster;
  ASSERT_OK(cluster.join_node(0));
  ASSERT_OK(cluster.leave_node(0));
  BlockDevice& disk = cluster.get_tool_disk();
  const Superblock& superblock = cluster.get_superblock();
  ASSERT_OK(
      cluster.run_tool(acquire_unused_disk(cluster.get_tool_environment(), disk, superblock)));
  EXPECT_EQ(
      get_error_code(cluster.run_tool(write_initial_view(disk, superblock, {1, 0}, {.lease = 1h}))),
      EINVAL);
  ASSERT_OK(cluster.run_tool(write_initial_view(disk, superblock, {1, 0})));
  // The identifier of a new volume invalidates the heartbeats.
  cluster.get_disk().write_image(superblock.get_heartbeat_offset(0), Bytes(superblock.sector_size));
  EXPECT_TRUE(cluster.read_view().registered_nodes.empty());
  cluster.clear_history();
  cluster.start_node(1);
  EXPECT_TRUE(cluster.wait_for_members({1}, 100ms));
}

}  // namespace
}  // namespace rollfs
