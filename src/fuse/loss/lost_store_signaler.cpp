#include "fuse/loss/lost_store_signaler.h"

#include <fmt/format.h>
#include <sys/stat.h>

#include "base/parse.h"
#include "fuse/caller/fatal_signal.h"
#include "fuse/caller/process_files.h"
#include "fuse/caller/process_scan.h"
#include "fuse/caller/process_status.h"
#include "fuse/caller/thread_status.h"

namespace rollfs {
namespace {

using ScanResults = std::map<RecordNumber, LostStoreSignaler::ScanResult>;

constexpr Duration kScanTimeout = 10s;

// The mode of a link in /proc is that with which its file was opened.
bool is_read_write_descriptor(const std::string& link) {
  struct stat status{};
  return ::lstat(link.c_str(), &status) == 0 &&
         (status.st_mode & (S_IRUSR | S_IWUSR)) == (S_IRUSR | S_IWUSR);
}

bool will_fail(uint32_t thread_id) {
  const std::string status = read_thread_status(thread_id);
  return status.find("\nVmSize:") == std::string::npos ? !is_exiting_successfully(thread_id)
                                                       : shows_fatal_signal(status);
}

// Returns 0 unless a thread waits for the write-backs of a removed mapping, and sees the mount.
uint32_t find_unmapping_thread(pid_t process_id, dev_t device) {
  for (const auto& task : list_proc_directory(fmt::format("/proc/{}/task", process_id))) {
    const pid_t thread_id = parse_integer<pid_t>(task.filename().native()).value_or(0);
    if (read_thread_file(thread_id, "stack").find(" fuse_vma_close") != std::string::npos &&
        read_filesystem_type(thread_id, device)) {
      return thread_id;
    }
  }
  return 0;
}

// The mappings come first, because a process can begin a munmap() during the scan.
void signal_processes(dev_t device, ScanResults& results) {
  std::set<RecordNumber> numbers;
  for (const auto& [number, result] : results) {
    numbers.insert(number);
  }
  std::set<std::pair<pid_t, RecordNumber>> notified_uses;
  for (const ProcessFileUse& use : find_file_uses(device, numbers)) {
    LostStoreSignaler::ScanResult& result = results.at(use.inode_number);
    if (use.size) {
      result.has_descriptor = true;
      result.has_notified_process |= is_read_write_descriptor(use.link);
      notified_uses.emplace(use.process_id, use.inode_number);
    } else {
      result.has_signaled_process |= signal_if_mapped(use.process_id, device, use.inode_number);
    }
  }
  for (const pid_t process_id : list_processes()) {
    const uint32_t thread_id = find_unmapping_thread(process_id, device);
    if (thread_id == 0) {
      continue;
    }
    const bool is_failing = will_fail(thread_id);
    for (auto& [number, result] : results) {
      const bool is_notified = is_failing || notified_uses.contains({process_id, number});
      (is_notified ? result.has_notified_process : result.has_unmapping_process) = true;
    }
  }
}

// Any process can block a full scan. This one omits those that do not see the mount, and signals
// none.
LostStoreSignaler::ScanResult inspect_mount_users(dev_t device, RecordNumber number) {
  LostStoreSignaler::ScanResult result;
  const auto is_target = [&](const std::filesystem::path& link) {
    const CachedStatus status = get_cached_status(link);
    const bool is_match = status.device == device && status.inode_number == number;
    result.has_descriptor |= is_match;
    return is_match && is_read_write_descriptor(link);
  };
  const auto allows_stores = [&](const FileMapping& mapping) {
    return mapping.inode_number == number && mapping.allows_stores;
  };
  for (const pid_t process_id : list_processes()) {
    const std::string directory = fmt::format("/proc/{}", process_id);
    if (!read_filesystem_type(process_id, device) ||
        read_thread_file(process_id, "comm") == "rollfs-worker\n") {
      continue;
    }
    if (std::ranges::any_of(list_proc_directory(directory + "/fd"), is_target)) {
      result.has_notified_process = true;
    } else if (std::ranges::any_of(list_file_mappings(directory, device), allows_stores)) {
      result.has_unmapping_process = true;
    } else if (const uint32_t thread_id = find_unmapping_thread(process_id, device)) {
      (will_fail(thread_id) ? result.has_notified_process : result.has_unmapping_process) = true;
    }
  }
  return result;
}

}  // namespace

void LostStoreSignaler::add_file(RecordNumber inode_number) {
  queued_scan_->results.try_emplace(inode_number);
  if (tasks_.get_task_count() == 0) {
    tasks_.spawn(scan_processes());
  }
}

Task<std::optional<LostStoreSignaler::ScanResult>> LostStoreSignaler::scan_file(
    RecordNumber inode_number) {
  const std::shared_ptr<Scan> scan = queued_scan_;
  add_file(inode_number);
  const TimePoint deadline = loop_.get_time() + kScanTimeout;
  while (!scan->is_finished && loop_.get_time() < deadline) {
    co_await scan_finished_.wait_until(deadline);
  }
  const auto result = std::make_shared<ScanResult>();
  if (scan->is_finished) {
    *result = scan->results.at(inode_number);
  } else {
    std::function<void()> inspect = [result, device = device_number_, inode_number] {
      *result = inspect_mount_users(device, inode_number);
    };
    const std::shared_ptr<WorkerThreads::Job> job = workers_.start_job(std::move(inspect));
    if (!co_await job->wait_until(deadline + kScanTimeout)) {
      co_return std::nullopt;
    }
  }
  result->has_notified_process |= signaled_numbers_.contains(inode_number);
  co_return *result;
}

Task<> LostStoreSignaler::scan_processes() {
  while (!queued_scan_->results.empty()) {
    const std::shared_ptr<Scan> scan = std::exchange(queued_scan_, std::make_shared<Scan>());
    std::function<void()> run_scan = [device = device_number_, scan] {
      signal_processes(device, scan->results);
    };
    const std::shared_ptr<WorkerThreads::Job> job = workers_.start_job(std::move(run_scan));
    co_await job->wait();
    for (const auto& [number, result] : scan->results) {
      if (result.has_signaled_process) {
        record_signal(number);
      }
    }
    scan->is_finished = true;
    scan_finished_.notify_all();
  }
}

}  // namespace rollfs
