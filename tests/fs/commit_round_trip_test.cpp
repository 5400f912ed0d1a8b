// In format 2, a write and its log entry reach the disk concurrently.
#include "fs/filesystem_fixture.h"
#include "wal/log_reader.h"

namespace rollfs {
namespace {

class CommitRoundTripTest : public FilesystemTest {
 protected:
  // The file is large enough to have an extent node.
  void create_file(uint32_t format) {
    start_cluster({.node_count = 2, .format = format});
    file_ = require_value(get_node(0).create_file("/file"));
    ASSERT_OK(get_node(0).write_data(file_, 0, generate_data(kMiB, 1)));
    cluster_->advance_clock(3s);
  }

  int64_t count_round_trips_per_write() {
    constexpr Duration kLatency = 10ms;
    constexpr int64_t kWriteCount = 200;  // Spans several checkpoints.
    cluster_->get_disk().set_latency(kLatency, 0ms);
    Duration max_duration{};
    for (int64_t index = 0; index < kWriteCount; ++index) {
      const Duration start_time = cluster_->get_simulator().get_elapsed_time();
      EXPECT_OK(get_node(0).write_data(file_, 2 * index * kBlockSize, block_));
      max_duration =
          std::max(max_duration, cluster_->get_simulator().get_elapsed_time() - start_time);
    }
    return max_duration / kLatency;
  }

  InodeId file_;
  std::string block_ = generate_data(kBlockSize, 2);
};

TEST_F(CommitRoundTripTest, WriteTakesOneInFormat2) {
  create_file(2);
  EXPECT_EQ(count_round_trips_per_write(), 1);
}

TEST_F(CommitRoundTripTest, WriteTakesTwoInFormat1) {
  create_file(1);
  EXPECT_EQ(count_round_trips_per_write(), 2);
}

TEST_F(CommitRoundTripTest, ReplayAndCheckRebuildADamagedSectorOfTheLastWrite) {
  create_file(2);
  for (const uint64_t index : {0, 1}) {                   // The data, and the extent node.
    ASSERT_OK(get_node(0).write_data(file_, 0, block_));  // Fills the pool.
    cluster_->advance_clock(3s);
    const std::string data = generate_data(kBlockSize, index);
    ASSERT_OK(get_node(0).write_data(file_, 0, data));
    const SlotIndex slot = get_node(0).get_status().id.value().slot;
    cluster_->kill_all_nodes();
    SimulatedProcess& tool = cluster_->get_tool_process();
    const auto device = cluster_->get_disk().open_device(tool);
    const ReplayPlan plan = require_value(cluster_->get_simulator().run_task(
        tool,
        plan_replay({tool.get_environment().loop, *device, cluster_->get_superblock(), slot})));
    const LoggedBlocks last = plan.logged_blocks.back();
    const BlockNumber block = index == 0 ? plan.logged_blocks.front().first_block
                                         : last.first_block + last.block_count - 1;
    cluster_->get_disk().write_image(block * kBlockSize, as_bytes("damaged!"));
    EXPECT_OK(cluster_->run_fsck());
    ASSERT_OK(cluster_->start_all_nodes());
    file_ = require_value(get_node(0).open_file("/file"));
    EXPECT_TRUE(has_content(get_node(0).read_data(file_, 0, kBlockSize), data));
  }
  EXPECT_GE(probes_.get_count("wal.data_sector_rebuilt"), 4);
}

}  // namespace
}  // namespace rollfs
