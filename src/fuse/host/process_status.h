// The relatives and the open files of a process, read from /proc.
#pragma once

#include <sys/types.h>

#include <optional>
#include <vector>

#include "base/units.h"
#include "format/file_types.h"

namespace rollfs {

struct ProcessIds {
  pid_t process_id = 0;
  pid_t parent_id = 0;
};

// True if this process is in the initial PID namespace.
bool sees_all_processes();

// Returns nothing if the thread is not visible. Takes no lock that a blocked caller can hold.
std::optional<ProcessIds> read_process_ids(pid_t thread_id);

// Returns when the process started, as the time since the boot. Returns nothing if it has exited.
std::optional<Duration> read_start_time(pid_t process_id);

// True if the thread has entered its exit. The event loop may call it for the sender of an
// unanswered synchronous request other than FLUSH.
bool is_exiting(uint32_t thread_id);
// True if the thread is closing its files in an exit whose status is 0 or not visible. Takes no
// lock that a blocked caller can hold.
bool is_exiting_successfully(uint32_t thread_id);

std::vector<pid_t> list_processes();
std::vector<pid_t> list_child_processes(pid_t process_id);

// Returns the descriptor of the F_SETLK or F_SETLKW in which the thread waits for a reply. Returns
// nothing for another or an unknown call.
std::optional<int> read_lock_descriptor(uint32_t thread_id);
// True if that is known to be no descriptor of `inode_number`.
bool is_call_descriptor_closed(uint32_t thread_id, RecordNumber inode_number);
// True if the thread, whose FLUSH is unanswered, is known to close or replace `descriptor`. Waits
// until the thread has blocked.
bool is_closing_descriptor(uint32_t thread_id, int descriptor);

// False if this process may not inspect the thread.
bool can_list_descriptors(pid_t thread_id);

}  // namespace rollfs
