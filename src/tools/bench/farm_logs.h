// The logs of the farm workload: 16 that all nodes append to, and 4 task logs per node.
#pragma once

#include "tools/bench/farm_operation.h"
#include "tools/bench/record_log.h"

namespace rollfs {

class FarmLogs {
 public:
  FarmLogs(BenchMounts& mounts, uint64_t seed, uint32_t process_index);

  Result<> create_shared_files();
  Result<> create_task_files();
  // Appends one record of 64 to 512 bytes: half the time to a shared log, else to a task log.
  Result<FarmKind> append_record(FarmClient& client);
  // Reads a task log on another node than its writer. No append may be in progress.
  Result<> verify_files();

 private:
  Result<> create_files(size_t begin, size_t end);

  BenchMounts& mounts_;
  std::deque<RecordLog> logs_;
};

}  // namespace rollfs
