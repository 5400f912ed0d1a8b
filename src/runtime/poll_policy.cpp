#include "runtime/poll_policy.h"

#include <sched.h>

#include <algorithm>
#include <fstream>

namespace rollfs {
namespace {

// A sleep includes the wakeup that polling would have saved.
constexpr Duration kMaxShortSleep = 2 * PollPolicy::kMaxPollDuration;
// A short wait adds one credit.
constexpr int kMinPollCredit = 256;
constexpr int kMaxCredit = 512;
constexpr int kLongSleepCost = 4;
// Bounds the wasted time to about 1 us per event.
constexpr int kFailedPollCost = 64;
constexpr int kWaitsPerCpuCheck = 128;

}  // namespace

bool has_spare_cpu() {
  std::ifstream input("/proc/loadavg");
  double average = 0;
  int runnable_count = 0;
  cpu_set_t cpus;
  return (input >> average >> average >> average >> runnable_count) &&
         ::sched_getaffinity(0, sizeof(cpus), &cpus) == 0 &&
         runnable_count - 1 <= CPU_COUNT(&cpus) / 2;
}

bool PollPolicy::should_poll() const { return credit_ >= kMinPollCredit; }

void PollPolicy::record_wait(Duration duration) {
  if (should_poll()) {
    credit_ += duration < kMaxPollDuration ? 1 : -kFailedPollCost;
  } else {
    credit_ += duration < kMaxShortSleep ? 1 : -kLongSleepCost;
  }
  credit_ = std::clamp(credit_, 0, kMaxCredit);
  if (!should_poll()) {
    return;
  }
  if (waits_until_cpu_check_ > 0) {
    --waits_until_cpu_check_;
  } else if (check_spare_cpu_()) {
    waits_until_cpu_check_ = kWaitsPerCpuCheck;
  } else {
    credit_ = 0;
  }
}

}  // namespace rollfs
