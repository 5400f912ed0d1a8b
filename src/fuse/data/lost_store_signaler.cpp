#include "fuse/data/lost_store_signaler.h"

#include <fmt/format.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include "base/parse.h"
#include "fuse/host/fatal_signal.h"
#include "fuse/host/process_files.h"
#include "fuse/host/process_scan.h"
#include "fuse/host/process_status.h"
#include "fuse/host/thread_status.h"
#include "runtime/combinators.h"
#include "runtime/worker_call.h"

namespace rollfs {
namespace {

constexpr Duration kScanTimeout = 10s;
constexpr Duration kPassiveScanTimeout = 2s;
// /proc/TID/syscall blocks while the thread waits for a FLUSH in execve().
constexpr Duration kCallInspectionTimeout = 3s;

constexpr mode_t kReadWriteMode = S_IRUSR | S_IWUSR;

// The mode of a link in /proc is that with which its file was opened. It is 0 for O_PATH.
mode_t read_access_mode(const std::string& link) {
  struct stat status{};
  return ::lstat(link.c_str(), &status) == 0 ? status.st_mode & kReadWriteMode : 0;
}

bool will_fail(uint32_t thread_id) {
  const std::string status = read_thread_status(thread_id);
  return status.find("\nVmSize:") == std::string::npos ? !is_exiting_successfully(thread_id)
                                                       : shows_fatal_signal(status);
}

// Only close() returns the error of a FLUSH.
bool is_in_close_or_failing(uint32_t thread_id) {
  if (!read_thread_status(thread_id).empty() && will_fail(thread_id)) {
    return true;
  }
  const std::optional<BlockedSystemCall> call = read_blocked_system_call(thread_id);
  return call && call->number == SYS_close;
}

// The mount table of a thread omits the mounts above its root.
bool may_use_mount(pid_t thread_id, dev_t device) {
  std::error_code error;
  return read_filesystem_type(thread_id, device) ||
         get_cached_status(fmt::format("/proc/{}/root", thread_id)).device == device ||
         std::filesystem::equivalent(fmt::format("/proc/{}/ns/mnt", thread_id), "/proc/self/ns/mnt",
                                     error);
}

// Returns 0 unless a thread waits for the write-backs of a removed mapping, possibly on `device`.
uint32_t find_unmapping_thread(pid_t process_id, dev_t device) {
  for (const auto& task : list_proc_directory(fmt::format("/proc/{}/task", process_id))) {
    const pid_t thread_id = parse_integer<pid_t>(task.filename().native()).value_or(0);
    if (read_thread_file(thread_id, "stack").find(" fuse_vma_close") != std::string::npos &&
        may_use_mount(thread_id, device)) {
      return thread_id;
    }
  }
  return 0;
}

// Returns whether the process will fail, or nothing unless it has such a thread.
std::optional<bool> inspect_unmapping_thread(pid_t process_id, dev_t device) {
  const uint32_t thread_id = find_unmapping_thread(process_id, device);
  return thread_id == 0 ? std::nullopt : std::optional(will_fail(thread_id));
}

// Returns for each of `numbers` that the process has open whether it has it open with O_RDWR.
// Omits O_PATH, whose close() sends no FLUSH.
std::map<RecordNumber, bool> inspect_descriptors(pid_t process_id, dev_t device,
                                                 const std::set<RecordNumber>& numbers) {
  std::map<RecordNumber, bool> open_files;
  for (const ProcessFileUse& use : find_descriptor_uses(process_id, device, numbers)) {
    if (const mode_t mode = read_access_mode(use.link); mode != 0) {
      open_files[use.inode_number] |= mode == kReadWriteMode;
    }
  }
  return open_files;
}

}  // namespace

Task<LostStoreSignaler::ScanResult> LostStoreSignaler::scan_file(RecordNumber inode_number) {
  return run_scan(scanner_, inode_number, kScanTimeout);
}

Task<LostStoreSignaler::ScanResult> LostStoreSignaler::find_writers(RecordNumber inode_number) {
  return run_scan(passive_scanner_, inode_number, kPassiveScanTimeout);
}

Task<LostStoreSignaler::ScanResult> LostStoreSignaler::run_scan(Scanner& scanner,
                                                                RecordNumber inode_number,
                                                                Duration timeout) {
  const std::shared_ptr<Scanner::Scan> scan = scanner.start_scan(inode_number);
  const TimePoint deadline = loop_.get_time() + timeout;
  while (!scan->is_complete() && loop_.get_time() < deadline) {
    co_await scan->progress.wait_until(deadline);
  }
  ScanResult result = scan->findings;
  result.is_complete = scan->is_complete();
  result.has_notified_process |= signaled_numbers_.contains(inode_number);
  co_return result;
}

Task<bool> LostStoreSignaler::will_notice_close_error(uint32_t thread_id) {
  const Result<bool> result =
      co_await run_with_timeout(loop_, kCallInspectionTimeout, inspect_close(thread_id));
  co_return result.value_or(false);
}

Task<Result<bool>> LostStoreSignaler::inspect_close(uint32_t thread_id) {
  return call_on_worker(
      workers_, [thread_id]() -> Result<bool> { return is_in_close_or_failing(thread_id); });
}

// The mappings precede the threads, because a process can begin a munmap() meanwhile.
Task<> LostStoreSignaler::inspect_process(bool sends_signals, pid_t process_id,
                                          Scanner::Batch scans) {
  std::set<RecordNumber> numbers = Scanner::get_inode_numbers(scans);
  const std::map<RecordNumber, bool> open_files = co_await call_on_worker(
      workers_, std::bind_front(inspect_descriptors, process_id, device_number_, numbers));
  for (const std::shared_ptr<Scanner::Scan>& scan : scans) {
    if (const auto file = open_files.find(scan->inode_number); file != open_files.end()) {
      scan->findings.has_descriptor = true;
      scan->findings.has_notified_process |= file->second;
      numbers.erase(file->first);
    }
  }
  for (const MappingKind kind : kMappingKinds) {
    const std::set<RecordNumber> mapped_numbers = co_await call_on_worker(
        workers_, std::bind_front(sends_signals ? signal_storing_process : find_storable_files,
                                  process_id, device_number_, numbers, kind));
    for (const std::shared_ptr<Scanner::Scan>& scan : scans) {
      if (mapped_numbers.contains(scan->inode_number)) {
        scan->findings.has_mapping_process = true;
        numbers.erase(scan->inode_number);
        if (sends_signals) {
          record_signal(scan->inode_number);
        }
      }
    }
  }
  const std::optional<bool> is_failing = co_await call_on_worker(
      workers_, std::bind_front(inspect_unmapping_thread, process_id, device_number_));
  if (!is_failing) {
    co_return;
  }
  for (const std::shared_ptr<Scanner::Scan>& scan : scans) {
    ScanResult& result = scan->findings;
    if (*is_failing || open_files.contains(scan->inode_number)) {
      result.has_notified_process = true;
    } else {
      result.unmapping_process_ids.insert(process_id);
    }
  }
}

}  // namespace rollfs
