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
  while (!scan->is_finished) {
    if (loop_.get_time() >= deadline) {
      co_return std::nullopt;
    }
    co_await scan_finished_.wait_until(deadline);
  }
  ScanResult result = scan->results.at(inode_number);
  result.has_notified_process |= signaled_numbers_.contains(inode_number);
  co_return result;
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
