#include "fuse/names/lock_queue_detector.h"

#include <gtest/gtest.h>

namespace rollfs {
namespace {

class LockQueueDetectorTest : public testing::Test {
 protected:
  // Returns how many of 100 creates by `thread_count` threads predict a waiter.
  int count_predictions(uint32_t thread_count, Duration idle_time) {
    int count = 0;
    for (uint32_t index = 0; index < 100; ++index) {
      const uint32_t thread_id = 1 + (index % thread_count);
      detector_.record_acquisition(thread_id, now_ += idle_time);
      count += detector_.predict_waiter() ? 1 : 0;
      detector_.record_release(thread_id, now_ += 10ms);
    }
    return count;
  }

  LockQueueDetector detector_;
  TimePoint now_;
};

TEST_F(LockQueueDetectorTest, OneThreadOrAnIdleLockIsNoQueue) {
  EXPECT_EQ(count_predictions(1, 0ms), 0);
  EXPECT_EQ(count_predictions(2, 5ms), 0);
}

TEST_F(LockQueueDetectorTest, PredictionStartsAtTheFirstHandoffAndEndsSoonAfterTheLast) {
  EXPECT_EQ(count_predictions(2, 0ms), 99);
  EXPECT_EQ(count_predictions(2, 5ms), 31);
}

}  // namespace
}  // namespace rollfs
