// Tells whether a thread that waits in a system call is being killed.
#pragma once

#include <sys/types.h>

#include <string_view>

namespace rollfs {

// True if a pending signal ends the thread before its program sees the result of the call. False
// if the thread is not in /proc. Never blocks.
bool has_fatal_signal(pid_t thread_id);

// The same, from the text of /proc/TID/status.
bool shows_fatal_signal(std::string_view status);

// Returns SIGBUS, or SIGKILL if the process could survive that. Unlike a fault, a signal that is
// sent can be blocked, and does not recur after its handler.
int choose_fatal_signal(pid_t process_id);

}  // namespace rollfs
