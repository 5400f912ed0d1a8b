#include "fuse/host/process_status.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <iterator>

#include "base/parse.h"
#include "fuse/host/process_files.h"
#include "fuse/host/thread_status.h"

namespace rollfs {
namespace {

// Returns field `field_number` of /proc/TID/stat, as proc(5) numbers them.
std::optional<int64_t> read_stat_field(uint32_t thread_id, int field_number) {
  constexpr int kFirstNumberAfterCommand = 3;
  const std::string line = read_thread_file(thread_id, "stat");
  std::istringstream fields(line.substr(line.rfind(')') + 1));
  std::string field;
  for (int number = kFirstNumberAfterCommand; number < field_number; ++number) {
    fields >> field;
  }
  int64_t value = 0;
  return fields >> value ? std::optional(value) : std::nullopt;
}

}  // namespace

bool sees_all_processes() {
  constexpr RecordNumber kInitialNamespaceNumber = 0xEFFFFFFC;  // PROC_PID_INIT_INO
  return get_cached_status("/proc/self/ns/pid").inode_number == kInitialNamespaceNumber;
}

std::optional<ProcessIds> read_process_ids(pid_t thread_id) {
  const std::string status = read_thread_status(thread_id);
  ProcessIds ids;
  if (find_status_field(status, "Tgid") >> ids.process_id &&
      find_status_field(status, "PPid") >> ids.parent_id) {
    return ids;
  }
  return std::nullopt;
}

std::optional<Duration> read_start_time(pid_t process_id) {
  constexpr int kStartTimeField = 22;
  const std::optional<int64_t> tick_count = read_stat_field(process_id, kStartTimeField);
  return tick_count ? std::optional(Duration(1s) / ::sysconf(_SC_CLK_TCK) * *tick_count)
                    : std::nullopt;
}

bool is_exiting(uint32_t thread_id) {
  constexpr int kFlagsField = 9;
  constexpr uint64_t kExitingFlag = 0x4;  // PF_EXITING
  const auto flags = static_cast<uint64_t>(read_stat_field(thread_id, kFlagsField).value_or(0));
  return (flags & kExitingFlag) != 0;
}

// exit_mm() precedes exit_files(). The last field of `stat` is the exit code.
bool is_exiting_successfully(uint32_t thread_id) {
  const std::string status = read_thread_status(thread_id);
  return !status.empty() && status.find("\nVmSize:") == std::string::npos &&
         read_thread_file(thread_id, "stat").ends_with(" 0\n");
}

std::vector<pid_t> list_processes() {
  std::vector<pid_t> process_ids;
  for (const std::filesystem::path& directory : list_proc_directory("/proc")) {
    if (const std::optional<pid_t> id = parse_integer<pid_t>(directory.filename().native())) {
      process_ids.push_back(*id);
    }
  }
  return process_ids;
}

std::vector<pid_t> list_child_processes(pid_t process_id) {
  std::vector<pid_t> child_ids;
  for (const auto& thread : list_proc_directory(fmt::format("/proc/{}/task", process_id))) {
    std::ifstream children(thread / "children");
    child_ids.insert(child_ids.end(), std::istream_iterator<pid_t>(children), {});
  }
  return child_ids;
}

std::optional<int> read_lock_descriptor(uint32_t thread_id) {
  const std::optional<BlockedSystemCall> call = try_read_blocked_system_call(thread_id);
  if (!call || call->number != SYS_fcntl ||
      (call->arguments[1] != F_SETLK && call->arguments[1] != F_SETLKW)) {
    return std::nullopt;
  }
  return static_cast<int>(call->arguments[0]);
}

bool is_call_descriptor_closed(uint32_t thread_id, RecordNumber inode_number) {
  const std::optional<int> descriptor = read_lock_descriptor(thread_id);
  if (!descriptor) {
    return false;
  }
  const std::string description =
      read_thread_file(thread_id, fmt::format("fdinfo/{}", *descriptor));
  RecordNumber actual_number = inode_number;  // Linux 5.14 added the field.
  find_status_field(description, "ino") >> actual_number;
  return description.empty() || actual_number != inode_number;
}

bool is_closing_descriptor(uint32_t thread_id, int descriptor) {
  const BlockedSystemCall call =
      read_blocked_system_call(thread_id).value_or(BlockedSystemCall{-1});
  const auto number = static_cast<uint32_t>(descriptor);
  const auto first = static_cast<uint32_t>(call.arguments[0]);
  const auto second = static_cast<uint32_t>(call.arguments[1]);
  switch (call.number) {
    case SYS_close:
      return number == first;
    case SYS_close_range:
      return first <= number && number <= second;
#ifdef SYS_dup2
    case SYS_dup2:
#endif
    case SYS_dup3:
      return number == second;
    default:
      return false;
  }
}

bool can_list_descriptors(pid_t thread_id) {
  return ::eaccess(fmt::format("/proc/{}/fd", thread_id).c_str(), R_OK) == 0;
}

}  // namespace rollfs
