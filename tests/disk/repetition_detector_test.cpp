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

TEST_F(RepetitionDetectorTest, FastWriteReadsNoCounter) {
  EXPECT_FALSE(may_have_repeated(1s, 1050ms));
  EXPECT_EQ(read_count_, 1);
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
