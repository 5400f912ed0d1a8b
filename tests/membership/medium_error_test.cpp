// Unreadable sectors in the heartbeat area and the view records.
#include "support/result_matchers.h"
#include "test_cluster.h"

namespace rollfs {
namespace {

class MediumErrorTest : public testing::Test {
 public:
  void SetUp() override { ASSERT_OK(cluster.join_all()); }

  void damage_heartbeat(SlotIndex slot) {
    cluster.set_medium_errors({cluster.get_superblock().get_heartbeat_offset(slot)});
  }

  TestCluster cluster{{.node_count = 5}};
};

TEST_F(MediumErrorTest, VacantSlotDoesNotPreventARecovery) {
  ASSERT_OK(cluster.leave_node(2));
  damage_heartbeat(2);
  cluster.kill_node(3);
  EXPECT_TRUE(cluster.wait_for_members({0, 1, 4}, 10s));
}

// TestCluster checks that the replay starts only after the lease of the victim.
TEST_F(MediumErrorTest, DeadMemberIsRecoveredAfterItsLease) {
  damage_heartbeat(2);
  cluster.run_for(4s);
  cluster.kill_node(2);
  EXPECT_TRUE(cluster.wait_for_members({0, 1, 3, 4}, 10s));
}

TEST_F(MediumErrorTest, DeadCoordinatorIsReplaced) {
  cluster.kill_node(0);
  damage_heartbeat(0);
  EXPECT_TRUE(cluster.wait_for_members({1, 2, 3, 4}, 10s));
}

TEST_F(MediumErrorTest, ColdStartRecoversEverySlot) {
  for (const size_t index : cluster.get_all_indexes()) {
    cluster.kill_node(index);
  }
  damage_heartbeat(2);
  ASSERT_OK(cluster.join_node(0));
  EXPECT_EQ(cluster.get_replays().size(), 5);
}

TEST_F(MediumErrorTest, OlderViewDoesNotPreventAnElection) {
  cluster.run_for(1s);
  cluster.set_medium_errors(
      {get_view_record_offset(cluster.get_superblock(), cluster.get_view(0).epoch - 1)});
  cluster.kill_node(0);
  EXPECT_TRUE(cluster.wait_for_members({1, 2, 3, 4}, 10s));
}

}  // namespace
}  // namespace rollfs
