#include "sim_cluster/simulated_cluster.h"
#include "support/result_matchers.h"

namespace rollfs {
namespace {

using testing::HasSubstr;

class NodeTest : public testing::TestWithParam<uint64_t> {
 protected:
  SimulatedCluster cluster_{{.node_count = 3, .seed = GetParam()}};
  SimulatedNode& first_ = cluster_.get_node(0);
  SimulatedNode& second_ = cluster_.get_node(1);
  SimulatedNode& third_ = cluster_.get_node(2);
};

INSTANTIATE_TEST_SUITE_P(Seed, NodeTest, testing::Range<uint64_t>(1, 4),
                         testing::PrintToStringParamName());

TEST_P(NodeTest, JoinsAndLeavesCleanly) {
  ASSERT_OK(cluster_.start_all_nodes());
  ASSERT_OK(cluster_.wait_until_stable());
  EXPECT_EQ(third_.get_status().view->members.size(), 3);
  EXPECT_TRUE(first_.get_status().is_coordinator);

  ASSERT_OK(first_.create_directory("/directory"));
  const Duration start_time = cluster_.get_simulator().get_elapsed_time();
  ASSERT_OK(first_.stop());
  EXPECT_OK(second_.get_attributes("/directory"));
  // No failure timeout or lease had to expire.
  EXPECT_LT(cluster_.get_simulator().get_elapsed_time() - start_time, Timeouts().lease);

  ASSERT_OK(cluster_.stop_all_nodes());
  const Result<FsckReport> report = cluster_.check_volume();
  ASSERT_OK(report);
  EXPECT_TRUE(report->is_clean()) << report->to_string();
  EXPECT_TRUE(report->was_shut_down_cleanly);
}

TEST_P(NodeTest, RefusesUnsupportedVersionWithoutTrace) {
  const uint64_t digest = cluster_.get_disk().compute_digest();
  const std::vector<ReservationKey> keys = cluster_.get_disk().get_registered_keys();
  first_.get_options().supported_versions = {{9, 0}};
  const Result<> result = first_.start();
  ASSERT_EQ(get_error_code(result), EPROTONOSUPPORT);
  EXPECT_THAT(result.error().message, HasSubstr("9.0"));
  EXPECT_EQ(cluster_.get_disk().compute_digest(), digest);
  EXPECT_EQ(cluster_.get_disk().get_registered_keys(), keys);

  ASSERT_OK(second_.start());
  const uint64_t epoch = second_.get_status().view->epoch;
  third_.get_options().mount.max_protocol = {0, 9};
  EXPECT_EQ(get_error_code(third_.start()), EPROTONOSUPPORT);
  EXPECT_EQ(second_.get_status().view->epoch, epoch);
}

TEST_P(NodeTest, RefusesForeignAndDamagedDisk) {
  cluster_.get_disk().write_image(cluster_.get_superblock().get_backup_offset().value_or(0),
                                  as_bytes("damage"));
  cluster_.get_disk().write_image(100, as_bytes("damage"));
  EXPECT_EQ(get_error_code(first_.start()), kErrorCorrupt);
  cluster_.get_disk().write_image(0, as_bytes("foreign"));
  const uint64_t digest = cluster_.get_disk().compute_digest();
  EXPECT_EQ(get_error_code(first_.start()), EMEDIUMTYPE);
  EXPECT_EQ(cluster_.get_disk().compute_digest(), digest);
}

TEST_P(NodeTest, StartsColdAfterAllNodesAreKilled) {
  ASSERT_OK(cluster_.start_all_nodes());
  for (size_t index = 0; index < cluster_.get_node_count(); ++index) {
    SimulatedNode& node = cluster_.get_node(index);
    const Result<InodeId> orphan = node.create_file("/orphan");
    ASSERT_OK(orphan);
    ASSERT_OK(node.write_data(*orphan, 0, "scratch"));
    ASSERT_OK(node.unlink_file("/orphan"));
    ASSERT_OK(node.write_file("/" + node.get_host(), node.get_host()));
  }
  cluster_.kill_all_nodes();
  cluster_.get_disk().inject_power_loss();

  ASSERT_OK(third_.start());
  for (const std::string host : {"node0", "node1", "node2"}) {
    EXPECT_EQ(third_.read_file("/" + host), host);
  }
  EXPECT_OK(cluster_.run_fsck());
}

TEST_P(NodeTest, RejoinsAfterFencingAndKeepsItsReferences) {
  ASSERT_OK(cluster_.start_all_nodes());
  ASSERT_OK(first_.write_file("/kept", "old"));
  ASSERT_OK(first_.write_file("/freed", "old"));
  const InodeId kept = first_.open_file("/kept").value();
  const InodeId freed = first_.open_file("/freed").value();
  const NodeStatus before = first_.get_status();

  ASSERT_OK(cluster_.fence_node(0));
  ASSERT_OK(second_.write_file("/kept", "new"));
  ASSERT_OK(second_.unlink_file("/freed"));
  cluster_.advance_clock(60s);
  first_.set_paused(false);
  // The cache of the fenced incarnation still holds the old data.
  const Result<std::string> early_data = first_.read_data(kept, 0, 100);
  EXPECT_TRUE(early_data == "new" || get_error_code(early_data) == kErrorInterrupted);

  ASSERT_OK(cluster_.wait_until_stable());
  const NodeStatus after = first_.get_status();
  EXPECT_EQ(after.rejoin_count, 1);
  EXPECT_GT(after.id->incarnation, before.id->incarnation);
  EXPECT_GE(after.locks.messages_sent, before.locks.messages_sent);
  EXPECT_EQ(get_error_code(first_.read_data(freed, 0, 100)), ESTALE);

  ASSERT_OK(second_.unlink_file("/kept"));
  cluster_.advance_clock(60s);
  EXPECT_EQ(first_.read_data(kept, 0, 100), "new");
  EXPECT_OK(cluster_.run_fsck());
}

TEST_P(NodeTest, RejoinsAfterItsLogFails) {
  ASSERT_OK(cluster_.start_all_nodes());
  ASSERT_OK(second_.write_file("/file", "data"));
  const InodeId file = second_.open_file("/file").value();
  cluster_.get_disk().set_error_rate(1, second_.get_host());
  std::optional<Result<>> result;
  WaitQueue finished;
  TaskScope scope(second_.get_loop());
  scope.spawn(store_result(
      second_.get_mount().write(file, 0, as_bytes(std::string_view("+")), {.is_append = true}),
      result, finished));
  ASSERT_TRUE(cluster_.wait_until([&] { return !second_.is_serving(); }, 60s));
  cluster_.get_disk().set_error_rate(0, second_.get_host());

  ASSERT_OK(cluster_.wait_until_stable());
  EXPECT_EQ(second_.get_status().rejoin_count, 1);
  ASSERT_TRUE(cluster_.wait_until([&] { return result && result->has_value(); }, 1s));
  EXPECT_EQ(second_.read_file("/file"), "data+");
  EXPECT_OK(cluster_.run_fsck());
}

TEST_P(NodeTest, StopsWithoutAnErrorAfterItWasEvicted) {
  ASSERT_OK(cluster_.start_all_nodes());
  ASSERT_OK(third_.write_file("/file", "data"));
  third_.get_daemon().set_peer_filter(kBlockAllPeers);
  ASSERT_TRUE(cluster_.wait_until([&] { return !third_.is_serving(); }, 60s));

  EXPECT_OK(third_.stop());
  EXPECT_EQ(first_.read_file("/file"), "data");
  EXPECT_OK(cluster_.run_fsck());
}

TEST_P(NodeTest, IsEvictedWhileItsPeersAreBlocked) {
  ASSERT_OK(cluster_.start_all_nodes());
  ASSERT_OK(third_.write_file("/file", "old"));
  third_.get_daemon().set_peer_filter(kBlockAllPeers);
  ASSERT_OK(first_.write_file("/file", "new"));
  EXPECT_EQ(first_.get_status().view->members.size(), 2);

  third_.get_daemon().set_peer_filter({});
  ASSERT_OK(cluster_.wait_until_stable());
  EXPECT_EQ(third_.read_file("/file"), "new");
  EXPECT_OK(cluster_.run_fsck());
}

TEST_P(NodeTest, BoundsStopWithoutDisk) {
  ASSERT_OK(cluster_.start_all_nodes());
  ASSERT_OK(second_.write_file("/file", "data"));
  cluster_.get_disk().pause_commands(1h, second_.get_host());
  const Result<> result = second_.stop();
  ASSERT_FALSE(result);
  EXPECT_THAT(result.error().message, HasSubstr("cannot leave cleanly"));
  EXPECT_EQ(first_.read_file("/file"), "data");
  EXPECT_OK(cluster_.run_fsck());
}

}  // namespace
}  // namespace rollfs
