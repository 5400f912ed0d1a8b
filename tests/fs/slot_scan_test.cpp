// The slot headers that a departure makes the cluster read do not grow with the number of nodes.
#include "fs/filesystem_fixture.h"

namespace rollfs {
namespace {

class SlotScanTest : public FilesystemTest {
 protected:
  static constexpr size_t kNodeCount = 100;

  void SetUp() override { start_cluster({.node_count = kNodeCount, .disk = {.size = 256 * kGiB}}); }

  uint64_t count_checks() { return probes_.get_count("fs.slot_checked"); }
};

TEST_F(SlotScanTest, ALeaveOrAFailureChecksFewSlots) {
  constexpr size_t kLeaveCount = 60;
  for (size_t index = 1; index <= kLeaveCount; ++index) {
    ASSERT_OK(get_node(index).stop());
  }
  cluster_->advance_clock(1s);
  EXPECT_GE(count_checks(), kLeaveCount);
  EXPECT_LT(count_checks(), 3 * kLeaveCount);

  const uint64_t earlier_count = count_checks();
  kill_node(kNodeCount - 1);
  cluster_->advance_clock(1s);
  EXPECT_LT(count_checks() - earlier_count, 10);
}

TEST_F(SlotScanTest, TheLastOfSimultaneousUnmountsFreesTheOrphansOfAll) {
  for (size_t index = 0; index < kNodeCount; ++index) {
    ASSERT_OK(get_node(index).write_file("/file", "data"));
    ASSERT_OK(get_node((index + 1) % kNodeCount).open_file("/file"));
    ASSERT_OK(get_node(index).unlink_file("/file"));
  }
  std::deque<PendingCall<void>> stops;
  for (size_t index = 0; index < kNodeCount; ++index) {
    stops.emplace_back(get_node(index), get_node(index).run_stop(), static_cast<int>(index) * 20ms);
  }
  for (PendingCall<void>& stop : stops) {
    ASSERT_OK(stop.wait_for_result());
  }
  EXPECT_LT(count_checks(), 10 * kNodeCount);
  ASSERT_OK(get_node(0).start());
  const uint64_t adoption_count = probes_.get_count("fs.orphan_adopted");
  cluster_->advance_clock(1s);
  EXPECT_EQ(probes_.get_count("fs.orphan_adopted"), adoption_count);
  EXPECT_EQ(get_node(0).get_status().filesystem.orphan_count, 0);
}

}  // namespace
}  // namespace rollfs
