#include "fuse/data/mapping_scanner.h"

#include "fuse/host/process_files.h"
#include "fuse/host/process_scan.h"
#include "runtime/worker_call.h"

namespace rollfs {

Task<bool> MappingScanner::find_descriptor(RecordNumber number) {
  const std::shared_ptr<Scanner::Scan> scan = descriptor_scanner_.start_scan(number);
  while (scan->findings.empty() && !scan->is_complete()) {
    co_await scan->progress.wait();
  }
  co_return !scan->findings.empty();
}

Task<> MappingScanner::collect_storing_processes(RecordNumber number,
                                                 std::vector<pid_t>& process_ids) {
  for (const auto scan = mapping_scanner_.start_scan(number); !scan->is_complete();) {
    co_await scan->progress.wait();
    process_ids.assign(scan->findings.begin(), scan->findings.end());
  }
}

Task<> MappingScanner::inspect_descriptors(pid_t process_id, Scanner::Batch scans) {
  const std::vector<ProcessFileUse> uses = co_await call_on_worker(
      workers_, std::bind_front(find_descriptor_uses, process_id, device_number_,
                                Scanner::get_inode_numbers(scans)));
  for (const std::shared_ptr<Scanner::Scan>& scan : scans) {
    if (std::ranges::count(uses, scan->inode_number, &ProcessFileUse::inode_number) > 0) {
      scan->findings.insert(process_id);
    }
  }
}

Task<> MappingScanner::inspect_mappings(pid_t process_id, Scanner::Batch scans) {
  for (const MappingKind kind : kMappingKinds) {
    const std::set<RecordNumber> numbers = co_await call_on_worker(
        workers_, std::bind_front(find_storable_files, process_id, device_number_,
                                  Scanner::get_inode_numbers(scans), kind));
    for (const std::shared_ptr<Scanner::Scan>& scan : scans) {
      if (numbers.contains(scan->inode_number)) {
        scan->findings.insert(process_id);
        scan->progress.notify_all();
      }
    }
    std::erase_if(scans, [&](const auto& scan) { return numbers.contains(scan->inode_number); });
  }
}

}  // namespace rollfs
