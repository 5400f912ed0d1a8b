#include "fuse/host/lookup_caller.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/syscall.h>

#include <algorithm>
#include <cstdio>

#include "base/file_descriptor.h"
#include "fuse/host/thread_status.h"

namespace rollfs {
namespace {

bool is_rename_call(int64_t number) {
#ifdef SYS_rename
  if (number == SYS_rename) {
    return true;
  }
#endif
  return number == SYS_renameat || number == SYS_renameat2;
}

// No other ABI has a rename under one of these numbers.
bool is_common_path_call(int64_t number) {
  constexpr std::array kNumbers{SYS_openat, SYS_statx, SYS_newfstatat, SYS_faccessat, SYS_execve};
  return std::ranges::count(kNumbers, number) > 0;
}

std::string read_last_component(uint32_t thread_id, uint64_t path_address) {
  const FileDescriptor memory(
      ::open(fmt::format("/proc/{}/mem", thread_id).c_str(), O_RDONLY | O_CLOEXEC));
  std::array<char, PATH_MAX + 1> buffer{};
  std::ignore = ::pread(memory.get(), buffer.data(), PATH_MAX, static_cast<off_t>(path_address));
  std::string_view path = buffer.data();
  path = path.substr(0, path.find_last_not_of('/') + 1);
  return std::string(path.substr(path.rfind('/') + 1));
}

}  // namespace

LookupCaller inspect_lookup_caller(uint32_t thread_id) {
  const std::optional<BlockedSystemCall> call = read_blocked_system_call(thread_id);
  const std::string stack = read_thread_file(thread_id, "stack");
  const auto has_frame = [&](std::string_view part) {
    return stack.find(part) != std::string::npos;
  };
  LookupCaller caller;
  if (call && call->number == SYS_renameat2 && (call->arguments[4] & RENAME_NOREPLACE) != 0) {
    caller = {.refuses_existing_target = true,
              .source_name = read_last_component(thread_id, call->arguments[1]),
              .target_name = read_last_component(thread_id, call->arguments[3])};
  }
  // The stack also shows the renames of io_uring, nfsd and 32-bit programs, which no number does.
  if (has_frame(" fuse_")) {
    caller.is_renaming = has_frame("rename") && !has_frame(" link_path_walk");
    caller.is_revalidating = has_frame(" fuse_dentry_revalidate");
  } else if (call && (is_common_path_call(call->number) || is_rename_call(call->number))) {
    caller.is_renaming = is_rename_call(call->number);
  }
  return caller;
}

bool is_opening_by_handle(uint32_t thread_id) {
  std::ignore = read_blocked_system_call(thread_id);
  const std::string stack = read_thread_file(thread_id, "stack");
  return std::ranges::any_of(
      std::array{"open_by_handle_at", " do_handle_open", " nfsd"},
      [&](const char* part) { return stack.find(part) != std::string::npos; });
}

bool is_copying_up(uint32_t thread_id) {
  std::ignore = read_blocked_system_call(thread_id);
  return read_thread_file(thread_id, "stack").find(" ovl_copy_up") != std::string::npos;
}

bool is_internal_overlay_open(uint32_t thread_id) {
  std::ignore = read_blocked_system_call(thread_id);
  const std::string stack = read_thread_file(thread_id, "stack");
  const auto has_frame = [&](std::string_view part) {
    return stack.find(part) != std::string::npos;
  };
  // The compiler can add a suffix to a symbol.
  return has_frame(" ovl_copy_up") ||
         (has_frame(" ovl_open_realfile") && !has_frame(" ovl_open+") && !has_frame(" ovl_open."));
}

bool is_linking_by_name(uint32_t thread_id, const std::string& source_name) {
  const std::optional<BlockedSystemCall> call = read_blocked_system_call(thread_id);
#ifdef SYS_link
  if (call && call->number == SYS_link) {
    return true;
  }
#endif
  if (!call || call->number != SYS_linkat) {
    return false;
  }
  // AT_SYMLINK_FOLLOW can follow a link in /proc/PID/fd, which has another name than its file.
  const auto flags = static_cast<int>(call->arguments[4]);
  return flags == 0 || (flags == AT_SYMLINK_FOLLOW &&
                        read_last_component(thread_id, call->arguments[1]) == source_name);
}

}  // namespace rollfs
