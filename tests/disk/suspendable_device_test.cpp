#include "disk/suspendable_device.h"

#include "disk/disk_fixture.h"

namespace rollfs {
namespace {

Task<Result<>> suspend_device(SuspendableDevice& device) {
  co_await device.suspend();
  co_return {};
}

// The parameter tells whether the pending write is cancelled.
class SuspendableDeviceTest : public testing::TestWithParam<bool>, public DiskFixture {};

INSTANTIATE_TEST_SUITE_P(Cancelled, SuspendableDeviceTest, testing::Bool(),
                         testing::PrintToStringParamName());

TEST_P(SuspendableDeviceTest, WaitsForEarlierCommandsAndHoldsBackLaterOnes) {
  SuspendableDevice device(std::move(first));
  disk.pause_commands(2s);
  PendingCommand earlier_write(first_process, write_filled(device, 0, kTestSectorSize, 1));
  simulator->run_for(100ms);
  if (GetParam()) {
    earlier_write.cancel();
  }
  const PendingCommand suspension(first_process, suspend_device(device));
  simulator->run_for(100ms);
  const PendingCommand later_write(first_process, write_filled(device, 0, kTestSectorSize, 2));
  simulator->run_for(1s);
  EXPECT_FALSE(suspension.is_complete());

  ASSERT_OK(wait_for_result(suspension));
  simulator->run_for(10s);
  EXPECT_EQ(copy_bytes(run_on_second(second->read(0, kTestSectorSize)).value()),
            make_filled_bytes(kTestSectorSize, 1));
  device.resume();
  EXPECT_OK(wait_for_result(later_write));
}

}  // namespace
}  // namespace rollfs
