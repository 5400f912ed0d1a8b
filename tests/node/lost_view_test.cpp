// A cold start after damage to the newest view record.
#include "format/view_codec.h"
#include "rpc/protocol_version.h"
#include "sim_cluster/simulated_cluster.h"
#include "support/result_matchers.h"

namespace rollfs {
namespace {

constexpr uint64_t kBodyOffset = 48;

// The damaged view is the admission of node 1. Returns the identifier of that node.
NodeId crash_with_damaged_view(SimulatedCluster& cluster, uint64_t offset_in_record) {
  EXPECT_OK(cluster.start_all_nodes());
  EXPECT_OK(cluster.get_node(1).write_file("/file", "data"));
  const NodeStatus status = cluster.get_node(1).get_status();
  EXPECT_EQ(status.id->incarnation, status.view->epoch);
  cluster.kill_all_nodes();
  const uint64_t offset = get_view_record_offset(cluster.get_superblock(), status.view->epoch);
  cluster.get_disk().write_image(offset + offset_in_record, as_bytes("damage"));
  return *status.id;
}

TEST(LostViewTest, ReplaysTheLogOfTheNodeThatItAdmittedAndSkipsItsEpoch) {
  for (const auto& [protocol, offset] : {std::pair(kProtocol12, uint64_t{0}),
                                         {kProtocol12, kBodyOffset},
                                         {kProtocol11, kBodyOffset}}) {
    SimulatedCluster cluster({.node_count = 2, .initial_protocol = protocol});
    const NodeId lost_id = crash_with_damaged_view(cluster, offset);
    SimulatedNode& node = cluster.get_node(0);
    ASSERT_OK(node.start());
    EXPECT_EQ(node.read_file("/file"), "data");
    EXPECT_GT(node.get_status().id->incarnation, lost_id.incarnation);
    EXPECT_OK(cluster.run_fsck());
  }
}

TEST(LostViewTest, FailsIfItMayHaveBeenAFinalize) {
  SimulatedCluster cluster({.node_count = 2, .initial_protocol = kProtocol11});
  crash_with_damaged_view(cluster, 0);
  EXPECT_EQ(get_error_code(cluster.get_node(0).start()), kErrorCorrupt);
}

}  // namespace
}  // namespace rollfs
