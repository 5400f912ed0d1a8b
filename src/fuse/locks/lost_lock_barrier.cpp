#include "fuse/locks/lost_lock_barrier.h"

#include <fcntl.h>

#include <csignal>

#include "base/log.h"
#include "base/probe.h"
#include "fuse/process/process_files.h"
#include "fuse/process/process_scan.h"
#include "fuse/process/process_status.h"
#include "runtime/worker_call.h"

namespace rollfs {
namespace {

bool can_change_volume(const Request& request) {
  switch (request.header.opcode) {
    case FUSE_READ:  // A page fault precedes each first store to a shared mapping.
      return request.is_page_read() &&
             (request.get_argument<fuse_read_in>().flags & O_ACCMODE) == O_RDWR;
    case FUSE_LOOKUP:
    case FUSE_GETATTR:
    case FUSE_GETXATTR:
    case FUSE_LISTXATTR:
    case FUSE_READLINK:
    case FUSE_OPEN:
    case FUSE_OPENDIR:
    case FUSE_LSEEK:
    case FUSE_READDIR:
    case FUSE_READDIRPLUS:
    case FUSE_STATFS:
      return false;
    default:
      return true;
  }
}

}  // namespace

void LostLockBarrier::record_loss(KernelInodeId inode, uint64_t file_handle) {
  descriptions_.emplace(inode, file_handle);
  table_.get_record().set_entry(EntryKind::kLostLock, inode, file_handle);
  remove_admitted_processes();
}

Result<> LostLockBarrier::record_close(const Request& request) {
  if (!descriptions_.contains({request.header.nodeid, request.get_argument<fuse_flush_in>().fh})) {
    return {};
  }
  remove_exited_processes();
  if (const auto ids = read_process_ids(static_cast<pid_t>(request.header.pid))) {
    set_verdict(ids->process_id, Verdict::kBarred);
  }
  return make_error(EIO);
}

void LostLockBarrier::record_release(KernelInodeId inode, uint64_t file_handle) {
  if (descriptions_.erase({inode, file_handle}) == 0) {
    return;
  }
  table_.get_record().erase_entry(EntryKind::kLostLock, inode, file_handle);
  if (descriptions_.empty()) {
    remove_admitted_processes();
  }
}

Task<Result<>> LostLockBarrier::check_request(const Request& request) {
  const auto thread_id = static_cast<pid_t>(request.header.pid);
  if (request.header.opcode == FUSE_OPEN && has_lost_lock(request.header.nodeid)) {
    // Afterwards, the new descriptor could not be told from an inherited one.
    co_await classify_caller(thread_id, /*is_reopening=*/true);
  } else if (can_change_volume(request) &&
             co_await classify_caller(thread_id, /*is_reopening=*/false) == Verdict::kBarred) {
    count_probe("fuse.change_after_lost_lock_refused");
    co_return make_error(EIO);
  } else if (request.is_page_read() &&
             table_.get_inode(request.header.nodeid).read_write_count > 0) {
    co_await signal_mapping_processes(request.header.nodeid);
  }
  co_return {};
}

// A barred process could store to the page that another one reads, without a request. It gets the
// signal now that its own fault would raise.
Task<> LostLockBarrier::signal_mapping_processes(KernelInodeId inode) {
  const RecordNumber number = table_.get_inode(inode).id.number;
  if (!descriptions_.empty() && !faulted_files_.contains(number)) {
    const std::vector<ProcessFileUse> uses =
        co_await call_on_worker(workers_, [device = device_number_, numbers = list_lock_files()] {
          return find_file_uses(device, numbers);
        });
    for (const ProcessFileUse& use : uses) {
      co_await classify_caller(use.process_id, /*is_reopening=*/false);
    }
    faulted_files_.insert(number);
  }
  remove_exited_processes();
  const auto job = workers_.start_job([verdicts = verdicts_, device = device_number_, number] {
    for (const auto& [process_id, verdict] : verdicts) {
      if (verdict == Verdict::kBarred) {
        signal_if_mapped(process_id, device, number);
      }
    }
  });
  co_await job->wait();
}

std::set<RecordNumber> LostLockBarrier::list_lock_files() const {
  std::set<RecordNumber> numbers;
  for (const auto& [inode, file_handle] : descriptions_) {
    numbers.insert(table_.get_inode(inode).id.number);
  }
  return numbers;
}

// A caller that /proc does not show is barred for as long as a lost description is open.
Task<LostLockBarrier::Verdict> LostLockBarrier::classify_caller(pid_t thread_id,
                                                                bool is_reopening) {
  remove_exited_processes();
  const std::optional<ProcessIds> ids = read_process_ids(thread_id);
  if (!ids) {
    co_return descriptions_.empty() ? Verdict::kAdmitted : Verdict::kBarred;
  }
  if (!verdicts_.contains(ids->process_id)) {
    if (descriptions_.empty()) {
      co_return Verdict::kAdmitted;
    }
    const std::set<RecordNumber> numbers = list_lock_files();
    const std::optional<bool> has_file = co_await call_on_worker(
        workers_,
        [=, device = device_number_] { return has_open_file(thread_id, device, numbers); });
    if (!has_file) {
      co_return Verdict::kBarred;
    }
    const bool is_barred = *has_file && !has_inherited_new_descriptor(ids->parent_id);
    if (!verdicts_.contains(ids->process_id)) {  // Else another of its threads came first.
      set_verdict(ids->process_id, is_barred ? Verdict::kBarred : Verdict::kAdmitted);
    }
  }
  const auto found = verdicts_.find(ids->process_id);
  if (found == verdicts_.end()) {
    co_return Verdict::kAdmitted;
  }
  if (is_reopening && found->second == Verdict::kAdmitted) {
    found->second = Verdict::kReopened;
  }
  co_return found->second;
}

// The nearest ancestor with a verdict decides.
bool LostLockBarrier::has_inherited_new_descriptor(pid_t parent_id) const {
  for (std::optional<ProcessIds> ids = read_process_ids(parent_id); ids;
       ids = read_process_ids(ids->parent_id)) {
    if (const auto found = verdicts_.find(ids->process_id); found != verdicts_.end()) {
      return found->second == Verdict::kReopened;
    }
  }
  return false;
}

// A process that cannot be watched may pass its identifier on, so it is never recorded as admitted.
void LostLockBarrier::set_verdict(pid_t process_id, Verdict verdict) {
  const bool is_watched = processes_.watch_process(process_id).has_value();
  if (verdict != Verdict::kBarred && !is_watched) {
    return;
  }
  const auto [entry, is_new] = verdicts_.try_emplace(process_id, verdict);
  if (verdict == Verdict::kBarred && (std::exchange(entry->second, verdict) != verdict || is_new)) {
    table_.get_record().set_entry(EntryKind::kBarredProcess, 0, process_id);
    log_warning("process {} may no longer change the volume: its node lost a file lock",
                process_id);
  }
}

void LostLockBarrier::remove_exited_processes() {
  while (const std::optional<pid_t> process_id = processes_.take_exited_process()) {
    verdicts_.erase(*process_id);
    table_.get_record().erase_entry(EntryKind::kBarredProcess, 0, *process_id);
  }
}

void LostLockBarrier::remove_admitted_processes() {
  faulted_files_.clear();
  std::erase_if(verdicts_, [](const auto& entry) { return entry.second != Verdict::kBarred; });
}

bool LostLockBarrier::has_lost_lock(KernelInodeId inode) const {
  const auto first = descriptions_.lower_bound({inode, 0});
  return first != descriptions_.end() && first->first == inode;
}

void LostLockBarrier::save_state(SnapshotWriter& writer) const {
  writer.write(descriptions_, verdicts_);
  processes_.save_state(writer);
}

Result<> LostLockBarrier::restore_state(SnapshotReader& reader) {
  reader.read_into(descriptions_, verdicts_);
  for (const auto& [inode, file_handle] : descriptions_) {
    reader.require(inode < table_.get_id_limit(), "the inode of a lost file lock is unknown");
  }
  return processes_.restore_state(reader);
}

void LostLockBarrier::publish_state() {
  for (const auto& [inode, file_handle] : descriptions_) {
    table_.get_record().set_entry(EntryKind::kLostLock, inode, file_handle);
  }
  for (const auto& [process_id, verdict] : verdicts_) {
    if (verdict == Verdict::kBarred) {
      table_.get_record().set_entry(EntryKind::kBarredProcess, 0, process_id);
    }
  }
}

void LostLockBarrier::recover_state() {
  RecoveryRecord& record = table_.get_record();
  for (const RecordedEntry& entry : record.list_entries(EntryKind::kLostLock)) {
    descriptions_.emplace(entry.inode, entry.key);
  }
  for (const RecordedEntry& entry : record.list_entries(EntryKind::kBarredProcess)) {
    if (const auto process_id = static_cast<pid_t>(entry.key);
        ::kill(process_id, 0) == 0 || errno != ESRCH) {
      set_verdict(process_id, Verdict::kBarred);
    } else {
      record.erase_entry(EntryKind::kBarredProcess, 0, entry.key);
    }
  }
}

}  // namespace rollfs
