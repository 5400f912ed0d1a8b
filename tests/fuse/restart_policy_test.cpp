#include "daemon/supervisor/restart_policy.h"

#include <gtest/gtest.h>

namespace rollfs {
namespace {

constexpr TimePoint kStart = TimePoint() + 1h;

TEST(RestartPolicyTest, StartsAtOnceAndJoinsAfterTheLeaseOfAnyCrashedDaemon) {
  RestartPolicy policy;
  const auto first = policy.record_crash(kStart, kStart + 3s).value();
  EXPECT_EQ(first.start_time, kStart);
  EXPECT_EQ(first.join_time, kStart + 4s);
  const auto second = policy.record_crash(kStart + 100ms, TimePoint()).value();
  EXPECT_EQ(second.start_time, kStart + 1s);
  EXPECT_EQ(second.join_time, kStart + 4s);
}

TEST(RestartPolicyTest, BacksOffUntilADaemonIsStable) {
  RestartPolicy policy;
  TimePoint now = kStart;
  for (const Duration delay : {0s, 1s, 2s, 4s, 8s, 16s, 16s}) {
    now += 20s;
    EXPECT_EQ(policy.record_crash(now, TimePoint()).value().join_time, now + delay);
  }
  now += RestartPolicy::kStableDuration;
  EXPECT_EQ(policy.record_crash(now, TimePoint()).value().join_time, now);
}

TEST(RestartPolicyTest, GivesUpOnDaemonsThatCrashAtTheirStart) {
  RestartPolicy policy;
  int start_count = 0;
  for (auto schedule = policy.record_crash(kStart, kStart); schedule && start_count < 100;
       schedule = policy.record_crash(schedule->start_time + 1ms, kStart)) {
    ++start_count;
  }
  EXPECT_EQ(start_count, RestartPolicy::kMaxFailedStartCount);
}

}  // namespace
}  // namespace rollfs
