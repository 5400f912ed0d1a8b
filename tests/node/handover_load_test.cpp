// A live upgrade under a load that never pauses.
#include <sys/stat.h>

#include "sim_cluster/simulated_cluster.h"
#include "support/result_matchers.h"

namespace rollfs {
namespace {

Task<> create_files_forever(SimulatedMount& mount, InodeId directory, size_t node_index) {
  for (uint64_t index = 0;; ++index) {
    const std::string name = fmt::format("{}-{}", node_index, index);
    const Result<Entry> entry = co_await mount.create(directory, name, {.mode = S_IFREG | 0600});
    EXPECT_OK(entry);
    mount.drop_references(entry->attributes.id, 1);
  }
}

TEST(HandoverLoadTest, CompletesWhileSharedDirectoriesKeepChanging) {
  SimulatedCluster cluster({.node_count = 2});
  ASSERT_OK(cluster.start_all_nodes());
  std::array<TaskScope, 2> clients{TaskScope(cluster.get_node(0).get_loop()),
                                   TaskScope(cluster.get_node(1).get_loop())};
  for (size_t index = 0; index < 16; ++index) {
    const std::string path = fmt::format("/{}", index);
    ASSERT_OK(cluster.get_node(0).create_directory(path));
    for (size_t node_index = 0; node_index < clients.size(); ++node_index) {
      SimulatedNode& node = cluster.get_node(node_index);
      const InodeId directory = node.open_file(path).value();
      clients.at(node_index).spawn(create_files_forever(node.get_mount(), directory, node_index));
    }
  }
  cluster.advance_clock(300ms);
  const Duration start_time = cluster.get_simulator().get_elapsed_time();
  ASSERT_OK(cluster.get_node(1).upgrade());
  EXPECT_LT(cluster.get_simulator().get_elapsed_time() - start_time, 250ms);
}

}  // namespace
}  // namespace rollfs
