#include "runtime/machine_load.h"

#include <sched.h>

#include <fstream>
#include <utility>

namespace rollfs {
namespace {

constexpr double kOverloadThreadsPerCpu = 4;

}  // namespace

std::optional<double> read_threads_per_cpu() {
  double average = 0;
  double runnable_count = 0;
  cpu_set_t cpus;
  if (!(std::ifstream("/proc/loadavg") >> average >> average >> average >> runnable_count) ||
      ::sched_getaffinity(0, sizeof(cpus), &cpus) != 0) {
    return std::nullopt;
  }
  return (runnable_count - 1) / CPU_COUNT(&cpus);
}

bool has_spare_cpu() { return read_threads_per_cpu().value_or(1) <= 0.5; }

CpuTimes read_cpu_times() {
  std::string label;
  CpuTimes times;
  uint64_t nice_ticks = 0;
  std::ifstream("/proc/stat") >> label >> times.user_ticks >> nice_ticks >> times.system_ticks;
  times.user_ticks += nice_ticks;
  return times;
}

bool OverloadDetector::record_sample(double threads_per_cpu) {
  mean_threads_per_cpu_ = (mean_threads_per_cpu_ + threads_per_cpu) / 2;
  if (mean_threads_per_cpu_ < kOverloadThreadsPerCpu) {
    times_.reset();
    return false;
  }
  const CpuTimes current = read_times_();
  const CpuTimes previous = std::exchange(times_, current).value_or(current);
  return current.system_ticks - previous.system_ticks > current.user_ticks - previous.user_ticks;
}

}  // namespace rollfs
