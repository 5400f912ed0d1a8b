// The data of a write reaches the disk before its log entry.
#include "fs/filesystem_fixture.h"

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

TEST_F(CommitRoundTripTest, WriteTakesTwoInFormat2) {
  create_file(2);
  EXPECT_EQ(count_round_trips_per_write(), 2);
}

TEST_F(CommitRoundTripTest, WriteTakesTwoInFormat1) {
  create_file(1);
  EXPECT_EQ(count_round_trips_per_write(), 2);
}

}  // namespace
}  // namespace rollfs
