#include "fuse/mapping/futex_restarter.h"

#include <linux/futex.h>
#include <sys/ptrace.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/user.h>
#include <sys/wait.h>

#include "base/parse.h"
#include "fuse/caller/process_files.h"
#include "fuse/caller/process_status.h"
#include "fuse/caller/thread_status.h"

namespace rollfs {
namespace {

constexpr Duration kPollInterval = 250ms;
constexpr uint64_t kPollCountPerScan = 20;
constexpr int kScanDelayFactor = 100;  // Limits the scans of all processes to 1% of a CPU.

using ProcessMappings = std::map<pid_t, std::vector<FileMapping>>;

Duration get_thread_cpu_time() {
  timespec time{};
  ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

ProcessMappings find_writable_mappings(dev_t device, const std::set<RecordNumber>& inode_numbers) {
  ProcessMappings processes;
  for (const pid_t process_id : list_processes()) {
    for (FileMapping& mapping : list_file_mappings(fmt::format("/proc/{}", process_id), device)) {
      if (mapping.is_shared_and_writable && inode_numbers.contains(mapping.inode_number)) {
        processes[process_id].push_back(std::move(mapping));
      }
    }
  }
  return processes;
}

// A wait with a timeout continues as restart_syscall(), with the same arguments.
std::optional<BlockedSystemCall> find_futex_wait(pid_t thread_id) {
  const std::optional<BlockedSystemCall> call = try_read_blocked_system_call(thread_id);
  if (!call || (call->number != SYS_futex && call->number != SYS_restart_syscall)) {
    return std::nullopt;
  }
  const auto operation =
      static_cast<uint32_t>(call->arguments[1]) & ~uint32_t{FUTEX_CLOCK_REALTIME};
  return operation == FUTEX_WAIT || operation == FUTEX_WAIT_BITSET ? call : std::nullopt;
}

// A restart would dirty the page, and this read does not.
bool has_futex_changed(pid_t thread_id, const BlockedSystemCall& wait,
                       const std::vector<FileMapping>& mappings) {
  const uint64_t address = wait.arguments[0];
  if (std::ranges::none_of(mappings, [&](const FileMapping& mapping) {
        return mapping.begin_address <= address && address < mapping.end_address;
      })) {
    return false;
  }
  uint32_t value = 0;
  const iovec local{&value, sizeof(value)};
  const iovec remote{std::bit_cast<void*>(address), sizeof(value)};
  return ::process_vm_readv(thread_id, &local, 1, &remote, 1, 0) == sizeof(value) &&
         value != static_cast<uint32_t>(wait.arguments[2]);
}

// The stopped thread can have left its wait for a call that a stop ends, such as epoll_wait().
void suppress_interruption([[maybe_unused]] pid_t thread_id) {
#ifdef __x86_64__
  constexpr int64_t kRestartWithoutHandler = -514;  // -ERESTARTNOHAND in the kernel.
  user_regs_struct registers{};
  if (::ptrace(PTRACE_GETREGS, thread_id, nullptr, &registers) == 0 &&
      static_cast<int64_t>(registers.orig_rax) >= 0 &&
      static_cast<int64_t>(registers.rax) == -EINTR) {
    registers.rax = static_cast<uint64_t>(kRestartWithoutHandler);
    ::ptrace(PTRACE_SETREGS, thread_id, nullptr, &registers);
  }
#endif
}

// Otherwise it may be in a page fault, and would not stop before that ends.
bool is_in_interruptible_sleep(pid_t thread_id) {
  char state = 0;
  find_status_field(read_thread_status(thread_id), "State") >> state;
  return state == 'S';
}

void restart_system_call(pid_t thread_id) {
  if (::ptrace(PTRACE_SEIZE, thread_id, nullptr, nullptr) != 0) {
    return;
  }
  ::ptrace(PTRACE_INTERRUPT, thread_id, nullptr, nullptr);
  int status = 0;
  // A thread that is killed meanwhile stays a zombie until its tracer has waited for it.
  while (TEMP_FAILURE_RETRY(::waitpid(thread_id, &status, __WALL)) == thread_id &&
         WIFSTOPPED(status)) {
    // A stop without an event is the delivery of a signal, which must proceed.
    const bool is_event = (static_cast<unsigned>(status) >> 16U) != 0;
    if (is_event && WSTOPSIG(status) == SIGTRAP) {
      suppress_interruption(thread_id);
    }
    if (::ptrace(PTRACE_DETACH, thread_id, nullptr, intptr_t{is_event ? 0 : WSTOPSIG(status)}) ==
        0) {
      return;
    }
  }
}

void restart_waits(const ProcessMappings& processes) {
  for (const auto& [process_id, mappings] : processes) {
    for (const auto& task : list_proc_directory(fmt::format("/proc/{}/task", process_id))) {
      const pid_t thread_id = parse_integer<pid_t>(task.filename().native()).value_or(0);
      const std::optional<BlockedSystemCall> wait = find_futex_wait(thread_id);
      // The read of the futex can take long.
      if (wait && has_futex_changed(thread_id, *wait, mappings) && find_futex_wait(thread_id) &&
          is_in_interruptible_sleep(thread_id)) {
        restart_system_call(thread_id);
      }
    }
  }
}

}  // namespace

void FutexRestarter::start_polling() {
  if (tasks_.get_task_count() == 0) {
    tasks_.spawn(poll_processes());
  }
}

Task<> FutexRestarter::poll_processes() {
  const auto processes = std::make_shared<ProcessMappings>();
  for (uint64_t poll_count = kPollCountPerScan;; ++poll_count) {
    co_await sleep_for(loop_, kPollInterval);
    std::set<RecordNumber> inode_numbers = list_files_();
    if (inode_numbers.empty()) {
      co_return;
    }
    const bool needs_scan = poll_count >= kPollCountPerScan && loop_.get_time() >= next_scan_time_;
    const auto scan_cpu_time = std::make_shared<Duration>();
    const std::shared_ptr<WorkerThreads::Job> job =
        workers_.start_job([=, device = device_number_, numbers = std::move(inode_numbers)] {
          if (needs_scan) {
            const Duration start_time = get_thread_cpu_time();
            *processes = find_writable_mappings(device, numbers);
            *scan_cpu_time = get_thread_cpu_time() - start_time;
          }
          restart_waits(*processes);
        });
    co_await job->wait();
    if (needs_scan) {
      poll_count = 0;
      next_scan_time_ = loop_.get_time() + (kScanDelayFactor * *scan_cpu_time);
    }
  }
}

}  // namespace rollfs
