// The part of WritablePages that keeps munmap() waiting while the node has no lease.
//
// One page of each file with uncommitted stores stays under write-back. It is locked, so no mapping
// can use it when it becomes stale, but sendfile() could. That call needs a descriptor, and none
// can be opened without a lease. So the page is released if one is found, unless a process without
// a descriptor can have stored: the others wait in close() instead. A late scan releases nothing.
#include <sys/syscall.h>

#include <csignal>

#include "base/log.h"
#include "base/parse.h"
#include "fuse/data/writable_pages.h"
#include "fuse/host/fatal_signal.h"
#include "fuse/host/process_files.h"
#include "fuse/host/process_status.h"
#include "fuse/host/thread_status.h"

namespace rollfs {
namespace {

constexpr Duration kPollInterval = 20ms;
constexpr Duration kPassTimeout = 1s;  // Without a write-back.
constexpr size_t kMaxUnresolvedThreadCount = 64;

// A child inherits mappings without a request. It counts only if it is seen to wait for FUSE.
bool is_unmapping(pid_t process_id, bool is_descendant) {
  return std::ranges::any_of(
      list_proc_directory(fmt::format("/proc/{}/task", process_id)), [&](const auto& task) {
        const uint32_t thread_id = parse_integer<uint32_t>(task.filename().native()).value_or(0);
        const std::optional<BlockedSystemCall> call = try_read_blocked_system_call(thread_id);
        return call && call->number == SYS_munmap &&
               (!is_descendant ||
                read_thread_file(thread_id, "stack").find(" fuse_vma_close") != std::string::npos);
      });
}

std::vector<pid_t> add_descendants(const std::set<pid_t>& user_ids) {
  std::vector<pid_t> process_ids(user_ids.begin(), user_ids.end());
  for (size_t index = 0; index < process_ids.size(); ++index) {
    std::ranges::copy_if(list_child_processes(process_ids[index]), std::back_inserter(process_ids),
                         [&](pid_t child_id) { return !user_ids.contains(child_id); });
  }
  return process_ids;
}

// Returns those of `user_ids` and of their descendants that wait in munmap().
std::vector<pid_t> find_unmapping_processes(const std::set<pid_t>& user_ids) {
  std::vector<pid_t> process_ids = add_descendants(user_ids);
  std::erase_if(process_ids, [&](pid_t id) { return !is_unmapping(id, !user_ids.contains(id)); });
  return process_ids;
}

}  // namespace

void WritablePages::FileUsers::add_thread(uint32_t thread_id) {
  if (std::exchange(last_thread_id, thread_id) != thread_id) {
    thread_ids.push_back(thread_id);
  }
  if (thread_ids.size() == kMaxUnresolvedThreadCount) {
    resolve_threads();
  }
}

void WritablePages::FileUsers::resolve_threads() {
  for (const uint32_t thread_id : thread_ids) {
    if (const std::optional<ProcessIds> ids = read_process_ids(static_cast<pid_t>(thread_id));
        ids && ids->process_id != ::getpid()) {
      process_ids.insert(ids->process_id);
    }
  }
  thread_ids.clear();
  if (process_ids.size() >= pruning_count) {
    std::erase_if(process_ids, has_thread_exited);
    pruning_count = (2 * process_ids.size()) + kMaxUnresolvedThreadCount;
  }
}

void WritablePages::record_reader(KernelInodeId inode, uint32_t thread_id) {
  FileUsers& users = users_[inode];
  users.add_thread(thread_id);
  users.resolve_threads();
}

void WritablePages::set_lease_validity(bool has_lease) {
  expiry_tasks_.cancel_all();
  blocked_processes_.clear();
  for (const auto& [inode, file] : files_) {
    if (!has_lease && file.state == PageState::kWritable) {
      expiry_tasks_.spawn(supervise_withheld_page(open_file(inode)));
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
  const InodeId id = services_.table.get_inode(inode).id;
  std::vector<pid_t>& process_ids = blocked_processes_[inode];
  TaskScope mapping_scan(services_.loop);
  mapping_scan.spawn(mapping_scanner_.collect_storing_processes(id.number, process_ids));
  if (!co_await mapping_scanner_.find_descriptor(id.number)) {
    co_await mapping_scan.join();
    co_return;
  }
  mapping_scan.cancel_all();
  process_ids.clear();
  const LostStoreSignaler::ScanResult writers = co_await services_.errors.find_writers(id);
  const auto users = users_.find(inode);
  const auto is_unmapping_process = [&](pid_t process_id) {
    return writers.unmapping_process_ids.contains(process_id);
  };
  if (!writers.has_mapping_process &&
      (writers.unmapping_process_ids.empty() || users == users_.end() ||
       std::ranges::none_of(add_descendants(users->second.process_ids), is_unmapping_process))) {
    services_.writer.stop_withholding(inode);
  }
}

// Returns false if the invalidation of the pages that are not withheld is blocked.
Task<bool> WritablePages::wait_for_other_pages(const File& file) const {
  Duration duration{0};  // Omits the time in which this process got no CPU.
  for (uint64_t count = file.write_back_count; services_.pages.has_unwithheld_pages(file.inode);) {
    if (std::exchange(count, file.write_back_count) != file.write_back_count ||
        !services_.writer.is_writing(file.inode) ||
        !services_.pages.have_passes_started(file.inode)) {
      duration = 0s;
    } else if (duration >= kPassTimeout) {
      co_return false;
    }
    co_await sleep_for(services_.loop, kPollInterval);
    duration += kPollInterval;
  }
  co_return true;
}

// LostStoreSignaler would miss them: /proc does not show a mapping whose munmap() has begun.
void WritablePages::signal_blocked_processes() {
  expiry_tasks_.cancel_all();
  for (auto& [inode, process_ids] : std::exchange(blocked_processes_, {})) {
    if (!services_.writer.is_writing(inode)) {
      continue;
    }
    // A munmap() can have begun before the scan.
    if (const auto users = users_.find(inode); users != users_.end()) {
      std::ranges::copy(find_unmapping_processes(users->second.process_ids),
                        std::back_inserter(process_ids));
    }
    for (const pid_t process_id : process_ids) {
      log_warning("terminating process {}, whose stores to inode {} are lost", process_id,
                  services_.table.get_inode(inode).id.number);
      ::kill(process_id, choose_fatal_signal(process_id));
      services_.errors.record_signal(services_.table.get_inode(inode).id);
    }
  }
}

}  // namespace rollfs
