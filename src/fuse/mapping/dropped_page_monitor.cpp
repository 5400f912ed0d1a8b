#include "fuse/mapping/dropped_page_monitor.h"

#include <fcntl.h>

#include "base/log.h"
#include "base/probe.h"
#include "fuse/process/process_files.h"
#include "fuse/process/thread_status.h"
#include "runtime/worker_call.h"

namespace rollfs {
namespace {

using Path = std::filesystem::path;

enum class ProcessUse : uint8_t { kExited, kHarmless, kDirectReader };

bool allows_direct_reads(pid_t process_id, const Path& link, dev_t own_device) {
  uint32_t flags = 0;
  find_status_field(read_thread_file(process_id, "fdinfo/" + link.filename().native()), "flags") >>
      std::oct >> flags;
  return (flags & O_DIRECT) != 0 && (flags & O_ACCMODE) != O_WRONLY &&
         get_cached_status(link).device != own_device;
}

// A read can end before any inspection of its thread, and an asynchronous one has no thread. Its
// descriptor lasts longer.
ProcessUse classify_process(pid_t process_id, dev_t device, RecordNumber inode_number) {
  const Path directory = Path("/proc") / std::to_string(process_id);
  const std::vector<Path> links = list_proc_directory(directory / "fd");
  if (links.empty()) {
    return ProcessUse::kExited;
  }
  const auto is_direct = [&](const Path& link) {
    return allows_direct_reads(process_id, link, device);
  };
  const auto is_destination = [&](const FileMapping& mapping) {
    return mapping.inode_number == inode_number && mapping.is_shared_and_writable;
  };
  return std::ranges::any_of(links, is_direct) &&
                 std::ranges::any_of(list_file_mappings(directory, device), is_destination)
             ? ProcessUse::kDirectReader
             : ProcessUse::kHarmless;
}

}  // namespace

void DroppedPageMonitor::record_page_read(KernelInodeId inode, uint32_t thread_id) {
  if (table_.get_inode(inode).read_write_count == 0) {
    return;
  }
  File& file = files_[inode];
  if (pid_t process_id = 0;
      std::exchange(file.last_thread_id, thread_id) != thread_id &&
      find_status_field(read_thread_status(thread_id), "Tgid") >> process_id) {
    file.process_ids.insert(process_id);
  }
}

void DroppedPageMonitor::record_write_back(KernelInodeId inode) {
  files_[inode].has_write_back = true;
  if (pages_.is_invalidating(inode)) {
    record_invalidation(inode);
  }
}

void DroppedPageMonitor::record_invalidation(KernelInodeId inode) {
  const auto file = files_.find(inode);
  if (file == files_.end() || !file->second.has_write_back) {
    return;
  }
  file->second.has_dropped_page = true;
  if (!is_scanning(inode)) {
    tasks_.spawn(scan_processes(inode, table_.get_inode(inode).id, file->second.process_ids));
  }
  scans_[inode].last_drop_number = ++last_drop_number_;
}

void DroppedPageMonitor::reset_file(KernelInodeId inode) {
  if (const auto file = files_.find(inode); file != files_.end()) {
    file->second.has_write_back = file->second.has_dropped_page = false;
  }
}

void DroppedPageMonitor::record_unlocated_read(KernelInodeId inode) {
  if (const auto file = files_.find(inode); file != files_.end() && file->second.has_dropped_page) {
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

Task<> DroppedPageMonitor::wait_for_scans(KernelInodeId inode) {
  const uint64_t drop_number = last_drop_number_;
  while (is_scanning(inode) && scans_.at(inode).scanned_drop_number < drop_number) {
    co_await scan_finished_.wait();
  }
}

Task<> DroppedPageMonitor::scan_processes(KernelInodeId inode, InodeId id,
                                          std::set<pid_t> process_ids) {
  for (Scans& scans = scans_.at(inode); scans.scanned_drop_number < scans.last_drop_number;) {
    const uint64_t drop_number = scans.last_drop_number;
    if (files_.contains(inode)) {
      process_ids = files_.at(inode).process_ids;
    }
    for (const pid_t process_id : process_ids) {
      const ProcessUse use =
          co_await call_on_worker(workers_, [process_id, device = device_number_, id] {
            return classify_process(process_id, device, id.number);
          });
      if (use == ProcessUse::kDirectReader) {
        report_possible_loss(
            id, fmt::format("process {} has a file of another filesystem open with O_DIRECT",
                            process_id));
      } else if (use == ProcessUse::kExited && files_.contains(inode)) {
        files_.at(inode).process_ids.erase(process_id);
        files_.at(inode).last_thread_id = 0;
      }
    }
    scans.scanned_drop_number = drop_number;
    scan_finished_.notify_all();
  }
  scans_.erase(inode);
}

}  // namespace rollfs
