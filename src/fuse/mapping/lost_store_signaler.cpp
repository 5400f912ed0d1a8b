#include "fuse/mapping/lost_store_signaler.h"

#include <unistd.h>

#include <algorithm>
#include <csignal>

#include "base/log.h"
#include "fuse/process/process_files.h"
#include "fuse/process/process_scan.h"

namespace rollfs {
namespace {

bool has_only_writable_mapping(dev_t device, const ProcessFileUse& use) {
  const auto is_writable = [&](const FileMapping& mapping) {
    return mapping.inode_number == use.inode_number && mapping.is_shared_and_writable;
  };
  return !use.size &&
         std::ranges::any_of(list_file_mappings(fmt::format("/proc/{}", use.process_id), device),
                             is_writable);
}

void signal_processes(dev_t device, const std::set<RecordNumber>& inode_numbers) {
  for (const ProcessFileUse& use : find_file_uses(device, inode_numbers)) {
    if (use.process_id != ::getpid() && has_only_writable_mapping(device, use)) {
      log_warning("sending SIGBUS to process {} ({}), which maps inode {}", use.process_id,
                  use.command, use.inode_number);
      ::kill(use.process_id, SIGBUS);
    }
  }
}

}  // namespace

void LostStoreSignaler::add_file(RecordNumber inode_number) {
  queued_numbers_.insert(inode_number);
  if (tasks_.get_task_count() == 0) {
    tasks_.spawn(scan_processes());
  }
}

Task<> LostStoreSignaler::scan_processes() {
  while (!queued_numbers_.empty()) {
    std::function<void()> scan = [device = device_number_,
                                  numbers = std::exchange(queued_numbers_, {})] {
      signal_processes(device, numbers);
    };
    const std::shared_ptr<WorkerThreads::Job> job = workers_.start_job(std::move(scan));
    co_await job->wait();
  }
}

}  // namespace rollfs
