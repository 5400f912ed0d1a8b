// The bandwidth and IOPS limits of the stand-in.
#include <deque>

#include "disk/control_client.h"
#include "disk/disk_fixture.h"

namespace rollfs {
namespace {

class PortLimitsTest : public testing::Test, public DiskFixture {
 public:
  void start_writes(size_t count, size_t size) {
    for (size_t index = 0; index < count; ++index) {
      writes.emplace_back(first_process, write_filled(*first, index * size, size, 1));
    }
  }

  Duration wait_for_writes() {
    const Duration start = simulator->get_elapsed_time();
    for (const PendingCommand& write : writes) {
      EXPECT_OK(wait_for_result(write));
    }
    return simulator->get_elapsed_time() - start;
  }

  DiskControlClient control{second_process.get_environment(), disk.get_url()};
  std::deque<PendingCommand> writes;
};

auto is_near(Duration expected) {
  return testing::AllOf(testing::Gt(expected - 20ms), testing::Lt(expected + 20ms));
}

TEST_F(PortLimitsTest, BandwidthLimitsLargeCommands) {
  ASSERT_OK(run_on_second(control.set_limits({.byte_count = 4 * kMiB, .command_count = 1000})));
  start_writes(8, kMiB);
  EXPECT_THAT(wait_for_writes(), is_near(2s));
}

TEST_F(PortLimitsTest, IopsLimitSmallCommands) {
  ASSERT_OK(run_on_second(control.set_limits({.byte_count = 4 * kMiB, .command_count = 100})));
  start_writes(100, 512);
  EXPECT_THAT(wait_for_writes(), is_near(1s));
}

TEST_F(PortLimitsTest, SmallCommandWaitsBehindOtherInitiator) {
  disk.set_limits({.byte_count = 4 * kMiB});
  start_writes(8, kMiB);
  simulator->run_for(500ms);
  const Duration start = simulator->get_elapsed_time();
  ASSERT_OK(run_on_second(second->read(0, 512)));
  EXPECT_THAT(simulator->get_elapsed_time() - start, is_near(1500ms));
}

TEST_F(PortLimitsTest, NewLimitAppliesToQueuedCommands) {
  disk.set_limits({.byte_count = kKiB});
  start_writes(8, kMiB);
  simulator->run_for(500ms);
  disk.set_limits({.byte_count = 8 * kMiB});
  EXPECT_THAT(wait_for_writes(), is_near(1s));
  EXPECT_EQ(disk.get_statistics().written_bytes, 8 * kMiB);
}

}  // namespace
}  // namespace rollfs
