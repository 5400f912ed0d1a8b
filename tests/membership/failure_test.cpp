// Failure detection, fencing, recovery and coordinator takeover.
#include <gtest/gtest-spi.h>

#include "membership/shard_assignment.h"
#include "support/probe_counter.h"
#include "support/result_matchers.h"
#include "test_cluster.h"

namespace rollfs {
namespace {

std::vector<size_t> get_survivors(const TestCluster& cluster, size_t victim_index) {
  std::vector<size_t> indexes = cluster.get_all_indexes();
  std::erase(indexes, victim_index);
  return indexes;
}

// Expects that nobody is evicted for `minimum`, and that only `survivors` remain by `maximum`.
void expect_eviction(TestCluster& cluster, const std::vector<size_t>& survivors, Duration minimum,
                     Duration maximum) {
  const std::vector<NodeId> ids = cluster.get_view(survivors.front()).get_member_ids();
  cluster.run_for(minimum);
  EXPECT_EQ(cluster.get_view(survivors.front()).get_member_ids(), ids);
  EXPECT_TRUE(cluster.wait_for_members(survivors, maximum - minimum));
}

void partition_cluster(TestCluster& cluster, size_t first_side_size) {
  for (size_t first = 0; first < first_side_size; ++first) {
    for (size_t second = first_side_size; second < cluster.get_all_indexes().size(); ++second) {
      cluster.set_link_blocked(first, second, true);
      cluster.set_link_blocked(second, first, true);
    }
  }
}

struct VictimCase {
  size_t node_count = 0;
  size_t victim_index = 0;  // Node 0 coordinates.
};

class VictimTest : public testing::TestWithParam<VictimCase> {
 public:
  void SetUp() override { ASSERT_OK(cluster.join_all()); }

