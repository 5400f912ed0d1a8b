#include "tools/bench/floor/floor_report.h"

#include <sched.h>
#include <unistd.h>

#include <fstream>
#include <sstream>

namespace rollfs {

CpuTimes read_cpu_times() {
  timespec time{};
  ::clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &time);
  CpuTimes times{.process = std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec)};
  cpu_set_t allowed_cpus{};
  ::sched_getaffinity(0, sizeof(allowed_cpus), &allowed_cpus);
  std::ifstream file("/proc/stat");
  std::string line;
  std::getline(file, line);  // The sum of all CPUs.
  while (std::getline(file, line) && line.starts_with("cpu")) {
    std::array<int64_t, 8> fields{};
    std::istringstream stream(line.substr(3));
    for (int64_t& field : fields) {
      stream >> field;
    }
    const auto [cpu, user, nice, system, idle, io_wait, interrupt, soft_interrupt] = fields;
    if (CPU_ISSET(cpu, &allowed_cpus)) {
      times.machine += Duration(1s) / ::sysconf(_SC_CLK_TCK) *
                       (user + nice + system + interrupt + soft_interrupt);
    }
  }
  return times;
}

std::string format_floor_report(const FloorStatistics& statistics, Duration interval,
                                CpuTimes start, CpuTimes end) {
  const auto count = static_cast<int64_t>(statistics.scratch_file_count);
  return fmt::format(
      "{} scratch files/s; per file: directory lock {} us, floor CPU {} us, total CPU {} us",
      count * 1s / interval, statistics.lock_hold_time / count / 1us,
      (end.process - start.process) / count / 1us, (end.machine - start.machine) / count / 1us);
}

}  // namespace rollfs
