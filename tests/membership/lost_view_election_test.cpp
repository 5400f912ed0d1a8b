// An election after damage to the newest view record.
#include "format/view_codec.h"
#include "support/result_matchers.h"
#include "test_cluster.h"

namespace rollfs {
namespace {

TEST(LostViewElectionTest, AMemberThatHasMissedTheViewDoesNotReuseItsEpoch) {
  for (const bool is_last_survivor : {true, false}) {
    TestCluster cluster({.rejoins = true});
    ASSERT_OK(cluster.join_node(0));
    ASSERT_OK(cluster.join_node(1));
    cluster.get_node(1).process.set_paused(true);
    cluster.set_link_blocked(0, 1, true);
    ASSERT_OK(cluster.join_node(2));
    const NodeId admitted_id = cluster.get_node(2).get_id();
    ASSERT_EQ(cluster.read_view().epoch, admitted_id.incarnation);
    cluster.kill_node(0);
    if (is_last_survivor) {
      cluster.kill_node(2);
    }
    cluster.get_disk().write_image(
        get_view_record_offset(cluster.get_superblock(), admitted_id.incarnation),
        as_bytes("damage"));
    cluster.get_node(1).process.set_paused(false);
    if (is_last_survivor) {
      ASSERT_TRUE(cluster.wait_for_members({1}, 30s));
      EXPECT_THAT(cluster.get_replays(),
                  testing::Contains(testing::Field(&ReplayRecord::slot, admitted_id.slot)));
    } else {
      EXPECT_TRUE(cluster.wait_for_members({1, 2}, 30s));
    }
  }
}

}  // namespace
}  // namespace rollfs
