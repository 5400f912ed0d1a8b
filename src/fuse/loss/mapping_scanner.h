// Finds the processes that map files, with one scan of /proc at a time for all files.
#pragma once

#include <sys/types.h>

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "format/file_types.h"
#include "runtime/worker_threads.h"

namespace rollfs {

// A scan can block for as long as the node has no lease, and outlives a cancelled caller.
class MappingScanner {
 public:
  using ProcessList = std::optional<std::vector<pid_t>>;

  MappingScanner(WorkerThreads& workers, dev_t device_number)
      : workers_(workers), device_number_(device_number) {}

  // Returns the processes that can have stored to the file `number`, from a scan that starts after
  // the call. Returns nothing if any process has a descriptor of it, or at `deadline`.
  Task<ProcessList> find_processes(RecordNumber number, TimePoint deadline);

 private:
  struct Scan {
    using Results = std::map<RecordNumber, ProcessList>;

    std::set<RecordNumber> numbers;
    std::shared_ptr<WorkerThreads::Job> job;  // Null while the scan is queued.
    std::shared_ptr<Results> results = std::make_shared<Results>();
  };

  void start_queued_scan();

  WorkerThreads& workers_;
  dev_t device_number_;
  std::shared_ptr<Scan> queued_scan_ = std::make_shared<Scan>();
  std::shared_ptr<WorkerThreads::Job> last_job_;
};

}  // namespace rollfs
