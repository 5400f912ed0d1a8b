#include "fuse/host/thread_status.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sched.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <iterator>
#include <sstream>
#include <thread>

#include "fuse/host/i386_calls.h"

namespace rollfs {
namespace {

constexpr uint64_t kMemoryReclaimFlag = 0x800;  // PF_MEMALLOC
constexpr uint64_t kIoWorkerFlag = 0x10;        // PF_IO_WORKER
// Proves over 10 ms on a CPU despite rounding. Processing a reply takes microseconds.
constexpr Duration kSufficientCpuTime = 30ms;
constexpr Duration kBlockingPollInterval = 50us;
// Only the thread of a request that has been answered meanwhile does not block.
constexpr Duration kBlockingTimeout = 10s;

std::optional<BlockedSystemCall> parse_system_call(uint32_t thread_id, const std::string& line) {
  std::istringstream fields(line);
  BlockedSystemCall call;
  fields >> call.number >> std::hex;
  for (uint64_t& argument : call.arguments) {
    fields >> argument;
  }
  uint64_t stack_pointer = 0;
  fields >> stack_pointer >> call.program_counter;
  return fields ? std::optional(translate_i386_call(thread_id, call)) : std::nullopt;
}

bool is_creating_open(uint32_t thread_id, const BlockedSystemCall& call) {
  uint64_t flags = 0;
  switch (call.number) {
#ifdef SYS_open
    case SYS_creat:
      return true;
    case SYS_open:
      flags = call.arguments[1];
      break;
#endif
    case SYS_openat:
      flags = call.arguments[2];
      break;
    case SYS_openat2: {  // The first member of `open_how`.
      const iovec local{&flags, sizeof(flags)};
      const iovec remote{std::bit_cast<void*>(call.arguments[2]), sizeof(flags)};
      ::process_vm_readv(static_cast<pid_t>(thread_id), &local, 1, &remote, 1, 0);
      break;
    }
    default:
      break;
  }
  return (flags & O_CREAT) != 0;
}

}  // namespace

bool is_own_pid_namespace_mounted() {
  std::error_code error;
  return std::filesystem::read_symlink("/proc/self", error) == std::to_string(::getpid());
}

bool are_threads_visible(uint32_t user_id) {
  static const bool shows_own_threads = is_own_pid_namespace_mounted();
  static const bool shows_all_threads = !read_thread_status(1).empty();
  return shows_all_threads || (shows_own_threads && user_id == ::geteuid());
}

std::string read_thread_file(uint32_t thread_id, std::string_view name) {
  std::ostringstream content;
  if (thread_id != 0 && is_own_pid_namespace_mounted()) {
    content << std::ifstream(fmt::format("/proc/{0}/task/{0}/{1}", thread_id, name)).rdbuf();
  }
  return std::move(content).str();
}

// The reply has made the thread runnable, and the allocation of an inode can make it reclaim.
bool ProgressDetector::add_sample(const ThreadActivity& activity) {
  if (activity.is_reclaiming_memory) {
    first_cpu_time_.reset();
    return false;
  }
  const Duration first_cpu_time = first_cpu_time_.value_or(activity.cpu_time);
  first_cpu_time_ = first_cpu_time;
  return activity.has_exited || !activity.is_runnable ||
         activity.cpu_time - first_cpu_time >= kSufficientCpuTime;
}

bool is_io_uring_worker(uint32_t thread_id) {
  return read_thread_activity(thread_id).value_or(ThreadActivity()).is_io_uring_worker;
}

bool may_wait_for_page_lock(uint32_t thread_id) {
  const std::string function = read_thread_file(thread_id, "wchan");
  if (function.empty()) {
    return !read_thread_activity(thread_id).value_or(ThreadActivity()).is_runnable;
  }
  constexpr std::array kNameParts{"folio_wait_bit", "folio_lock", "wait_on_page_bit", "lock_page"};
  return std::ranges::any_of(
      kNameParts, [&](const char* part) { return function.find(part) != std::string::npos; });
}

std::string read_thread_status(uint32_t thread_id) { return read_thread_file(thread_id, "status"); }

std::istringstream find_status_field(std::string_view status, std::string_view key) {
  const size_t line = status.find(fmt::format("\n{}:", key));
  if (line == std::string_view::npos) {
    return {};
  }
  const size_t begin = line + key.size() + 2;
  return std::istringstream(std::string(status.substr(begin, status.find('\n', begin) - begin)));
}

bool has_thread_exited(uint32_t thread_id) {
  return ::sched_getscheduler(static_cast<pid_t>(thread_id)) < 0 && errno == ESRCH;
}

std::optional<ThreadActivity> read_thread_activity(uint32_t thread_id) {
  if (has_thread_exited(thread_id)) {
    return ThreadActivity{.has_exited = true};
  }
  // A worker that inspects its own earlier call would always find itself running.
  if (std::cmp_equal(thread_id, ::gettid())) {
    return ThreadActivity{.is_runnable = false};
  }
  const std::string line = read_thread_file(thread_id, "stat");
  std::istringstream fields(line.substr(line.rfind(')') + 1));
  const auto skip_fields = [&](size_t count) {
    for (std::string field; count > 0; --count) {
      fields >> field;
    }
  };
  char state = 0;
  uint64_t flags = 0;
  int64_t user_ticks = 0;
  int64_t system_ticks = 0;
  fields >> state;
  skip_fields(5);
  fields >> flags;
  skip_fields(4);
  if (!(fields >> user_ticks >> system_ticks)) {
    return std::nullopt;
  }
  return ThreadActivity{
      .is_runnable = state == 'R',
      .is_reclaiming_memory = (flags & kMemoryReclaimFlag) != 0,
      .is_io_uring_worker = (flags & kIoWorkerFlag) != 0,
      .cpu_time = Duration(1s) / ::sysconf(_SC_CLK_TCK) * (user_ticks + system_ticks)};
}

std::optional<ThreadCredentials> read_thread_credentials(uint32_t thread_id) {
  const std::string status = read_thread_status(thread_id);
  ThreadCredentials credentials;
  uint32_t other_id = 0;  // The real, the effective and the saved one come first.
  if (!(find_status_field(status, "Uid") >> other_id >> other_id >> other_id >>
        credentials.user_id) ||
      !(find_status_field(status, "CapEff") >> std::hex >> credentials.capabilities)) {
    return std::nullopt;
  }
  std::istringstream groups = find_status_field(status, "Groups");
  credentials.supplementary_groups.assign(std::istream_iterator<uint32_t>(groups), {});
  return credentials;
}

// A thread queues its request before it blocks, and /proc shows the call only from then on.
std::optional<BlockedSystemCall> read_blocked_system_call(uint32_t thread_id) {
  std::string line = read_thread_file(thread_id, "syscall");
  for (Duration time{0}; line.starts_with("running") && time < kBlockingTimeout;
       time += kBlockingPollInterval) {
    std::this_thread::sleep_for(kBlockingPollInterval);
    line = read_thread_file(thread_id, "syscall");
  }
  return parse_system_call(thread_id, line);
}

std::optional<BlockedSystemCall> try_read_blocked_system_call(uint32_t thread_id) {
  return parse_system_call(thread_id, read_thread_file(thread_id, "syscall"));
}

// The stack of a running thread is unreliable. The switch count reveals a run between the reads.
bool is_outside_attribute_change(uint32_t thread_id) {
  const auto is_asleep = [&] {
    return !read_thread_activity(thread_id).value_or(ThreadActivity()).is_runnable;
  };
  const auto read_switch_count = [&] {
    return find_status_field(read_thread_status(thread_id), "voluntary_ctxt_switches").str();
  };
  const std::string switch_count = read_switch_count();
  const std::string stack = is_asleep() ? read_thread_file(thread_id, "stack") : "";
  const auto is_part = [&](const char* part) { return stack.find(part) != std::string::npos; };
  constexpr std::array kFunctions{" fuse_setattr", " fuse_do_setattr", " fuse_link"};
  const bool has_symbols = is_part("+0x");
  return has_thread_exited(thread_id) ||
         (has_symbols && std::ranges::none_of(kFunctions, is_part) && is_asleep() &&
          read_switch_count() == switch_count);
}

bool is_reading_attributes(uint32_t thread_id) {
  const std::optional<BlockedSystemCall> call = read_blocked_system_call(thread_id);
  constexpr auto kNumbers = std::to_array<int64_t>({
#ifdef SYS_stat
      SYS_stat, SYS_lstat,
#endif
      SYS_fstat, SYS_newfstatat, SYS_statx});
  return call && std::ranges::find(kNumbers, call->number) != kNumbers.end();
}

// The stack of a thread that has not blocked yet is empty, or has frames of this call only.
bool is_checking_permissions(uint32_t thread_id) {
  return read_thread_file(thread_id, "stack").find(" fuse_permission") != std::string::npos;
}

CallPhase read_call_phase(uint32_t thread_id) {
  const std::optional<BlockedSystemCall> call = read_blocked_system_call(thread_id);
  return call ? parse_call_phase(read_thread_file(thread_id, "stack"),
                                 is_creating_open(thread_id, *call))
              : CallPhase::kUnknown;
}

CallPhase parse_call_phase(std::string_view stack, bool is_creating_open) {
  // A compiler can give a name a suffix such as ".isra.0".
  const auto has_frame = [&](std::string_view function) {
    return stack.find(fmt::format(" {}+", function)) != std::string::npos ||
           stack.find(fmt::format(" {}.", function)) != std::string::npos;
  };
  if (has_frame("fuse_dentry_revalidate")) {
    return CallPhase::kRevalidation;
  }
  if (has_frame("link_path_walk")) {
    return CallPhase::kPathWalk;
  }
  if (stack.find(" lookup_one") != std::string::npos) {
    return CallPhase::kUnknown;  // A filesystem above this one is about to use a name.
  }
  // A compiler can inline lookup_open(). The other requests of an open have one of these frames.
  constexpr std::array kOtherOpenSteps = {"may_open", "vfs_open", "step_into", "complete_walk"};
  if (is_creating_open && has_frame("path_openat") &&
      std::ranges::none_of(kOtherOpenSteps, has_frame)) {
    return CallPhase::kDirectoryChange;
  }
  constexpr std::array kChanges = {
      "lookup_open",     "vfs_create",  "vfs_mknod",      "vfs_mkdir",    "vfs_symlink",
      "vfs_link",        "vfs_unlink",  "vfs_rmdir",      "vfs_rename",   "vfs_setxattr",
      "vfs_removexattr", "vfs_set_acl", "vfs_remove_acl", "notify_change"};
  return std::ranges::any_of(kChanges, has_frame) ? CallPhase::kDirectoryChange
                                                  : CallPhase::kUnknown;
}

}  // namespace rollfs
