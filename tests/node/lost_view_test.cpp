// A cold start after damage to the newest view record.
#include "membership/lost_view.h"

#include "format/view_codec.h"
#include "fsck/repair.h"
#include "rpc/protocol_version.h"
#include "sim_cluster/simulated_cluster.h"
#include "support/result_matchers.h"

namespace rollfs {
namespace {

constexpr uint64_t kBodyOffset = 48;

void crash_with_damaged_view(SimulatedCluster& cluster, uint64_t offset_in_record) {
  const uint64_t epoch = cluster.get_node(1).get_status().view->epoch;
  cluster.kill_all_nodes();
  const uint64_t offset = get_view_record_offset(cluster.get_superblock(), epoch);
  cluster.get_disk().write_image(offset + offset_in_record, as_bytes("damage"));
}

TEST(LostViewTest, ReplaysTheLogOfTheNodeThatItAdmittedAndSkipsItsEpoch) {
  for (const auto& [protocol, offset] : {std::pair(kProtocol14, uint64_t{0}),
                                         {kProtocol14, kBodyOffset},
                                         {kProtocol13, 0},
                                         {kProtocol13, kBodyOffset}}) {
    SimulatedCluster cluster({.node_count = 2, .initial_protocol = protocol});
    ASSERT_OK(cluster.start_all_nodes());
    ASSERT_OK(cluster.get_node(1).write_file("/file", "data"));
    const NodeId lost_id = *cluster.get_node(1).get_status().id;
    ASSERT_EQ(lost_id.incarnation, cluster.get_node(1).get_status().view->epoch);
    crash_with_damaged_view(cluster, offset);
    SimulatedNode& node = cluster.get_node(0);
    ASSERT_OK(node.start());
    EXPECT_EQ(node.read_file("/file"), "data");
    EXPECT_GT(node.get_status().id->incarnation, lost_id.incarnation);
    EXPECT_OK(cluster.run_fsck());
  }
}

TEST(LostViewTest, KeepsItsProtocolVersion) {
  for (const auto& [initial_version, version] :
       {std::pair(kProtocol13, kProtocol14), {kProtocol14, kProtocol13}}) {
    for (const uint64_t offset : {uint64_t{0}, kBodyOffset}) {
      SimulatedCluster cluster({.node_count = 2, .initial_protocol = initial_version});
      ASSERT_OK(cluster.start_all_nodes());
      SimulatedNode& node = cluster.get_node(0);
      ASSERT_OK(node.change_version(version));
      crash_with_damaged_view(cluster, offset);
      ASSERT_OK(node.start());
      EXPECT_EQ(node.get_status().view->active_version, version);
    }
  }
}

TEST(LostViewTest, IgnoresAnUnknownVersionInAHeartbeat) {
  EXPECT_EQ(find_later_version({{.view_epoch = 2, .active_version = kProtocol14}}, 1), kProtocol14);
  EXPECT_FALSE(
      find_later_version({{.view_epoch = 2, .active_version = ProtocolVersion{15, 0}}}, 1));
}

TEST(LostViewTest, RepairOfBothRecordsKeepsTheProtocolVersion) {
  for (const auto& [initial_version, version] :
       {std::pair(kProtocol13, kProtocol14), {kProtocol14, kProtocol13}}) {
    SimulatedCluster cluster({.node_count = 2, .initial_protocol = initial_version});
    ASSERT_OK(cluster.start_all_nodes());
    ASSERT_OK(cluster.get_node(1).stop());  // Its heartbeat keeps `initial_version`.
    SimulatedNode& node = cluster.get_node(0);
    ASSERT_OK(node.change_version(version));
    node.kill();
    for (const size_t copy_index : {0, 1}) {
      cluster.get_disk().write_image(cluster.get_superblock().get_view_offset(copy_index),
                                     as_bytes("damage"));
    }
    SimulatedProcess& tool = cluster.get_tool_process();
    const auto device = cluster.get_disk().open_device(tool);
    ASSERT_OK(
        cluster.get_simulator().run_task(tool, repair_volume(tool.get_environment(), *device)));
    ASSERT_OK(node.start());
    EXPECT_EQ(node.get_status().view->active_version, version);
  }
}

}  // namespace
}  // namespace rollfs
