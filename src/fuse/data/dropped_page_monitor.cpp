#include "fuse/data/dropped_page_monitor.h"

#include <unistd.h>

#include "base/log.h"
#include "base/probe.h"
#include "fuse/host/process_files.h"
#include "fuse/host/process_status.h"
#include "fuse/host/thread_status.h"
#include "runtime/combinators.h"
#include "runtime/worker_call.h"

namespace rollfs {
namespace {

// The files that a direct read can have lost data of, as far as a scan has excluded the others.
struct InheritedScan {
  size_t unlisted_process_count = 0;          // Those can map any file.
  std::multiset<RecordNumber> suspect_files;  // Once for each process.
};

Task<> exclude_harmless_mappings(WorkerThreads& workers, pid_t process_id, dev_t device,
                                 InheritedScan& scan) {
  const std::vector<FileMapping> mappings = co_await call_on_worker(
      workers,
      std::bind_front(list_writable_mappings, fmt::format("/proc/{}", process_id), device));
  std::set<RecordNumber> numbers;
  std::ranges::transform(mappings, std::inserter(numbers, numbers.end()),
                         &FileMapping::inode_number);
  scan.suspect_files.insert(numbers.begin(), numbers.end());
  --scan.unlisted_process_count;
  for (const RecordNumber number : numbers) {
    const ProcessUse use = co_await call_on_worker(
        workers, std::bind_front(classify_process, process_id, 0, device, number));
    if (use != ProcessUse::kDirectReader) {
      scan.suspect_files.erase(scan.suspect_files.find(number));
    }
  }
}

// Each process has a task, so that a blocked one leaves only its own files suspect.
Task<Result<>> scan_direct_readers(EventLoop& loop, WorkerThreads& workers, dev_t device,
                                   InheritedScan& scan) {
  TaskScope inspections(loop);
  for (const pid_t process_id : list_processes()) {
    ++scan.unlisted_process_count;
    inspections.spawn(exclude_harmless_mappings(workers, process_id, device, scan));
  }
  co_await inspections.join();
  co_return {};
}

}  // namespace

void DroppedPageMonitor::check_inherited_files() {
  for (KernelInodeId inode = FUSE_ROOT_ID; inode < table_.get_id_limit(); ++inode) {
    if (const KernelInode& state = table_.get_inode(inode); state.read_write_count > 0) {
      inherited_files_[inode] = state.id;
    }
  }
  if (!inherited_files_.empty()) {
    tasks_.spawn(scan_inherited_files());
  }
}

Task<> DroppedPageMonitor::scan_inherited_files() {
  constexpr Duration kScanTimeout = 25s;
  EventLoop& loop = workers_.get_reactor().get_environment().loop;
  InheritedScan scan;
  std::ignore = co_await run_with_timeout(
      loop, kScanTimeout, scan_direct_readers(loop, workers_, device_number_, scan));
  for (const auto& [inode, id] : std::exchange(inherited_files_, {})) {
    if (scan.unlisted_process_count > 0) {
      report_possible_loss(id, "the scan of /proc after a crash of the daemon has timed out");
    } else if (scan.suspect_files.contains(id.number)) {
      report_possible_loss(id, "the daemon that watched them has crashed");
    }
  }
  scan_finished_.notify_all();
}

void DroppedPageMonitor::record_page_read(KernelInodeId inode, uint32_t thread_id) {
  if (table_.get_inode(inode).read_write_count == 0) {
    return;
  }
  File& file = files_[inode];
  if (pid_t process_id = 0;
      std::exchange(file.last_thread_id, thread_id) != thread_id &&
      find_status_field(read_thread_status(thread_id), "Tgid") >> process_id) {
    const auto counter = std::make_shared<std::atomic<uint64_t>>(0);
    if (file.processes.emplace(process_id, counter).second) {
      workers_.start_job([counter, process_id] { *counter = read_storage_counter(process_id); });
    }
  }
}

void DroppedPageMonitor::record_write_back(KernelInodeId inode, FileRange range) {
  // mmap() drops pages too, and then writes adjacent ones separately, unlike other write-backs.
  const uint64_t page_size = ::getpagesize();
  const std::optional<FileRange> previous = std::exchange(files_[inode].last_write_back, range);
  files_[inode].has_write_back = true;
  if (page_invalidator_.is_invalidating(inode) ||
      (range.end - range.begin <= page_size &&
       previous == FileRange{range.begin - page_size, range.begin})) {
    record_invalidation(inode);
  }
}

void DroppedPageMonitor::record_invalidation(KernelInodeId inode) {
  const auto file = files_.find(inode);
  if (file == files_.end() || !file->second.has_write_back) {
    return;
  }
  file->second.has_dropped_page = true;
  start_scan(inode, file->second);
}

void DroppedPageMonitor::record_unwatched_page(KernelInodeId inode) {
  if (const auto file = files_.find(inode); file != files_.end() && file->second.has_write_back &&
                                            !std::exchange(file->second.has_unwatched_page, true)) {
    count_probe("fuse.page_unwatched");
    start_scan(inode, file->second);
  }
}

void DroppedPageMonitor::start_scan(KernelInodeId inode, const File& file) {
  if (!file.has_dropped_page || !file.has_unwatched_page) {
    return;
  }
  if (!scans_.contains(inode)) {
    tasks_.spawn(scan_processes(inode, table_.get_inode(inode).id, file.processes));
  }
  scans_[inode].last_drop_number = ++last_drop_number_;
}

void DroppedPageMonitor::record_synchronization(KernelInodeId inode, bool has_pending_read) {
  if (const auto file = files_.find(inode); file != files_.end()) {
    file->second.last_write_back.reset();
    file->second.has_write_back &= has_pending_read;
    file->second.has_dropped_page &= has_pending_read;
    file->second.has_unwatched_page &= has_pending_read;
  }
}

void DroppedPageMonitor::record_unlocated_read(KernelInodeId inode) {
  if (has_unwatched_page(inode) && files_.at(inode).has_dropped_page) {
    report_possible_loss(table_.get_inode(inode).id, "the buffer of a read is unknown");
  }
}

void DroppedPageMonitor::report_possible_loss(InodeId id, std::string_view reason) {
  if (errors_.check_publication(id)) {
    count_probe("fuse.possible_read_loss_reported");
    log_warning("a read into a mapping of inode {} may be lost: its pages were dropped, and {}",
                id.number, reason);
    errors_.record_possible_loss(id);
  }
}

Task<std::optional<PinnedRanges>> DroppedPageMonitor::find_pinned_ranges() {
  return call_on_worker(workers_, std::bind_front(scan_pinned_ranges, device_number_));
}

Task<> DroppedPageMonitor::wait_for_scans(KernelInodeId inode) {
  const uint64_t drop_number = last_drop_number_;
  while (awaits_inherited_scan(inode) ||
         (scans_.contains(inode) && scans_.at(inode).scanned_drop_number < drop_number)) {
    co_await scan_finished_.wait();
  }
}

Task<> DroppedPageMonitor::scan_processes(KernelInodeId inode, InodeId id, ReadCounters processes) {
  for (Scans& scans = scans_.at(inode); scans.scanned_drop_number < scans.last_drop_number;) {
    const uint64_t drop_number = scans.last_drop_number;
    if (files_.contains(inode)) {
      processes = files_.at(inode).processes;
    }
    for (const auto& [process_id, counter] : processes) {
      const ProcessUse use =
          co_await call_on_worker(workers_, [process_id, counter, device = device_number_, id] {
            return classify_process(process_id, *counter, device, id.number);
          });
      if (use == ProcessUse::kDirectReader) {
        report_possible_loss(
            id, fmt::format("process {} makes direct reads from another filesystem", process_id));
      } else if (use == ProcessUse::kExited && files_.contains(inode)) {
        files_.at(inode).processes.erase(process_id);
        files_.at(inode).last_thread_id = 0;
      }
    }
    scans.scanned_drop_number = drop_number;
    scan_finished_.notify_all();
  }
  scans_.erase(inode);
}

void DroppedPageMonitor::save_state(StateWriter& writer) const {
  writer.write_count(files_.size());
  for (const auto& [inode, file] : files_) {
    writer.write(inode, file.has_write_back, file.has_dropped_page, file.has_unwatched_page);
    writer.write_count(file.processes.size());
    for (const auto& [process_id, counter] : file.processes) {
      writer.write(process_id, counter->load());
    }
  }
}

void DroppedPageMonitor::restore_state(StateReader& reader) {
  for (size_t count = reader.read_count(); count > 0; --count) {
    File& file = files_[reader.read<KernelInodeId>()];
    reader.read_into(file.has_write_back, file.has_dropped_page, file.has_unwatched_page);
    for (const auto& [process_id, counter] : reader.read<std::map<pid_t, uint64_t>>()) {
      file.processes[process_id] = std::make_shared<std::atomic<uint64_t>>(counter);
    }
  }
}

}  // namespace rollfs
