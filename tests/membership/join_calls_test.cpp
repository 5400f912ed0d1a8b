// Joins beside a failed link and on a slow disk.
#include "support/result_matchers.h"
#include "test_cluster.h"

namespace rollfs {
namespace {

TEST(JoinCallsTest, EvictedNodeRejoinsOnlyOnceItsLinksWork) {
  TestCluster cluster({.rejoins = true});
  ASSERT_OK(cluster.join_all());
  cluster.get_node(2).process.set_paused(true);
  ASSERT_TRUE(cluster.wait_for_members({0, 1}, 7s));
  cluster.set_link_blocked(1, 2, true);
  const uint64_t epoch = cluster.get_view(0).epoch;
  cluster.get_node(2).process.set_paused(false);
  cluster.run_for(300s);
  EXPECT_EQ(cluster.get_view(0).epoch, epoch);
  cluster.set_link_blocked(1, 2, false);
  EXPECT_TRUE(cluster.wait_for_members({0, 1, 2}, 6s));
}

TEST(JoinCallsTest, NodeJoinsOnASlowDiskWithoutAnEviction) {
  TestCluster cluster;
  ASSERT_OK(cluster.join_node(0));
  ASSERT_OK(cluster.join_node(1));
  cluster.get_disk().set_latency(2s, 0s);
  ASSERT_OK(cluster.join_node(2));
  EXPECT_TRUE(cluster.get_replays().empty());
}

}  // namespace
}  // namespace rollfs
