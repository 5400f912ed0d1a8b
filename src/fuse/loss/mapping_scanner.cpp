#include "fuse/loss/mapping_scanner.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>

#include "fuse/caller/process_files.h"
#include "fuse/caller/process_scan.h"

namespace rollfs {
namespace {

std::map<RecordNumber, MappingScanner::ProcessList> find_mapping_processes(
    dev_t device, const std::set<RecordNumber>& numbers) {
  std::map<RecordNumber, MappingScanner::ProcessList> results;
  for (const RecordNumber number : numbers) {
    results[number].emplace();
  }
  pid_t last_process_id = 0;
  std::vector<FileMapping> mappings;  // Those of `last_process_id`.
  for (const ProcessFileUse& use : find_file_uses(device, numbers)) {
    MappingScanner::ProcessList& process_ids = results.at(use.inode_number);
    if (use.size) {
      process_ids.reset();
    }
    if (!process_ids || use.process_id == ::getpid()) {
      continue;
    }
    if (std::exchange(last_process_id, use.process_id) != use.process_id) {
      mappings = list_file_mappings(fmt::format("/proc/{}", use.process_id), device);
    }
    const auto is_writable = [&](const FileMapping& mapping) {
      return mapping.inode_number == use.inode_number && mapping.allows_stores;
    };
    if (std::ranges::any_of(mappings, is_writable)) {
      process_ids->push_back(use.process_id);
    }
  }
  return results;
}

}  // namespace

Task<MappingScanner::ProcessList> MappingScanner::find_processes(RecordNumber number,
                                                                 TimePoint deadline) {
  const std::shared_ptr<Scan> scan = queued_scan_;
  scan->numbers.insert(number);
  if (const std::shared_ptr<WorkerThreads::Job> previous_job = last_job_;
      previous_job && !co_await previous_job->wait_until(deadline)) {
    co_return std::nullopt;
  }
  if (scan == queued_scan_) {
    start_queued_scan();
  }
  if (!co_await scan->job->wait_until(deadline)) {
    co_return std::nullopt;
  }
  co_return scan->results->at(number);
}

void MappingScanner::start_queued_scan() {
  const std::shared_ptr<Scan> scan = std::exchange(queued_scan_, std::make_shared<Scan>());
  last_job_ = scan->job = workers_.start_job(
      [results = scan->results, device = device_number_, numbers = std::move(scan->numbers)] {
        *results = find_mapping_processes(device, numbers);
      });
}

}  // namespace rollfs
