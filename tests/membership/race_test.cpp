// Races that are too narrow for a random schedule to find reliably.
#include "membership/fencing.h"
#include "membership/view_store.h"
#include "support/result_matchers.h"
#include "test_cluster.h"

namespace rollfs {
namespace {

constexpr ReservationKey kToolKey = 77;

TEST(RaceTest, LeaseCountsFromIssueOfHeartbeat) {
  TestCluster cluster;
  ASSERT_OK(cluster.join_node(0));
  TestNode& node = cluster.get_node(0);
  cluster.get_disk().set_latency(1s, 0s);
  cluster.run_for(3s);
  const TimePoint expiry = node.get_membership().get_lease_expiry();
  ASSERT_TRUE(cluster.get_simulator().run_until(
      [&] { return node.get_membership().get_lease_expiry() != expiry; }, 3s));
  EXPECT_LE(
      node.get_membership().get_lease_expiry() - node.process.get_environment().loop.get_time(),
      2s);
}

TEST(RaceTest, FencingCoversRenewalAfterLastObservationOnSlowClock) {
  TestCluster cluster;
  ASSERT_OK(cluster.join_all());
  TestNode& victim = cluster.get_node(1);
  victim.process.set_clock_rate(0.9);
  EventLoop& loop = cluster.get_tool_environment().loop;
  BlockDevice& disk = cluster.get_tool_disk();
  ASSERT_OK(cluster.run_tool(disk.register_key(kToolKey)));
  HeartbeatMonitor monitor(loop, disk, cluster.get_superblock());
  ASSERT_OK(cluster.run_tool(monitor.read_heartbeats({victim.get_id()})));

  cluster.run_for(10s);
  const Membership& membership = victim.get_membership();
  const TimePoint expiry = membership.get_lease_expiry();
  ASSERT_TRUE(cluster.get_simulator().run_until(
      [&] { return membership.get_lease_expiry() != expiry; }, 1s));
  victim.process.set_paused(true);
  const ReservationKey key = membership.get_reservation_key();
  ASSERT_OK(cluster.run_tool(preempt_keys(loop, disk, kToolKey, {key})));
  ASSERT_OK(cluster.run_tool(
      wait_for_lease_expiry(loop, monitor, {{.id = victim.get_id(), .reservation_key = key}}, 3s)));
  EXPECT_FALSE(cluster.is_registered(key));
  EXPECT_GE(victim.process.get_environment().loop.get_time(), membership.get_lease_expiry());
}

TEST(RaceTest, FencedNodeCannotFenceOrTakeOver) {
  TestCluster cluster;
  ASSERT_OK(cluster.join_node(0));
  const ReservationKey holder = cluster.get_node(0).get_membership().get_reservation_key();
  BlockDevice& disk = cluster.get_tool_disk();  // The first member has preempted its key.
  EXPECT_FALSE(cluster.run_tool(acquire_reservation(disk, kToolKey, holder)).value());
  EXPECT_EQ(get_error_code(cluster.run_tool(
                preempt_keys(cluster.get_tool_environment().loop, disk, kToolKey, {holder}))),
            kErrorFenced);
}

TEST(RaceTest, UnannouncedViewIsIgnoredUntilHolderMakesItDurable) {
  TestCluster cluster;
  const Superblock& superblock = cluster.get_superblock();
  BlockDevice& disk = cluster.get_tool_disk();
  View view = cluster.read_view();
  const uint64_t committed_epoch = view.epoch++;
  // The state of the disk while a durable write of the view is in progress.
  ASSERT_OK(cluster.run_tool(disk.write(get_view_record_offset(superblock, view.epoch),
                                        {Buffer::copy_from(encode_view_record(view, superblock))},
                                        Durability::kVolatile)));
  ViewStore store(disk, superblock);
  EXPECT_EQ(cluster.run_tool(store.read_committed_view(committed_epoch)).value()->epoch,
            committed_epoch);
  const uint64_t flush_count = cluster.get_disk().get_statistics().flush_count;
  EXPECT_EQ(*cluster.run_tool(store.read_view_as_holder()).value(), view);
  EXPECT_GT(cluster.get_disk().get_statistics().flush_count, flush_count);
  cluster.get_disk().inject_power_loss();
  EXPECT_EQ(cluster.read_view(), view);
}

// Moves a fault across the milliseconds in which the coordinator commits a join and a leave.
TEST(RaceTest, SurvivesCoordinatorDeathAndPowerLossAtEveryStepOfCommit) {
  for (int step = 0; step < 80; ++step) {
    TestCluster cluster({.node_count = 4, .seed = static_cast<uint64_t>(step), .rejoins = true});
    for (size_t index = 0; index < 3; ++index) {
      ASSERT_OK(cluster.join_node(index));
    }
    cluster.start_node(3);
    cluster.run_for(2ms);
    cluster.start_leave(2);
    cluster.run_for(step * 100us);
    cluster.kill_node(0);
    cluster.get_disk().inject_power_loss();
    ASSERT_TRUE(cluster.wait_for_members({1, 3}, 20s));
    cluster.run_for(1s);
    EXPECT_OK(cluster.get_node(2).leave_result.value());
  }
}

}  // namespace
}  // namespace rollfs
