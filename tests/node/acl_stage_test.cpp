#include "sim_cluster/simulated_cluster.h"
#include "support/result_matchers.h"

namespace rollfs {
namespace {

Result<> advance_acls(SimulatedNode& node, AclStage stage) {
  return node.run_task(node.get_daemon().advance_acls(stage));
}

// The command's own check of the members can precede the rejoin of such a mount.
TEST(AclStageTest, MountFromBeforeTheFirstStageBlocksTheSecond) {
  SimulatedCluster cluster({.node_count = 2});
  SimulatedNode& first = cluster.get_node(0);
  ASSERT_OK(cluster.start_all_nodes());
  ASSERT_OK(advance_acls(first, AclStage::kEnabling));

  for (size_t index = 0; index < cluster.get_node_count(); ++index) {
    EXPECT_EQ(get_error_code(advance_acls(first, AclStage::kEnabled)), EAGAIN);
    ASSERT_OK(cluster.get_node(index).stop());
    ASSERT_OK(cluster.get_node(index).start());
  }
  EXPECT_OK(advance_acls(first, AclStage::kEnabled));
}

}  // namespace
}  // namespace rollfs
