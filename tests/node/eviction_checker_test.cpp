// EvictionChecker must allow an eviction only where docs/design/membership.md does.
#include "node/eviction_checker.h"

#include <gtest/gtest.h>

namespace rollfs {
namespace {

class EvictionCheckerTest : public testing::Test {
 protected:
  // Returns true if a fault that starts 5 s after the previous one may evict its node.
  bool allows_eviction(Fault fault, size_t node_index, Duration duration) {
    cluster_.advance_clock(5s + duration);
    checker_.record_members();
    checker_.record_single_fault(fault, node_index, duration);
    return checker_.is_eviction_allowed(node_index, cluster_.get_simulator().get_elapsed_time());
  }

  // A third such failure of the same link or heartbeat exceeds the limit of 30 s.
  void record_two_failures(Fault fault, size_t node_index) {
    ASSERT_FALSE(allows_eviction(fault, node_index, 12s));
    ASSERT_FALSE(allows_eviction(fault, node_index, 12s));
  }

  // Returns the number of isolations below the link timeout after which the checker allows an
  // eviction. They alternate between two nodes.
  int count_isolations(int max_count) {
    int count = 1;
    while (!allows_eviction(Fault::kIsolateNode, 1 + (count % 2), 5s) && count < max_count) {
      ++count;
    }
    return count;
  }

  SimulatedCluster cluster_{{.node_count = 3}};
  EvictionChecker checker_{cluster_};
};

TEST_F(EvictionCheckerTest, AllowsEvictionAfterTheTimeoutOfOneFault) {
  EXPECT_TRUE(allows_eviction(Fault::kLoseDiskOfNode, 1, Timeouts().partial_failure));
}

TEST_F(EvictionCheckerTest, AddsUpFailuresOfOneHeartbeat) {
  record_two_failures(Fault::kLoseDiskOfNode, 1);
  EXPECT_TRUE(allows_eviction(Fault::kLoseDiskOfNode, 1, 12s));
}

TEST_F(EvictionCheckerTest, AddsUpFailuresOfOneLinkFromBothEnds) {
  EXPECT_EQ(count_isolations(100), 9);
}

TEST_F(EvictionCheckerTest, KeepsTheHeartbeatsOfTwoNodesApart) {
  record_two_failures(Fault::kLoseDiskOfNode, 1);
  EXPECT_FALSE(allows_eviction(Fault::kLoseDiskOfNode, 2, 12s));
}

TEST_F(EvictionCheckerTest, KeepsLinksAndHeartbeatsApart) {
  ASSERT_EQ(count_isolations(8), 8);
  EXPECT_FALSE(allows_eviction(Fault::kLoseDiskOfNode, 1, 12s));
}

TEST_F(EvictionCheckerTest, RecoveryShortensTheTimeoutOnlyWithinItsOutage) {
  ASSERT_TRUE(cluster_.start_all_nodes());
  checker_.record_members();
  cluster_.get_node(2).kill();
  cluster_.advance_clock(30s);
  EXPECT_FALSE(allows_eviction(Fault::kLoseDiskOfNode, 1, 4s));

  ASSERT_FALSE(allows_eviction(Fault::kLoseDiskOfNode, 0, 13s));
  cluster_.get_node(1).kill();
  cluster_.advance_clock(4s);
  checker_.record_members();
  cluster_.advance_clock(4s);
  checker_.record_single_fault(Fault::kLoseDiskOfNode, 0, 4s);
  EXPECT_TRUE(checker_.is_eviction_allowed(0, cluster_.get_simulator().get_elapsed_time()));
}

}  // namespace
}  // namespace rollfs
