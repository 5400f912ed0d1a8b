// The part of WritablePages that keeps munmap() waiting while the node has no lease.
//
// One page of each file with uncommitted stores stays under write-back. It is locked, so no mapping
// can use it when it becomes stale, but sendfile() could. That call needs a descriptor, and none
// can be opened without a lease. So the page is released if one exists, whose close() waits
// instead.
#include <sys/syscall.h>

#include <csignal>

#include "base/log.h"
#include "base/parse.h"
#include "fuse/caller/fatal_signal.h"
#include "fuse/caller/process_files.h"
#include "fuse/caller/process_status.h"
#include "fuse/caller/thread_status.h"
#include "fuse/mapping/writable_pages.h"

namespace rollfs {
namespace {

constexpr Duration kPollInterval = 20ms;
constexpr Duration kPassTimeout = 1s;  // Without a write-back.
constexpr Duration kScanTimeout = 10s;

bool is_unmapping(pid_t process_id) {
  return std::ranges::any_of(
      list_proc_directory(fmt::format("/proc/{}/task", process_id)), [](const auto& task) {
        const std::optional<BlockedSystemCall> call = try_read_blocked_system_call(
            parse_integer<uint32_t>(task.filename().native()).value_or(0));
        return call && call->number == SYS_munmap;
      });
}

}  // namespace

void WritablePages::record_reader(File& file, uint32_t thread_id) {
  if (!file.reader_thread_ids.insert(thread_id).second) {
    return;
  }
  if (const std::optional<ProcessIds> ids = read_process_ids(static_cast<pid_t>(thread_id));
      ids && ids->process_id != ::getpid()) {
    file.reader_process_ids.insert(ids->process_id);
  }
}

void WritablePages::set_lease_validity(bool has_lease) {
  lapse_tasks_.cancel_all();
  blocked_processes_.clear();
  for (const auto& [inode, file] : files_) {
    if (!has_lease && file.state == PageState::kWritable) {
      lapse_tasks_.spawn(supervise_withheld_page(open_file(inode)));
    }
  }
}

Task<> WritablePages::supervise_withheld_page(FileReference file) {
  const KernelInodeId inode = file->inode;
  // A kernel that needs the barrier copies its write-backs, so munmap() waits for none.
  if (!co_await wait_for_other_pages(*file) || services_.barrier != nullptr) {
    services_.writer.stop_withholding(inode);
  }
  if (!services_.pages.lock_withheld_range(inode)) {
    co_return;
  }
  blocked_processes_.try_emplace(inode);
  if (const MappingScanner::ProcessList process_ids = co_await mapping_scanner_.find_processes(
          services_.table.get_inode(inode).id.number, services_.loop.get_time() + kScanTimeout)) {
    blocked_processes_[inode] = *process_ids;
  } else {
    services_.writer.stop_withholding(inode);
  }
}

// Returns false if the invalidation of the pages that are not withheld is blocked.
Task<bool> WritablePages::wait_for_other_pages(const File& file) const {
  TimePoint deadline = services_.loop.get_time() + kPassTimeout;
  for (uint64_t count = file.write_back_count; services_.pages.has_unwithheld_pages(file.inode);) {
    if (std::exchange(count, file.write_back_count) != file.write_back_count ||
        !services_.writer.is_writing(file.inode)) {
      deadline = services_.loop.get_time() + kPassTimeout;
    } else if (services_.loop.get_time() >= deadline) {
      co_return false;
    }
    co_await sleep_for(services_.loop, kPollInterval);
  }
  co_return true;
}

// LostStoreSignaler would miss them: /proc does not show a mapping whose munmap() has begun.
void WritablePages::signal_blocked_processes() {
  lapse_tasks_.cancel_all();
  for (auto& [inode, process_ids] : std::exchange(blocked_processes_, {})) {
    const File* file = find_file(inode);
    if (file == nullptr || !services_.writer.is_writing(inode)) {
      continue;
    }
    // A munmap() can have begun before the scan.
    std::ranges::copy_if(file->reader_process_ids, std::back_inserter(process_ids), is_unmapping);
    for (const pid_t process_id : process_ids) {
      log_warning("terminating process {}, whose stores to inode {} are lost", process_id,
                  services_.table.get_inode(inode).id.number);
      ::kill(process_id, choose_fatal_signal(process_id));
    }
  }
}

}  // namespace rollfs
