#include "membership/stall_detector.h"

#include <gtest/gtest.h>

namespace rollfs {
namespace {

using Reports = StallDetector::Reports;
using Verdict = StallDetector::Verdict;

constexpr NodeId kFirst{1, 1};
constexpr NodeId kSecond{2, 1};
constexpr NodeId kThird{3, 1};
constexpr TimePoint kStartTime(1h);
const StallReport kStuck{StallDetector::kStuckTimeout, {9}, {}};

// Returns the verdict once `reports` have lasted for the deadlock timeout.
std::optional<Verdict> classify_persistent_reports(const Reports& reports,
                                                   size_t member_count = 8) {
  StallDetector detector;
  detector.detect_stalls(reports, member_count, false, kStartTime);
  return detector.detect_stalls(reports, member_count, false,
                                kStartTime + StallDetector::kDeadlockTimeout);
}

TEST(StallDetectorTest, EvictsOnlyTheRootOfAChain) {
  Reports reports{{kFirst, {0s, {7}, {8}}}, {kSecond, {0s, {8}, {9}}}, {kThird, {13s, {9}, {}}}};
  EXPECT_EQ(classify_persistent_reports(reports), std::nullopt);
  reports[kThird] = kStuck;
  EXPECT_EQ(classify_persistent_reports(reports), (Verdict{kThird, EvictionCause::kStuck}));
}

TEST(StallDetectorTest, EvictsTheHolderOfTheLastLockOfACycleAndNoWaiterOutsideIt) {
  const Reports reports{
      {kFirst, {0s, {99}, {8}}}, {kSecond, {0s, {8}, {9}}}, {kThird, {0s, {9}, {8}}}};
  EXPECT_EQ(StallDetector().detect_stalls(reports, 8, false, kStartTime), std::nullopt);
  EXPECT_EQ(classify_persistent_reports(reports), (Verdict{kThird, EvictionCause::kDeadlock}));
}

TEST(StallDetectorTest, SparesACycleThatAlsoWaitsForSomethingElse) {
  Reports reports{{kFirst, {0s, {7}, {8}}}, {kSecond, {0s, {8}, {7, 9}}}};
  EXPECT_EQ(classify_persistent_reports(reports), std::nullopt);
  reports[kThird] = {0s, {9}, {}};  // It waits for the disk.
  EXPECT_EQ(classify_persistent_reports(reports), std::nullopt);
}

TEST(StallDetectorTest, DisturbanceRestartsTheDeadlockTimeout) {
  const Reports reports{{kFirst, {0s, {7}, {8}}}, {kSecond, {0s, {8}, {7}}}};
  StallDetector detector;
  for (Duration time{}; time < 20s; time += 1s) {
    EXPECT_EQ(detector.detect_stalls(reports, 8, time == 9s, kStartTime + time), std::nullopt);
  }
  EXPECT_TRUE(detector.detect_stalls(reports, 8, false, kStartTime + 20s));
}

TEST(StallDetectorTest, EvictsNobodyIfManyMembersStall) {
  const Reports reports{{kFirst, {5s, {7}, {}}}, {kSecond, {5s, {8}, {}}}, {kThird, kStuck}};
  EXPECT_EQ(classify_persistent_reports(reports, 59), std::nullopt);
  EXPECT_TRUE(classify_persistent_reports(reports, 60));
}

TEST(StallDetectorTest, EvictsTwicePerMinuteAndNeverDuringADisturbance) {
  const Reports reports{{kFirst, kStuck}};
  StallDetector detector;
  EXPECT_EQ(detector.detect_stalls(reports, 8, true, kStartTime), std::nullopt);
  detector.record_eviction(kStartTime);
  EXPECT_TRUE(detector.detect_stalls(reports, 8, false, kStartTime + 4s));
  detector.record_eviction(kStartTime + 4s);
  EXPECT_TRUE(detector.detect_stalls(reports, 60, false, kStartTime + 8s));
  EXPECT_EQ(detector.detect_stalls(reports, 8, false, kStartTime + 59s), std::nullopt);
  EXPECT_TRUE(detector.detect_stalls(reports, 8, false, kStartTime + 60s));
}

}  // namespace
}  // namespace rollfs