  TestCluster cluster{{.node_count = GetParam().node_count}};
  size_t victim_index = GetParam().victim_index;
  TestNode& victim = cluster.get_node(victim_index);
  std::vector<size_t> survivors = get_survivors(cluster, victim_index);
};

INSTANTIATE_TEST_SUITE_P(Sizes, VictimTest,
                         testing::Values(VictimCase{2, 0}, VictimCase{2, 1}, VictimCase{5, 0},
                                         VictimCase{5, 3}));

TEST_P(VictimTest, DeadProcessIsRecoveredWhenItsLeaseExpires) {
  cluster.kill_node(victim_index);
  expect_eviction(cluster, survivors, 0s, 4200ms);
  EXPECT_EQ(cluster.get_replays().size(), 1);
}

TEST_P(VictimTest, SilentNodeIsEvictedAfterSilenceTimeout) {
  cluster.kill_node(victim_index, /*is_silent=*/true);
  expect_eviction(cluster, survivors, 4500ms, 6500ms);
}

TEST_P(VictimTest, NodeWithoutDiskStallsAndIsEvictedAfterPartialFailureTimeout) {
  cluster.get_disk().set_disk_lost(true, victim.host);
  expect_eviction(cluster, survivors, 14s, 17s);
  cluster.get_disk().set_disk_lost(false, victim.host);
  EXPECT_TRUE(cluster.wait_until([&] { return victim.is_fenced; }, 3s));
}

TEST_P(VictimTest, PausedNodeIsFencedAndHasNoLeaseOnResume) {
  victim.process.set_paused(true);
  expect_eviction(cluster, survivors, 4500ms, 6500ms);
  victim.process.set_paused(false);
  const Result<> renewed = cluster.get_simulator().run_task(
      victim.process, victim.get_membership().wait_for_lease_renewal());
  EXPECT_EQ(get_error_code(renewed), kErrorFenced);
  cluster.run_for(1s);
  EXPECT_TRUE(victim.is_fenced);
  EXPECT_TRUE(cluster.wait_for_members(survivors, 0s));
}

TEST_P(VictimTest, ExpiredLeaseStallsWithoutEviction) {
  const uint64_t epoch = cluster.get_view(0).epoch;
  const Duration start_time = cluster.get_time();
  cluster.get_disk().pause_commands(10s, victim.host);
  cluster.run_for(4s);
  EXPECT_OK(cluster.get_simulator().run_task(victim.process,
                                             victim.get_membership().wait_for_lease_renewal()));
  EXPECT_GE(cluster.get_time() - start_time, 10s);
  cluster.run_for(20s);
  EXPECT_EQ(cluster.read_view().epoch, epoch);
}

TEST_P(VictimTest, IsolationEvictsSmallerSideOrKeepsCoordinator) {
  cluster.set_isolated(victim_index, true);
  expect_eviction(cluster, GetParam().node_count == 2 ? std::vector<size_t>{0} : survivors, 6s,
                  13s);
}

TEST(FailureTest, ReplayWaitsForFreshLeaseOnSlowClock) {
  TestCluster cluster({.node_count = 4});
  for (size_t index = 0; index < 3; ++index) {
    ASSERT_OK(cluster.join_node(index));
  }
  // Node 1 is evicted, through `previous_key`, just after a renewal, and never hears of it.
  TestNode& victim = cluster.get_node(1);
  victim.process.set_clock_rate(0.95);
  cluster.get_node(0).process.set_clock_rate(1.05);
  cluster.set_isolated(1, true);
  cluster.get_node(3).options.previous_key = victim.get_membership().get_reservation_key();
  const TimePoint expiry = victim.get_membership().get_lease_expiry();
  cluster.get_simulator().run_until(
      [&] { return victim.get_membership().get_lease_expiry() != expiry; }, 1s);
  victim.process.set_paused(true);
  const ProbeCounter probes;
  ASSERT_OK(cluster.join_node(3));
  EXPECT_EQ(probes.get_count("membership.evicted.replaced"), 1);
  EXPECT_EQ(cluster.get_node(3).get_id().slot, 3);  // Slot 1 awaits recovery.
  EXPECT_EQ(count_shards_by_slot(cluster.get_view(3))[1], 0);
  EXPECT_TRUE(cluster.wait_for_members({0, 2, 3}, 4s));
}

TEST(FailureTest, WholeDiskPauseEvictsNobody) {
  for (uint64_t seed = 1; seed <= 8; ++seed) {
    TestCluster cluster({.node_count = 5, .seed = seed});
    ASSERT_OK(cluster.join_all());
    const uint64_t epoch = cluster.get_view(0).epoch;
    cluster.run_for(static_cast<int64_t>(seed) * 61ms);
    cluster.get_disk().pause_commands(20s);
    // The paths to a disk do not all resume at the same moment.
    cluster.get_disk().pause_commands(23s, cluster.get_node(seed % 2).host);
    cluster.run_for(30s);
    EXPECT_EQ(cluster.read_view().epoch, epoch);
    EXPECT_TRUE(cluster.wait_for_members(cluster.get_all_indexes(), 0s));
  }
}

TEST(FailureTest, PauseOfEveryProcessEvictsNobody) {
  TestCluster cluster;
  ASSERT_OK(cluster.join_all());
  for (const bool is_paused : {true, false}) {
    for (const size_t index : cluster.get_all_indexes()) {
      cluster.get_node(index).process.set_paused(is_paused);
    }
    cluster.run_for(20s);
  }
  EXPECT_TRUE(cluster.wait_for_members({0, 1, 2}, 0s));
}

TEST(FailureTest, OneWayFailureOfCoordinatorLinkEvictsOtherEnd) {
  for (const bool is_outgoing : {false, true}) {
    TestCluster cluster({.node_count = 4});
    ASSERT_OK(cluster.join_all());
    cluster.set_link_blocked(is_outgoing ? 0 : 2, is_outgoing ? 2 : 0, true);
    expect_eviction(cluster, {0, 1, 3}, 6s, 13s);
  }
}

TEST(FailureTest, FailedLinkBetweenMembersEvictsYoungerOne) {
  TestCluster cluster({.node_count = 4});
  ASSERT_OK(cluster.join_all());
  cluster.set_link_blocked(1, 2, true);
  cluster.get_node(1).incarnation->messenger->probe_peer(cluster.get_node(2).get_id());
  expect_eviction(cluster, {0, 1, 3}, 6s, 13s);
}

TEST(FailureTest, PartitionKeepsLargerSideOrCoordinatorSide) {
  const std::map<size_t, std::vector<size_t>> survivors_by_split = {
      {2, {2, 3, 4, 5}}, {3, {0, 1, 2}}, {4, {0, 1, 2, 3}}};
  for (const auto& [first_side_size, survivors] : survivors_by_split) {
    TestCluster cluster({.node_count = 6});
    ASSERT_OK(cluster.join_all());
    partition_cluster(cluster, first_side_size);
    expect_eviction(cluster, survivors, 6s, 13s);
  }
}

TEST(FailureTest, PartitionOfLargeClusterKeepsMajorityWithEveryMaster) {
  TestCluster cluster({.node_count = 140, .slot_count = 140, .timeouts = {250ms, 1s, 2s, 5s}});
  ASSERT_OK(cluster.join_all());
  // Removing the 64 masters and the coordinator would also cover every failed link that is in use.
  partition_cluster(cluster, 72);
  std::vector<size_t> survivors = cluster.get_all_indexes();
  survivors.resize(72);
  expect_eviction(cluster, survivors, 2500ms, 7500ms);
}

TEST(FailureTest, PartitionOfLargeClusterRemovesCoordinatorAndMastersInOneRound) {
  TestCluster cluster({.node_count = 150, .slot_count = 150, .timeouts = {250ms, 1s, 2s, 5s}});
  ASSERT_OK(cluster.join_all());
  // Nodes 65 to 69 use no link that fails.
  partition_cluster(cluster, 70);
  std::vector<size_t> survivors = cluster.get_all_indexes();
  survivors.erase(survivors.begin(), survivors.begin() + 70);
  expect_eviction(cluster, survivors, 2500ms, 7500ms);
}

TEST(FailureTest, MemberCatchesUpOnMissedViews) {
  TestCluster cluster({.node_count = 4});
  ASSERT_OK(cluster.join_all());
  const ProbeCounter probes;
  cluster.set_isolated(1, true);
  ASSERT_OK(cluster.leave_node(3));
  ASSERT_OK(cluster.leave_node(0));
  EXPECT_TRUE(cluster.wait_for_members({1, 2}, 3s));
  EXPECT_GT(probes.get_count("membership.view_catch_up"), 0);
}

TEST(FailureTest, SuccessorResumesUnfinishedRecovery) {
  TestCluster cluster({.node_count = 4});
  ASSERT_OK(cluster.join_all());
  cluster.kill_node(3);
  ASSERT_TRUE(cluster.wait_until([&] { return !cluster.get_view(1).recoveries.empty(); }, 3s));
  cluster.kill_node(0);
  EXPECT_TRUE(cluster.wait_for_members({1, 2}, 6s));
  EXPECT_EQ(cluster.get_replays().size(), 2);
}

TEST(FailureTest, ReplacesPausedReplayerAfterFencingIt) {
  TestCluster cluster({.node_count = 5});
  ASSERT_OK(cluster.join_all());
  cluster.set_replay_duration(2s);
  cluster.kill_node(3, /*is_silent=*/true);
  cluster.kill_node(4, /*is_silent=*/true);
  ASSERT_TRUE(cluster.wait_until([&] { return cluster.get_replays().size() == 2; }, 8s));
  const size_t replayer_index = cluster.get_replays().back().node_index;
  ASSERT_NE(replayer_index, cluster.get_replays().front().node_index);
  const ProbeCounter probes;
  cluster.get_node(replayer_index).process.set_paused(true);
  EXPECT_TRUE(cluster.wait_for_members({0, 2}, 12s));
  EXPECT_EQ(probes.get_count("membership.replayer_replaced"), 1);
}

TEST(FailureTest, SlotAwaitsFailingReplayBeforeReuse) {
  TestCluster cluster({.node_count = 2, .slot_count = 2});
  ASSERT_OK(cluster.join_all());
  cluster.set_replay_error(EIO);
  cluster.kill_node(1);
  cluster.start_node(1);
  cluster.run_for(20s);
  EXPECT_FALSE(cluster.get_node(1).join_result.has_value());
  cluster.set_replay_error(0);
  EXPECT_TRUE(cluster.wait_for_members({0, 1}, 3s));
}

TEST(FailureTest, RecoversEightNodesWithCoordinatorAtOnce) {
  TestCluster cluster({.node_count = 12});
  ASSERT_OK(cluster.join_all());
  for (size_t index = 0; index < 8; ++index) {
    cluster.kill_node(index);
  }
  EXPECT_TRUE(cluster.wait_for_members({8, 9, 10, 11}, 6s));
}

TEST(FailureTest, FlappingNodeRejoinsWithGrowingDelay) {
  TestCluster cluster({.rejoins = true});
  ASSERT_OK(cluster.join_all());
  std::vector<int64_t> delays_in_seconds;
  for (int round = 0; round < 6; ++round) {
    cluster.get_node(2).process.set_paused(true);
    ASSERT_TRUE(cluster.wait_for_members({0, 1}, 7s));
    const Duration resume_time = cluster.get_time();
    cluster.get_node(2).process.set_paused(false);
    ASSERT_TRUE(cluster.wait_for_members({0, 1, 2}, 20s));
    delays_in_seconds.push_back((cluster.get_time() - resume_time) / 1s);
  }
  EXPECT_EQ(delays_in_seconds.front(), 0);
  EXPECT_GE(delays_in_seconds.back(), 15);
  EXPECT_TRUE(std::ranges::is_sorted(delays_in_seconds));
}

TEST(FailureTest, UsesTimeoutsOfVolume) {
  TestCluster cluster({.timeouts = {100ms, 500ms, 1s, 3s}});
  ASSERT_OK(cluster.join_all());
  cluster.kill_node(1, /*is_silent=*/true);
  expect_eviction(cluster, {0, 2}, 900ms, 2s);
}

TEST(CheckerTest, DetectsViolations) {
  TestCluster cluster;
  ASSERT_OK(cluster.join_all());
  EXPECT_NONFATAL_FAILURE(cluster.begin_replay(0, 1), "its owner has a key or a lease");
  cluster.begin_replay(0, 9);
  EXPECT_NONFATAL_FAILURE(cluster.begin_replay(1, 9), "two replayers");

  const auto view = std::make_shared<View>(cluster.get_view(0));
  ++view->writer_key;
  EXPECT_NONFATAL_FAILURE(cluster.check_view(0, view), "two views with epoch");
  const auto next = std::make_shared<View>(cluster.get_view(0));
  ++next->epoch;
  next->writer_key = next->members.back().reservation_key;
  next->members.pop_back();
  EXPECT_NONFATAL_FAILURE(cluster.check_view(0, next), "was not replayed");
}

}  // namespace
}  // namespace rollfs
