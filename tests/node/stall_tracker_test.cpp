#include "node/stall_tracker.h"

#include <gtest/gtest.h>

#include "fs/request_waits.h"

namespace rollfs {
namespace {

using enum StallTracker::Activity;

const WaitRecord kLockRequest{make_lock_name(LockType::kInode, 7), 1};
const WaitRecord kSizeUpdate{make_lock_name(kWatcherRequestType, 7), 1};

Duration measure_local_stall(const WaitSnapshot& waits, StallTracker::Activity activity,
                             Duration duration, Duration interval = 100ms) {
  StallTracker tracker;
  for (Duration time{}; time < duration; time += interval) {
    tracker.record_sample(waits, activity, interval);
  }
  return tracker.report_stall().value_or(StallReport{}).local_stall;
}

TEST(StallTrackerTest, BusyEventLoopExemptsAnObligationFor22Seconds) {
  EXPECT_EQ(measure_local_stall({{kLockRequest}}, kComputing, 21s, 3s), 0s);
  EXPECT_EQ(measure_local_stall({{kLockRequest}}, kComputing, 24s, 3s), 24s);
}

TEST(StallTrackerTest, BusyDiskExemptsALockRequestButNoSizeUpdate) {
  EXPECT_EQ(measure_local_stall({{kLockRequest}}, kBusy, 100s), 0s);
  EXPECT_EQ(measure_local_stall({{kSizeUpdate}}, kBusy, 21s), 0s);
  EXPECT_EQ(measure_local_stall({{kSizeUpdate}}, kBusy, 22s), 22s);
}

TEST(StallTrackerTest, WaitForAnotherNodeExemptsABusyNode) {
  EXPECT_LE(measure_local_stall({{kSizeUpdate}, {kLockRequest}}, kComputing, 100s), 1s);
}

TEST(StallTrackerTest, SuccessiveWaitsExcuseAnObligationFor60Seconds) {
  StallTracker tracker;
  uint64_t serial = 2;
  const auto record_samples = [&](Duration duration) {
    for (Duration time{}; time < duration; time += 100ms) {
      serial += time % 2s == 0s ? 1 : 0;
      const WaitRecord older_wait{kLockRequest.name, serial};
      const WaitRecord newer_wait{kLockRequest.name, serial + 1};
      tracker.record_sample({{kSizeUpdate}, {older_wait, newer_wait}}, kBusy, 100ms);
    }
    return tracker.report_stall().value_or(StallReport{}).local_stall;
  };
  EXPECT_EQ(record_samples(60s), 0s);
  EXPECT_GE(record_samples(22s), 22s);
}

}  // namespace
}  // namespace rollfs
