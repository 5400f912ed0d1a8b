// The closed-loop workloads. docs/development/bench.md describes their phases.
#pragma once

#include "tools/bench/workload.h"

namespace rollfs {

// Each list is defined in the source file of the same name.
std::vector<Workload> get_data_workloads();
std::vector<Workload> get_directory_workloads();
std::vector<Workload> get_name_workloads();
std::vector<Workload> get_orphan_workloads();
std::vector<Workload> get_read_workloads();

inline std::vector<Workload> get_workloads() {
  std::vector<Workload> workloads;
  for (const std::vector<Workload>& group :
       {get_data_workloads(), get_directory_workloads(), get_name_workloads(),
        get_orphan_workloads(), get_read_workloads()}) {
    workloads.insert(workloads.end(), group.begin(), group.end());
  }
  return workloads;
}

}  // namespace rollfs
