#include "fs/filesystem_fixture.h"
#include "fs/space/trimmer.h"
#include "node/incarnation.h"

namespace rollfs {
namespace {

Trimmer& get_trimmer(SimulatedNode& node) {
  return node.get_daemon().find_incarnation()->get_filesystem().get_trimmer();
}

// Returns the discarded size.
Task<Result<uint64_t>> trim_volume(Trimmer& trimmer) {
  uint64_t size = 0;
  for (TrimProgress progress{0, 1}; progress.position < progress.end_position;) {
    progress = CO_TRY(co_await trimmer.trim_from(progress.position));
    size += progress.discarded_size;
  }
  co_return size;
}

class TrimTest : public testing::TestWithParam<uint64_t> {
 protected:
  static constexpr uint64_t kRemovedSize = 24 * kMiB;

  void SetUp() override {
    ASSERT_OK(cluster_.start_all_nodes());
    write_files(1);
    ASSERT_OK(writer_.write_file("/removed", std::string(kRemovedSize, 'r')));
    ASSERT_OK(writer_.unlink_file("/removed"));
    cluster_.advance_clock(5s);
  }

  void write_files(size_t count) {
    for (; count > 0; --count) {
      const std::string data = generate_data(300 * kKiB, contents_.size());
      const Result<> result = writer_.write_file(fmt::format("/{}", contents_.size()), data);
      if (get_error_code(result) == ENOSPC) {
        return;
      }
      ASSERT_OK(result);
      contents_.push_back(data);
    }
  }

  void hold_discard(PathFailure failure) {
    disk_.hold_write(trimming_node_.get_host(), {failure,
                                                 [this](uint64_t /*offset*/, ByteSpan data) {
                                                   return has_held_discard_ = data.empty();
                                                 },
                                                 /*includes_discards=*/true});
  }

  void expect_intact_files() {
    ASSERT_OK(cluster_.stop_all_nodes());
    EXPECT_EQ(disk_.release_writes() > 0, has_held_discard_);
    ASSERT_OK(writer_.start());
    for (size_t index = 0; index < contents_.size(); ++index) {
      EXPECT_TRUE(has_content(writer_.read_file(fmt::format("/{}", index)), contents_[index]));
    }
    EXPECT_OK(cluster_.run_fsck());
  }

  SimulatedCluster cluster_{{.seed = GetParam(), .disk = {.size = 64 * kMiB}}};
  SimulatedDisk& disk_ = cluster_.get_disk();
  SimulatedNode& writer_ = cluster_.get_node(0);
  SimulatedNode& trimming_node_ = cluster_.get_node(1);
  std::vector<std::string> contents_;
  bool has_held_discard_ = false;
};

INSTANTIATE_TEST_SUITE_P(Seeds, TrimTest, testing::Range<uint64_t>(1, 4));

TEST_P(TrimTest, DiscardsWhatNoFileOrPoolHas) {
  const uint64_t size = trimming_node_.run_task(trim_volume(get_trimmer(trimming_node_))).value();
  EXPECT_GT(size, kRemovedSize - (2 * kMiB));
  expect_intact_files();
}

TEST_P(TrimTest, RunsBesideAllocation) {
  while (contents_.size() < 90) {
    PendingCall call(trimming_node_, trim_volume(get_trimmer(trimming_node_)));
    write_files(5);
    ASSERT_OK(call.wait_for_result());
  }
  expect_intact_files();
}

TEST_P(TrimTest, LateDiscardOfAFencedNodeHitsNoFile) {
  hold_discard(PathFailure::kDiskLoss);
  {
    const PendingCall call(trimming_node_, trim_volume(get_trimmer(trimming_node_)));
    ASSERT_TRUE(cluster_.wait_until([&] { return has_held_discard_; }, 10s));
  }
  cluster_.advance_clock(1s);
  trimming_node_.kill();
  write_files(SIZE_MAX);
  expect_intact_files();
}

TEST_P(TrimTest, RepeatedDiscardHitsNoFile) {
  hold_discard(PathFailure::kFailover);
  EXPECT_EQ(get_error_code(trimming_node_.run_task(trim_volume(get_trimmer(trimming_node_)))), EIO);
  write_files(SIZE_MAX);
  expect_intact_files();
}

TEST_P(TrimTest, CancelledStepSurvivesALiveUpgradeAndAnUnmount) {
  for (const bool is_upgrade : {true, false}) {
    {
      const PendingCall call(trimming_node_, trim_volume(get_trimmer(trimming_node_)));
      cluster_.advance_clock(GetParam() * 2ms);
    }
    ASSERT_OK(is_upgrade ? trimming_node_.upgrade() : trimming_node_.stop());
    write_files(30);
  }
  expect_intact_files();
}

}  // namespace
}  // namespace rollfs
