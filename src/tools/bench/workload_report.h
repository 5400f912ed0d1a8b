// The reports of the closed-loop workloads.
#pragma once

#include "tools/bench/workload.h"

namespace rollfs {

std::string format_workload_text(std::string_view name, const WorkloadOptions& options,
                                 const WorkloadReport& report);
std::string format_workload_json(std::string_view name, const WorkloadOptions& options,
                                 const WorkloadReport& report);

}  // namespace rollfs
