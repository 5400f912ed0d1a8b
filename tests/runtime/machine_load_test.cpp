#include "runtime/machine_load.h"

#include <gtest/gtest.h>

namespace rollfs {
namespace {

class OverloadDetectorTest : public testing::Test {
 protected:
  bool record_samples(int sample_count, double threads_per_cpu, uint64_t system_percent) {
    bool is_overloaded = false;
    for (; sample_count > 0; --sample_count) {
      times_.user_ticks += 100 - system_percent;
      times_.system_ticks += system_percent;
      is_overloaded = detector_.record_sample(threads_per_cpu);
    }
    return is_overloaded;
  }

  CpuTimes times_;
  OverloadDetector detector_{[this] { return times_; }};
};

TEST_F(OverloadDetectorTest, FollowsTheLengthOfTheRunQueues) {
  EXPECT_FALSE(record_samples(10, 3, 70));
  EXPECT_TRUE(record_samples(2, 8, 70));
  EXPECT_FALSE(record_samples(2, 1, 70));
}

TEST_F(OverloadDetectorTest, IgnoresThreadsThatCompute) {
  EXPECT_TRUE(record_samples(10, 8, 70));
  EXPECT_FALSE(record_samples(1, 8, 10));
}

TEST(MachineLoadTest, ReadsTheCountersOfTheKernel) {
  EXPECT_TRUE(read_threads_per_cpu().has_value());
  const CpuTimes times = read_cpu_times();
  EXPECT_GT(times.user_ticks, 0);
  EXPECT_GT(times.system_ticks, 0);
}

}  // namespace
}  // namespace rollfs
