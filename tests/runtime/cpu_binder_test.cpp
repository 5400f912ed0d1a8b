#include "runtime/cpu_binder.h"

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

#include <latch>

#include "runtime/cpu_binding_policy.h"

namespace rollfs {
namespace {

constexpr SchedulingSample kPromptSample{.run_time = 50ms, .run_delay = 1ms};
constexpr SchedulingSample kDelayedSample{.run_time = 50ms, .run_delay = 60ms};
constexpr SchedulingSample kStarvedSample{.run_time = 10ms, .run_delay = 190ms};

void record_samples(CpuBindingPolicy& policy, const SchedulingSample& sample, Duration duration) {
  for (; duration > 0s; duration -= CpuBindingPolicy::kSampleInterval) {
    policy.record_sample(sample);
  }
}

TEST(CpuBindingPolicyTest, BindsOnlyADelayedThreadOnABusyMachine) {
  CpuBindingPolicy policy;
  policy.record_sample(kPromptSample);
  EXPECT_FALSE(policy.should_bind());
  policy.record_sample({.run_time = 50ms, .run_delay = 60ms, .has_spare_cpu = true});
  EXPECT_FALSE(policy.should_bind());
  policy.record_sample(kDelayedSample);
  EXPECT_TRUE(policy.should_bind());
}

TEST(CpuBindingPolicyTest, StaysBoundUntilTheDelayHasEnded) {
  CpuBindingPolicy policy;
  policy.record_sample(kDelayedSample);
  record_samples(policy, {.run_time = 50ms, .run_delay = 5ms}, 10s);
  record_samples(policy, kPromptSample, 1s);
  EXPECT_TRUE(policy.should_bind());
  record_samples(policy, kPromptSample, 1s);
  EXPECT_FALSE(policy.should_bind());
}

TEST(CpuBindingPolicyTest, UnbindsAThreadThatDoesNotRunAndBacksOffIfItWasRunnable) {
  CpuBindingPolicy policy;
  policy.record_sample(kDelayedSample);
  policy.record_sample({});
  EXPECT_FALSE(policy.should_bind());
  policy.record_sample(kDelayedSample);
  EXPECT_TRUE(policy.should_bind());

  policy.record_sample({});
  policy.record_sample(kStarvedSample);
  record_samples(policy, kDelayedSample, 29s);
  EXPECT_FALSE(policy.should_bind());
  record_samples(policy, kDelayedSample, 1s);
  EXPECT_TRUE(policy.should_bind());
}

TEST(CpuBindingPolicyTest, BacksOffOnlyAfterStarvationOfABoundThread) {
  CpuBindingPolicy policy;
  policy.record_sample(kStarvedSample);
  EXPECT_TRUE(policy.should_bind());
  policy.record_sample(kStarvedSample);
  EXPECT_FALSE(policy.should_bind());
}

TEST(CpuBindingPolicyTest, AvoidsPreemptionOnlyBesideTasksThatBlockSoon) {
  SchedulingSample sample{.run_time = 50ms, .run_delay = 60ms, .run_count = 1000};
  CpuBindingPolicy policy;
  record_samples(policy, sample, 5s);
  EXPECT_FALSE(policy.should_avoid_preemption());
  sample.has_mostly_system_time = true;
  record_samples(policy, sample, 1s);
  EXPECT_TRUE(policy.should_avoid_preemption());

  sample.run_count = 50;
  policy.record_sample(sample);
  sample.run_count = 1000;
  record_samples(policy, sample, 29s);
  EXPECT_FALSE(policy.should_avoid_preemption());
  record_samples(policy, sample, 1s);
  EXPECT_TRUE(policy.should_avoid_preemption());

  sample.has_mostly_system_time = false;
  policy.record_sample(sample);
  EXPECT_FALSE(policy.should_avoid_preemption());
}

cpu_set_t get_affinity() {
  cpu_set_t cpus{};
  EXPECT_EQ(::sched_getaffinity(0, sizeof(cpus), &cpus), 0);
  return cpus;
}

int count_allowed_cpus() {
  const cpu_set_t cpus = get_affinity();
  return CPU_COUNT(&cpus);
}

bool has_affinity(const cpu_set_t& expected) {
  const cpu_set_t cpus = get_affinity();
  return CPU_EQUAL(&cpus, &expected);
}

CpuBinding make_binding(size_t cpu_index) {
  return {::gettid(), [cpu_index] { return cpu_index; }};
}

cpu_set_t get_bound_affinity(size_t cpu_index) {
  CpuBinding binding = make_binding(cpu_index);
  binding.set_bound(true);
  return get_affinity();
}

class CpuBindingTest : public testing::Test {
 protected:
  void SetUp() override {
    if (count_allowed_cpus() < 2) {
      GTEST_SKIP() << "requires 2 CPUs";
    }
  }
  void TearDown() override { ::sched_setaffinity(0, sizeof(original_), &original_); }

