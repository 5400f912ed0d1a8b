#include "sim_cluster/simulated_cluster.h"
#include "support/result_matchers.h"

namespace rollfs {
namespace {

TEST(FsckTest, RefusesVolumeInUse) {
  SimulatedCluster cluster({.node_count = 1});
  ASSERT_OK(cluster.start_all_nodes());
  EXPECT_EQ(get_error_code(cluster.check_volume()), EBUSY);
  EXPECT_EQ(cluster.get_node(0).get_status().rejoin_count, 0);
}

TEST(FsckTest, RefusesForeignDisk) {
  SimulatedCluster cluster({.node_count = 0});
  for (const std::string& content :
       {std::string(510, '\0') + "\x55\xaa", std::string(4086, '\0') + "SWAPSPACE2",
        std::string(8192, 'f')}) {
    cluster.get_disk().write_image(0, as_bytes(content));
    EXPECT_EQ(get_error_code(cluster.check_volume()), EMEDIUMTYPE);
  }
}

TEST(FsckTest, ChecksStateAfterReplayWithoutWriting) {
  SimulatedCluster cluster({.node_count = 2, .disk = {.sector_size = 4096}});
  ASSERT_OK(cluster.start_all_nodes());
  ASSERT_OK(cluster.get_node(0).write_file("/first", "first"));
  ASSERT_OK(cluster.get_node(0).write_file("/orphan", "orphan"));
  ASSERT_OK(cluster.get_node(0).open_file("/orphan"));
  ASSERT_OK(cluster.get_node(1).unlink_file("/orphan"));
  ASSERT_OK(cluster.get_node(1).write_file("/second", "second"));
  cluster.kill_all_nodes();
  cluster.advance_clock(1s);

  const uint64_t digest = cluster.get_disk().compute_digest();
  const Result<FsckReport> report = cluster.check_volume();
  ASSERT_OK(report);
  EXPECT_TRUE(report->is_clean()) << report->to_string();
  EXPECT_FALSE(report->was_shut_down_cleanly);
  EXPECT_EQ(report->unreplayed_log_count, 2);
  EXPECT_EQ(report->file_count, 2);
  EXPECT_EQ(report->orphan_count, 1);
  EXPECT_EQ(cluster.get_disk().compute_digest(), digest);
}

TEST(FsckTest, ChecksLargeEmptyVolumeInFewSimulatedSeconds) {
  SimulatedCluster cluster({.node_count = 1, .disk = {.size = 200 * kTiB, .latency = 500us}});
  ASSERT_OK(cluster.start_all_nodes());
  ASSERT_OK(cluster.get_node(0).write_file("/file", "data"));
  const Duration start_time = cluster.get_simulator().get_elapsed_time();
  EXPECT_OK(cluster.run_fsck());
  EXPECT_LT(cluster.get_simulator().get_elapsed_time() - start_time, 2s);
}

}  // namespace
}  // namespace rollfs
