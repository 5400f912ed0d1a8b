// One heartbeat command that takes far longer than the eviction timeout, as a lost SCSI command
// does.
#include <gtest/gtest.h>

#include "rpc/protocol_version.h"
#include "sim_cluster/simulated_cluster.h"
#include "support/probe_counter.h"
#include "support/result_matchers.h"

namespace rollfs {
namespace {

// The parameter is the index of the node. Node 0 coordinates.
class LostHeartbeatTest : public testing::TestWithParam<size_t> {
 protected:
  void SetUp() override { ASSERT_OK(cluster_.start_all_nodes()); }

  void lose_heartbeat() {
    cluster_.advance_clock(5s);
    epoch_ = node_.get_status().view->epoch;
    node_.set_write_delay(
        {.first_offset = cluster_.get_superblock().get_heartbeat_offset(0), .max_delay = 1h});
    cluster_.advance_clock(600ms);
    node_.set_write_delay({});
    cluster_.advance_clock(4500ms);
    ASSERT_GT(probes_.get_count("membership.heartbeat_overtaken"), 0);
  }

  void TearDown() override {
    EXPECT_EQ(node_.get_status().rejoin_count, 0);
    EXPECT_EQ(node_.get_status().view->epoch, epoch_);
  }

  [[nodiscard]] bool has_lease() const { return node_.get_status().remaining_lease > 0s; }

  SimulatedCluster cluster_;
  SimulatedNode& node_ = cluster_.get_node(GetParam());
  ProbeCounter probes_;
  uint64_t epoch_ = 0;
};

TEST_P(LostHeartbeatTest, LaterHeartbeatsRenewTheLease) {
  lose_heartbeat();
  EXPECT_FALSE(cluster_.wait_until([&] { return !has_lease(); }, 30s));
}

INSTANTIATE_TEST_SUITE_P(CoordinatorAndMember, LostHeartbeatTest, testing::Values(0, 1));

}  // namespace
}  // namespace rollfs
