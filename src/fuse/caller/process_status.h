// The relatives and the open files of a process, read from /proc.
#pragma once

#include <sys/types.h>

#include <optional>
#include <set>
#include <vector>

#include "format/file_types.h"

namespace rollfs {

struct ProcessIds {
  pid_t process_id = 0;
  pid_t parent_id = 0;
};

// Returns nothing if the thread is not visible. Takes no lock that a blocked caller can hold.
std::optional<ProcessIds> read_process_ids(pid_t thread_id);

std::vector<pid_t> list_processes();
std::vector<pid_t> list_child_processes(pid_t process_id);

// Returns the descriptor of the F_SETLK or F_SETLKW in which the thread waits for a reply. Returns
// nothing for another or an unknown call.
std::optional<int> read_lock_descriptor(uint32_t thread_id);
// True if that is known to be no descriptor of `inode_number`.
bool is_call_descriptor_closed(uint32_t thread_id, RecordNumber inode_number);

// Returns the thread's descriptors without O_PATH of `files` on `device`, or nothing if the caller
// may not trace it. Can release the last reference to a file of this mount, so the event loop must
// not call it. Ignores the descriptions of `exempt_process_id`, unless that is 0.
std::optional<std::vector<int>> list_descriptors(pid_t thread_id, dev_t device,
                                                 const std::set<InodeId>& files,
                                                 pid_t exempt_process_id);

}  // namespace rollfs
