// Finds the threads that wait for futexes in shared mappings, by reading /proc.
#pragma once

#include <map>
#include <set>

#include "fuse/host/process_files.h"
#include "fuse/host/worker_protocol.h"

namespace rollfs {

// Both wait like list_file_mappings(), and omit the processes that the caller may not inspect.

// Returns the processes with a shared mapping of a file on `device`.
std::vector<pid_t> find_sharing_processes(dev_t device);
// Returns the waits of their threads in those mappings, by inode number.
std::map<RecordNumber, std::set<FutexWait>> list_futex_waits(const std::vector<pid_t>& process_ids,
                                                             dev_t device);

}  // namespace rollfs
