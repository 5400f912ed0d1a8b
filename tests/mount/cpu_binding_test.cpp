// The CPU affinity of a daemon on a busy machine.
#include <sched.h>

#include <thread>

#include "mount/cluster_fixture.h"
#include "node/mount_table.h"

namespace rollfs {
namespace {

cpu_set_t get_affinity(pid_t thread_id) {
  cpu_set_t cpus{};
  EXPECT_EQ(::sched_getaffinity(thread_id, sizeof(cpus), &cpus), 0);
  return cpus;
}

// Confines the test to two CPUs.
class DaemonAffinityTest : public ClusterFixture {
 protected:
  void SetUp() override {
    ClusterFixture::SetUp();
    if (CPU_COUNT(&original_cpus_) < 2 || !std::filesystem::exists("/proc/self/schedstat")) {
      GTEST_SKIP() << "requires 2 CPUs and /proc/self/schedstat";
    }
    for (int cpu = 0; CPU_COUNT(&test_cpus_) > 2; ++cpu) {
      CPU_CLR(cpu, &test_cpus_);
    }
    ASSERT_SYSCALL(::sched_setaffinity(0, sizeof(test_cpus_), &test_cpus_));
  }

  void TearDown() override {
    ::sched_setaffinity(0, sizeof(original_cpus_), &original_cpus_);
    ClusterFixture::TearDown();
  }

  [[nodiscard]] static int count_allowed_cpus(pid_t thread_id) {
    const cpu_set_t cpus = get_affinity(thread_id);
    return CPU_COUNT(&cpus);
  }

  cpu_set_t original_cpus_ = get_affinity(0);
  cpu_set_t test_cpus_ = original_cpus_;
};

TEST_F(DaemonAffinityTest, DelayedDaemonBindsItselfAndItsSuccessorDoesNotInheritThat) {
  ASSERT_TRUE(start_cluster(1));
  EXPECT_THAT(list_rollfs_devices(), testing::Contains(get_device_number(get_path(0))));
  EXPECT_FALSE(list_rollfs_devices().contains(get_device_number("/proc")));
  const pid_t daemon = get_status(0)["pid"];
  // It may be bound already. An affinity that is set from outside would replace that binding.
  ASSERT_LE(count_allowed_cpus(daemon), 2);
  const sched_param parameters{};  // With this policy, a wakeup preempts no other thread.
  ASSERT_SYSCALL(::sched_setscheduler(daemon, SCHED_BATCH, &parameters));
  std::vector<std::jthread> threads;
  for (const bool is_caller : {true, true, false, false, false, false}) {
    threads.emplace_back([is_caller, path = get_path(0)](const std::stop_token& stop_token) {
      for (std::error_code error; !stop_token.stop_requested();) {
        if (is_caller) {
          std::ignore = std::filesystem::space(path, error);
        }
      }
    });
  }
  ASSERT_TRUE(wait_until([&] { return count_allowed_cpus(daemon) == 1; }, kRecoveryTimeout));
  threads.clear();

  // The wrapper records the affinity that the successor starts with.
  const Path wrapper = get_directory() / "wrapper.sh";
  const Path cpu_count_file = get_directory() / "cpu_count";
  write_file(wrapper, fmt::format("#!/bin/sh\nnproc >>'{}'\nexec '{}' \"$@\"\n",
                                  cpu_count_file.string(), ROLLFS_EXECUTABLE));
  ASSERT_SYSCALL(::chmod(wrapper.c_str(), 0755));
  ASSERT_TRUE(has_succeeded(run_rollfs(
      fmt::format("upgrade node '{}' --binary '{}'", get_path(0).string(), wrapper.string()))));
  EXPECT_GE(std::stoi(read_file(cpu_count_file)), 2);
}

}  // namespace
}  // namespace rollfs
