#include "disk/repetition_detector.h"

#include <gtest/gtest.h>

namespace rollfs {
namespace {

class RepetitionDetectorTest : public testing::Test {
 protected:
  bool may_have_repeated(Duration issue_time, Duration completion_time) {
    return detector_.may_have_repeated(TimePoint(issue_time), TimePoint(completion_time));
  }

  PathErrors errors_{.counters = "sda=0x0 ", .command_timeout = 30s};
  int read_count_ = 0;
  RepetitionDetector detector_{[this] {
    ++read_count_;
    return errors_;
  }};
};

TEST_F(RepetitionDetectorTest, FastWritesReadTheCountersOncePerInterval) {
  for (Duration time = 1s; time < 1s + RepetitionDetector::kSampleInterval; time += 1ms) {
    EXPECT_FALSE(may_have_repeated(time - 50ms, time));
  }
  EXPECT_EQ(read_count_, 2);
}

TEST_F(RepetitionDetectorTest, ErrorBeforeAnEarlierHeartbeatDoesNotAffectASlowWrite) {
  errors_.counters = "sda=0x1 ";
  EXPECT_FALSE(may_have_repeated(1s, 1001ms));
  EXPECT_FALSE(may_have_repeated(60s, 61s));
}

TEST_F(RepetitionDetectorTest, ErrorThatAFastWriteSamplesAffectsAPendingSlowWrite) {
  errors_.counters = "sda=0x1 ";
  EXPECT_FALSE(may_have_repeated(2s, 2001ms));
  EXPECT_TRUE(may_have_repeated(1s, 3s));
}

TEST_F(RepetitionDetectorTest, SlowWriteWithoutAnErrorIsRepeatedOnlyAfterTheTimeout) {
  EXPECT_FALSE(may_have_repeated(1s, 30s));
  EXPECT_TRUE(may_have_repeated(1s, 31s));
}

TEST_F(RepetitionDetectorTest, PathErrorAffectsEveryWriteThatWasPending) {
  errors_.counters = "sda=0x2 ";
  EXPECT_TRUE(may_have_repeated(1s, 8s));
  EXPECT_TRUE(may_have_repeated(2s, 9s));
  EXPECT_FALSE(may_have_repeated(9s, 12s));
}

TEST_F(RepetitionDetectorTest, FailedAttemptCountsHoweverFastItWas) {
  detector_.record_failure(TimePoint(1001ms));
  EXPECT_TRUE(may_have_repeated(1s, 1002ms));
}

}  // namespace
}  // namespace rollfs
