// Finds the processes that have a descriptor of a file, and those that can have stored to it.
#pragma once

#include <sys/types.h>

#include "fuse/data/process_scanner.h"
#include "runtime/worker_threads.h"

namespace rollfs {

// Only the search for mappings can wait for an address space, so the two are separate.
class MappingScanner {
 public:
  MappingScanner(WorkerThreads& workers, dev_t device_number)
      : workers_(workers),
        device_number_(device_number),
        descriptor_scanner_(workers.get_reactor().get_environment().loop,
                            std::bind_front(&MappingScanner::inspect_descriptors, this)),
        mapping_scanner_(workers.get_reactor().get_environment().loop,
                         std::bind_front(&MappingScanner::inspect_mappings, this)) {}

  // Yields true at the first descriptor of the file `number`, and false after the last process.
  Task<bool> find_descriptor(RecordNumber number);
  // Updates `process_ids` as it finds them, because the scan may never end.
  Task<> collect_storing_processes(RecordNumber number, std::vector<pid_t>& process_ids);

 private:
  using Scanner = ProcessScanner<std::set<pid_t>>;

  Task<> inspect_descriptors(pid_t process_id, Scanner::Batch scans);
  Task<> inspect_mappings(pid_t process_id, Scanner::Batch scans);

  WorkerThreads& workers_;
  dev_t device_number_;
  Scanner descriptor_scanner_;
  Scanner mapping_scanner_;
};

}  // namespace rollfs
