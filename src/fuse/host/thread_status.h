// What /proc reveals about the thread that has sent a request.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <sstream>
#include <vector>

#include "base/units.h"

namespace rollfs {

struct ThreadActivity {
  bool has_exited = false;
  bool is_runnable = true;
  bool is_reclaiming_memory = false;
  bool is_io_uring_worker = false;
  Duration cpu_time{0};  // Rounded down to 20 ms at worst.
};

// Decides from samples of its activity whether a thread has processed the reply that woke it.
class ProgressDetector {
 public:
  // Returns true if it has. `activity` was read after the reply was sent.
  bool add_sample(const ThreadActivity& activity);

 private:
  std::optional<Duration> first_cpu_time_;
};

struct ThreadCredentials {
  uint32_t user_id = 0;  // The filesystem user ID.
  std::vector<uint32_t> supplementary_groups;
  uint64_t capabilities = 0;  // The effective set.
};

struct BlockedSystemCall {
  int64_t number = 0;
  std::array<uint64_t, 6> arguments{};
  uint64_t program_counter = 0;
  bool is_i386 = false;  // The number is translated, but pointers and sizes in memory have 32 bits.
};

// Requests name threads in the PID namespace of the daemon, which need not be that of /proc.
bool is_own_pid_namespace_mounted();
// False if /proc is that of another PID namespace, or has hidepid and the user is another one.
bool are_threads_visible(uint32_t user_id);
// Returns /proc/TID/`name`, or an empty string if the thread is not visible.
std::string read_thread_file(uint32_t thread_id, std::string_view name);

// Returns /proc/TID/status, or an empty string if the thread is not visible. Unlike `stat` and
// `maps`, it takes no lock that the thread can hold while it waits for a reply.
std::string read_thread_status(uint32_t thread_id);
// Returns the rest of the line of `status` that begins with `key`, or an empty stream.
std::istringstream find_status_field(std::string_view status, std::string_view key);

bool has_thread_exited(uint32_t thread_id);
// Waits like read_thread_activity().
bool is_io_uring_worker(uint32_t thread_id);
// False if the thread runs, or sleeps elsewhere. True for any sleep on a kernel without symbols.
bool may_wait_for_page_lock(uint32_t thread_id);

// These return nothing if the thread is not visible, as for a `thread_id` of 0.

// Waits while the thread executes a program, so the event loop must not call it.
std::optional<ThreadActivity> read_thread_activity(uint32_t thread_id);
std::optional<ThreadCredentials> read_thread_credentials(uint32_t thread_id);
// Also returns nothing if this process may not trace the thread. Waits until the thread blocks, so
// the event loop must not call it.
std::optional<BlockedSystemCall> read_blocked_system_call(uint32_t thread_id);
// The same, but returns nothing for a thread that has not blocked yet. The event loop may call it
// for the sender of an unanswered synchronous request other than FLUSH.
std::optional<BlockedSystemCall> try_read_blocked_system_call(uint32_t thread_id);

// What the thread of a GETATTR or LOOKUP is doing.
enum class CallPhase : uint8_t {
  kUnknown,
  kRevalidation,     // Of a dentry that it has found.
  kPathWalk,         // It holds no lock on a directory.
  kDirectoryChange,  // It holds that lock, and has finished with the cached names.
};

// Reads the kernel's stack, which requires CAP_SYS_ADMIN. The event loop must not call it.
CallPhase read_call_phase(uint32_t thread_id);
// `stack` has the format of /proc/TID/stack. `is_creating_open` is true for an open with O_CREAT.
CallPhase parse_call_phase(std::string_view stack, bool is_creating_open);

// True if the stack of the sender of a GETATTR shows that the kernel needs the attributes only for
// a permission check. The event loop may call it like try_read_blocked_system_call().
bool is_checking_permissions(uint32_t thread_id);

// True if the thread has exited, or its stack shows a sleep outside any SETATTR and LINK. The
// event loop must not call it.
bool is_outside_attribute_change(uint32_t thread_id);
// True if the sender of a GETATTR is known to be in a system call that returns the size. The event
// loop must not call it.
bool is_reading_attributes(uint32_t thread_id);

}  // namespace rollfs
