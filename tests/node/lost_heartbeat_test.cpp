// One heartbeat command that takes far longer than the eviction timeout, as a lost SCSI command
// does.
#include <gtest/gtest.h>

#include "sim_cluster/simulated_cluster.h"
#include "support/probe_counter.h"
#include "support/result_matchers.h"

namespace rollfs {
namespace {

TEST(LostHeartbeatTest, EvictsNobodyAndRenewsNoLeaseThatItCouldHide) {
  for (const size_t index : {0, 1}) {  // Node 0 coordinates.
    SimulatedCluster cluster;
    ASSERT_OK(cluster.start_all_nodes());
    cluster.advance_clock(5s);
    SimulatedNode& node = cluster.get_node(index);
    const uint64_t epoch = node.get_status().view->epoch;
    const ProbeCounter probes;
    node.set_write_delay(
        {.first_offset = cluster.get_superblock().get_heartbeat_offset(0), .max_delay = 1h});
    cluster.advance_clock(600ms);
    node.set_write_delay({});
    cluster.advance_clock(30s);
    ASSERT_GT(probes.get_count("membership.heartbeat_overtaken"), 0);
    EXPECT_EQ(node.get_status().remaining_lease, 0s);
    ASSERT_TRUE(cluster.wait_until([&] { return node.get_status().remaining_lease > 0s; }, 1h));
    EXPECT_EQ(node.get_status().rejoin_count, 0);
    EXPECT_EQ(node.get_status().view->epoch, epoch);
  }
}

}  // namespace
}  // namespace rollfs
