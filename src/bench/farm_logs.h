// The logs of the farm workload: 16 that all nodes append to, and 4 task logs per node.
#pragma once

#include <set>

#include "bench/farm_operation.h"

namespace rollfs {

class FarmLogs {
 public:
  FarmLogs(BenchMounts& mounts, uint64_t seed);

  Result<> create_files();
  // Appends one record of 64 to 512 bytes: half the time to a shared log, else to a task log.
  Result<FarmKind> append_record(FarmClient& client);
  // Verifies that each record is whole and present exactly once, or at most once if its append
  // failed. Reads a task log on another node than its writer. No append may be in progress.
  Result<> verify_files();

 private:
  // A record is its sequence number followed by a pattern. The number determines size and key.
  struct Log {
    std::string path;
    uint64_t key = 0;
    size_t reader_index = 0;
    std::atomic<uint64_t> record_count = 0;
    std::mutex mutex;
    std::set<uint64_t> failed_records;
  };

  static Result<> verify_contents(const Log& log, ByteSpan contents);
  static Result<> verify_file(const Log& log, BenchMount& mount, MutableByteSpan buffer);

  BenchMounts& mounts_;
  std::vector<Log> logs_;
};

}  // namespace rollfs
