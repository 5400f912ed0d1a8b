#include "fuse/loss/lost_store_signaler.h"

#include "fuse/caller/process_files.h"
#include "fuse/caller/process_scan.h"

namespace rollfs {
namespace {

void signal_processes(dev_t device, const std::set<RecordNumber>& inode_numbers) {
  for (const ProcessFileUse& use : find_file_uses(device, inode_numbers)) {
    if (!use.size) {  // It has no descriptor.
      signal_if_mapped(use.process_id, device, use.inode_number);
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
