// A path that was down during a join accepts the writes of a node under an earlier key of its host.
// So no such key may be registered when the node counts as fenced.
#include "membership/fencing.h"
#include "runtime/combinators.h"
#include "support/probe_counter.h"
#include "support/result_matchers.h"
#include "test_cluster.h"

namespace rollfs {
namespace {

constexpr ReservationKey kStaleKey = 0x1234;

class StaleKeyTest : public testing::Test {
 protected:
  void SetUp() override {
    for (size_t index = 0; index < 3; ++index) {
      ASSERT_OK(cluster_.join_node(index));
    }
    ASSERT_OK(cluster_.run_tool(cluster_.get_tool_disk().register_key(kStaleKey)));
  }

  bool wait_for_replay(SlotIndex slot) {
    return cluster_.wait_until(
        [&] { return std::ranges::count(cluster_.get_replays(), slot, &ReplayRecord::slot) > 0; },
        30s);
  }

  ReservationKey get_key(size_t index) {
    return cluster_.get_node(index).get_membership().get_reservation_key();
  }

  TestCluster cluster_{{.node_count = 5}};
};

TEST_F(StaleKeyTest, IsGoneBeforeAReplay) {
  ASSERT_OK(cluster_.join_node(3));
  cluster_.get_node(3).process.set_paused(true);
  ASSERT_TRUE(wait_for_replay(3));
  EXPECT_FALSE(cluster_.is_registered(kStaleKey));
}

TEST_F(StaleKeyTest, IsGoneBeforeASuccessorWritesAView) {
  const ReservationKey coordinator_key = get_key(0);
  cluster_.get_node(0).process.set_paused(true);
  ASSERT_TRUE(cluster_.get_simulator().run_until(
      [&] { return cluster_.get_view(1).writer_key != coordinator_key; }, 10s));
  EXPECT_FALSE(cluster_.is_registered(kStaleKey));
}

TEST_F(StaleKeyTest, IsGoneBeforeTheReplayOfAColdStart) {
  for (size_t index = 0; index < 3; ++index) {
    cluster_.get_node(index).process.set_paused(true);
  }
  cluster_.start_node(3);
  ASSERT_TRUE(wait_for_replay(0));
  EXPECT_FALSE(cluster_.is_registered(kStaleKey));
}

// No observer can tell that node 1 is not a dead process on the host of node 3.
TEST_F(StaleKeyTest, ReplayWaitsForAMemberThatHasNotRunSinceTheAdmissionOfTheVictim) {
  cluster_.get_disk().set_disk_lost(true, cluster_.get_node(1).host);
  ASSERT_OK(cluster_.join_node(3));
  cluster_.kill_node(3);
  ASSERT_TRUE(wait_for_replay(3));
  EXPECT_FALSE(cluster_.is_registered(get_key(1)));
}

// As if the node shared the registration of another host.
TEST_F(StaleKeyTest, LeaseWaitLastsWhileTheDiskAcceptsHeartbeats) {
  EventLoop& loop = cluster_.get_tool_environment().loop;
  HeartbeatMonitor monitor(loop, cluster_.get_tool_disk(), cluster_.get_superblock());
  const PendingRecovery victim{.id = cluster_.get_node(1).get_id()};
  const Result<> result = cluster_.run_tool(
      run_with_timeout(loop, 20s, wait_for_lease_expiry(loop, monitor, {victim}, 3s)));
  EXPECT_EQ(get_error_code(result), ETIMEDOUT);
}

TEST_F(StaleKeyTest, WaitingNodeReplacesItsPreemptedKey) {
  const ProbeCounter probes;
  cluster_.get_node(0).process.set_paused(true);
  cluster_.start_node(3);
  EXPECT_TRUE(cluster_.wait_for_members({1, 2, 3}, 15s));
  EXPECT_GT(probes.get_count("membership.join_key_replaced"), 0);
}

}  // namespace
}  // namespace rollfs
