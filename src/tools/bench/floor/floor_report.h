// The periodic report of `bench floor`.
#pragma once

#include "tools/bench/floor/floor_server.h"

namespace rollfs {

struct CpuTimes {
  Duration process{0};
  Duration machine{0};  // The busy time of the CPUs that this process may use.
};

CpuTimes read_cpu_times();
// Returns one line about the `interval` from `start` to `end`. `statistics` has at least one file.
std::string format_floor_report(const FloorStatistics& statistics, Duration interval,
                                CpuTimes start, CpuTimes end);

}  // namespace rollfs
