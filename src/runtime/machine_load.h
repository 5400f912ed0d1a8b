// How busy the CPUs of the machine are.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>

namespace rollfs {

// Returns the number of other runnable threads per CPU that the caller may use, or none on failure.
std::optional<double> read_threads_per_cpu();

// True if the other runnable threads fit half of those CPUs.
bool has_spare_cpu();

// Of all CPUs since the boot. Zeros on failure.
struct CpuTimes {
  uint64_t user_ticks = 0;
  uint64_t system_ticks = 0;
};

CpuTimes read_cpu_times();

// Detects long run queues on a machine that spends most of its time in the kernel. Queues of
// threads that compute do not count, because fewer wakeups would not shorten them.
class OverloadDetector {
 public:
  explicit OverloadDetector(std::function<CpuTimes()> read_times = read_cpu_times)
      : read_times_(std::move(read_times)) {}

  // Takes a periodic result of read_threads_per_cpu(). Returns true during an overload.
  bool record_sample(double threads_per_cpu);

 private:
  std::function<CpuTimes()> read_times_;
  double mean_threads_per_cpu_ = 0;
  std::optional<CpuTimes> times_;  // Expensive, and so read only while the queues are long.
};

}  // namespace rollfs
