// Failures that each end before the eviction timeout, and add up.
#include "support/result_matchers.h"
#include "test_cluster.h"

namespace rollfs {
namespace {

enum class PartialFailure : uint8_t { kNetwork, kDisk };

class RepeatedFailureTest : public testing::TestWithParam<PartialFailure> {
 public:
  void SetUp() override {
    ASSERT_OK(cluster.join_all());
    initial_ids = cluster.get_view(kObserver).get_member_ids();
  }

  void set_failed(size_t index, bool is_failed) {
    if (GetParam() == PartialFailure::kNetwork) {
      cluster.set_isolated(index, is_failed);
    } else {
      cluster.get_disk().set_disk_lost(is_failed, cluster.get_node(index).host);
    }
  }

  void run_failure(size_t index, Duration failure_duration, Duration working_duration) {
    set_failed(index, true);
    cluster.run_for(failure_duration);
    set_failed(index, false);
    cluster.run_for(working_duration);
  }

  // Returns `duration`, or a time below the link timeout if the network fails.
  static Duration limit_duration(Duration duration) {
    return GetParam() == PartialFailure::kNetwork ? 6s : duration;
  }

  bool has_all_members() { return cluster.get_view(kObserver).get_member_ids() == initial_ids; }

  // Follows failures that have evicted nobody, and of which the first began 13.635 s ago.
  void expect_eviction_after_outage() {
    set_failed(3, true);
    cluster.run_for(6500ms);
    EXPECT_TRUE(has_all_members());
    EXPECT_TRUE(cluster.wait_for_members({0, 1, 2, 4}, 5800ms));
  }

  // Returns the number of failures up to the first eviction, or 0 if 40 evict nobody.
  int count_failures_until_eviction(size_t index, Duration failure_duration,
                                    Duration working_duration) {
    for (int count = 1; count <= 40; ++count) {
      run_failure(index, failure_duration, working_duration);
      if (!has_all_members()) {
        return count;
      }
    }
    return 0;
  }

  static constexpr size_t kObserver = 1;  // Node 0 coordinates.
  TestCluster cluster{{.node_count = 5}};
  std::vector<NodeId> initial_ids;
};

INSTANTIATE_TEST_SUITE_P(Kinds, RepeatedFailureTest,
                         testing::Values(PartialFailure::kNetwork, PartialFailure::kDisk));

TEST_P(RepeatedFailureTest, FailureRightAfterAnotherIsRecoveredWithin26SecondsOfTheFirst) {
  cluster.get_disk().set_disk_lost(true, cluster.get_node(2).host);
  cluster.run_for(13500ms);
  cluster.get_disk().set_disk_lost(false, cluster.get_node(2).host);
  cluster.run_for(135ms);
  expect_eviction_after_outage();
}

// One link cannot fail for as long without an eviction.
TEST_P(RepeatedFailureTest, FailureRightAfterLinkRepairsIsRecoveredWithin26SecondsOfTheFirst) {
  for (const size_t index : {2, 4}) {
    cluster.set_isolated(index, true);
    cluster.run_for(6s);
    cluster.set_isolated(index, false);
    cluster.run_for(index == 2 ? 1500ms : 135ms);
  }
  expect_eviction_after_outage();
}

TEST_P(RepeatedFailureTest, FailureAfterTimeToDrainHasItsWholeTimeout) {
  run_failure(2, limit_duration(13s), 4s);
  run_failure(3, limit_duration(13s), 4s);
  run_failure(4, limit_duration(13s), 20s);
  EXPECT_TRUE(has_all_members());
}

TEST_P(RepeatedFailureTest, NodeThatFailsFor10OfEvery10Point3SecondsIsEvicted) {
  const int count = count_failures_until_eviction(3, 10s, 300ms);
  EXPECT_TRUE(GetParam() == PartialFailure::kNetwork ? count == 1 : count == 2 || count == 3)
      << count;
  EXPECT_TRUE(cluster.wait_for_members({0, 1, 2, 4}, 5s));
}

TEST_P(RepeatedFailureTest, NodeThatFailsMostOfTheTimeIsEvictedDespiteLongGaps) {
  const Duration duration = limit_duration(10s);
  const int count = count_failures_until_eviction(3, duration, duration * 2 / 5);
  const int min_count = GetParam() == PartialFailure::kNetwork ? 9 : 4;
  EXPECT_THAT(count, testing::AnyOf(min_count, min_count + 1, min_count + 2));
  EXPECT_TRUE(cluster.wait_for_members({0, 1, 2, 4}, 5s));
}

TEST_P(RepeatedFailureTest, NodeWithFrequentShortFailuresIsEvicted) {
  EXPECT_GE(count_failures_until_eviction(3, 4s, 1s), 8);
  EXPECT_TRUE(cluster.wait_for_members({0, 1, 2, 4}, 5s));
}

TEST_P(RepeatedFailureTest, NodeThatWorksMostOfTheTimeStays) {
  EXPECT_EQ(count_failures_until_eviction(3, limit_duration(10s), limit_duration(10s) + 3s), 0);
}

TEST_P(RepeatedFailureTest, FailuresBelowTheNoiseThresholdDoNotAddUp) {
  EXPECT_EQ(count_failures_until_eviction(3, 1500ms, 700ms), 0);
}

TEST(FlappingCoordinatorTest, EvictsItselfAndNoOtherMember) {
  TestCluster cluster({.node_count = 5});
  ASSERT_OK(cluster.join_all());
  for (int round = 0; round < 16; ++round) {
    cluster.set_isolated(0, true);
    cluster.run_for(4s);
    cluster.set_isolated(0, false);
    cluster.run_for(1s);
  }
  EXPECT_TRUE(cluster.wait_for_members({1, 2, 3, 4}, 5s));
}

// The successor has only begun to observe the pause, but a link to that node has timed out.
TEST(NewCoordinatorTest, KeepsAMemberWhoseLinkToAPausedNodeHasTimedOut) {
  for (const size_t reporter : {3, 4, 5}) {  // At most one of them is the successor.
    TestCluster cluster({.node_count = 6});
    ASSERT_OK(cluster.join_all());
    cluster.get_disk().set_disk_lost(true, cluster.get_node(0).host);
    cluster.run_for(6s);
    cluster.get_node(1).process.set_paused(true);
    cluster.get_node(reporter).incarnation->messenger->probe_peer(cluster.get_node(1).get_id());
    EXPECT_TRUE(cluster.wait_for_members({2, 3, 4, 5}, 22s)) << "reporter " << reporter;
  }
}

// Without the recent failures, the tie would keep the coordinator.
TEST(PartialRecoveryTest, LastFailedLinkEvictsTheEndThatWasJustIsolated) {
  TestCluster cluster({.node_count = 5});
  ASSERT_OK(cluster.join_all());
  cluster.set_isolated(0, true);
  cluster.run_for(6s);
  cluster.set_isolated(0, false);
  cluster.set_link_blocked(0, 4, true);
  EXPECT_TRUE(cluster.wait_for_members({1, 2, 3, 4}, 15s));
}

}  // namespace
}  // namespace rollfs
