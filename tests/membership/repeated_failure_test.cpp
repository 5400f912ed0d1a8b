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

  bool has_all_members() { return cluster.get_view(kObserver).get_member_ids() == initial_ids; }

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
  run_failure(2, 13500ms, 135ms);
  set_failed(3, true);
  cluster.run_for(6500ms);
  EXPECT_TRUE(has_all_members());
  EXPECT_TRUE(cluster.wait_for_members({0, 1, 2, 4}, 5800ms));
}

TEST_P(RepeatedFailureTest, FailureAfterTimeToDrainHasItsWholeTimeout) {
  run_failure(2, 13s, 4s);
  run_failure(3, 13s, 4s);
  run_failure(4, 13s, 20s);
  EXPECT_TRUE(has_all_members());
}

TEST_P(RepeatedFailureTest, NodeThatFailsFor10OfEvery10Point3SecondsIsEvicted) {
  EXPECT_THAT(count_failures_until_eviction(3, 10s, 300ms), testing::AnyOf(2, 3));
  EXPECT_TRUE(cluster.wait_for_members({0, 1, 2, 4}, 5s));
}

TEST_P(RepeatedFailureTest, NodeThatFailsMostOfTheTimeIsEvictedDespiteLongGaps) {
  EXPECT_THAT(count_failures_until_eviction(3, 10s, 4s), testing::AnyOf(4, 5, 6));
  EXPECT_TRUE(cluster.wait_for_members({0, 1, 2, 4}, 5s));
}

TEST_P(RepeatedFailureTest, NodeWithFrequentShortFailuresIsEvicted) {
  EXPECT_GE(count_failures_until_eviction(3, 4s, 1s), 8);
  EXPECT_TRUE(cluster.wait_for_members({0, 1, 2, 4}, 5s));
}

TEST_P(RepeatedFailureTest, NodeThatWorksMostOfTheTimeStays) {
  EXPECT_EQ(count_failures_until_eviction(3, 10s, 13s), 0);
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

// Without the recent failures, the tie would keep the coordinator.
TEST(PartialRecoveryTest, LastFailedLinkEvictsTheEndThatWasJustIsolated) {
  TestCluster cluster({.node_count = 5});
  ASSERT_OK(cluster.join_all());
  cluster.set_isolated(0, true);
  cluster.run_for(14s);
  cluster.set_isolated(0, false);
  cluster.set_link_blocked(0, 4, true);
  EXPECT_TRUE(cluster.wait_for_members({1, 2, 3, 4}, 15s));
}

}  // namespace
}  // namespace rollfs