  cpu_set_t original_ = get_affinity();
};

TEST_F(CpuBindingTest, SelectsAnAllowedCpuByIndexAndRestoresTheAffinity) {
  const cpu_set_t first = get_bound_affinity(0);
  const cpu_set_t second = get_bound_affinity(1);
  EXPECT_TRUE(has_affinity(original_));

  CpuBinding binding = make_binding(count_allowed_cpus() + 1);
  binding.set_bound(true);
  EXPECT_EQ(count_allowed_cpus(), 1);
  EXPECT_TRUE(has_affinity(second));
  EXPECT_FALSE(has_affinity(first));
}

TEST_F(CpuBindingTest, UnbindsThreadsThatInheritedTheBinding) {
  CpuBinding binding = make_binding(0);
  binding.set_bound(true);
  std::latch updated(1);
  const std::jthread child([&] {
    updated.wait();
    EXPECT_TRUE(has_affinity(original_));
  });
  binding.set_bound(true);
  updated.count_down();
  EXPECT_EQ(count_allowed_cpus(), 1);
}

TEST_F(CpuBindingTest, ResetsAChildThatInheritedTheBindingAndThePolicy) {
  if (::sched_getscheduler(0) != SCHED_OTHER ||
      ::access(fmt::format("/proc/self/task/{}/children", ::gettid()).c_str(), R_OK) != 0) {
    GTEST_SKIP() << "requires the default policy, and the list of children in /proc";
  }
  CpuBinding binding = make_binding(0);
  binding.set_bound(true, /*avoids_preemption=*/true);
  const pid_t child = ::fork();
  ASSERT_GE(child, 0);
  if (child == 0) {
    ::_exit(::pause());
  }
  EXPECT_EQ(::sched_getscheduler(child), SCHED_BATCH);
  binding.set_bound(true, /*avoids_preemption=*/true);
  cpu_set_t cpus{};
  EXPECT_EQ(::sched_getaffinity(child, sizeof(cpus), &cpus), 0);
  EXPECT_TRUE(CPU_EQUAL(&cpus, &original_));
  EXPECT_EQ(::sched_getscheduler(child), SCHED_OTHER);
  ::kill(child, SIGKILL);
  ::waitpid(child, nullptr, 0);

  EXPECT_EQ(::sched_getscheduler(0), SCHED_BATCH);
  binding.set_bound(true);
  EXPECT_EQ(::sched_getscheduler(0), SCHED_OTHER);
}

TEST_F(CpuBindingTest, KeepsAnAffinityThatWasSetFromOutside) {
  const cpu_set_t external = get_bound_affinity(1);
  CpuBinding binding = make_binding(0);
  binding.set_bound(true);
  ASSERT_EQ(::sched_setaffinity(0, sizeof(external), &external), 0);
  binding.set_bound(true);
  binding.set_bound(false);
  EXPECT_TRUE(has_affinity(external));
}

}  // namespace
}  // namespace rollfs
