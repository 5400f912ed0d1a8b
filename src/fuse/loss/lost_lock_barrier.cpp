#include "fuse/loss/lost_lock_barrier.h"

#include <fcntl.h>

#include <csignal>

#include "base/log.h"
#include "base/probe.h"
#include "fuse/caller/process_files.h"
#include "fuse/caller/process_scan.h"
#include "fuse/caller/process_status.h"
#include "fuse/loss/description_probe.h"
#include "fuse/protocol/file_handle.h"
#include "fuse/worker/internal_call.h"
#include "runtime/combinators.h"
#include "runtime/worker_call.h"

namespace rollfs {
namespace {

constexpr SnapshotSection kSuspectSection{"fuse.lost_lock_suspects"};
// Makes release 1.2.0 refuse the state, because it admits some processes that lost a lock.
constexpr SnapshotSection kBarrierSection{"fuse.barred_processes", SectionKind::kCritical};

// A scan of /proc can wait for a process that waits for a reply.
constexpr Duration kScanTimeout = 2s;

bool has_exited(pid_t process_id) { return ::kill(process_id, 0) != 0 && errno == ESRCH; }

bool can_change_volume(const Request& request) {
  switch (request.header.opcode) {
    case FUSE_SETATTR:  // See force_attributes().
      return !is_internal_caller(request.header.pid);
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
  const KernelInodeId inode = request.header.nodeid;
  if (!has_lost_lock(inode)) {
    return {};
  }
  const uint64_t file_handle = request.get_argument<fuse_flush_in>().fh;
  const bool is_lost = descriptions_.contains({inode, file_handle});
  remove_exited_processes();
  if (const auto ids = read_process_ids(static_cast<pid_t>(request.header.pid))) {
    if (is_lost) {
      set_verdict(ids->process_id, Verdict::kBarred);
    }
    classify_children(ids->process_id, decode_file_handle(file_handle).loss_count !=
                                           table_.get_inode(inode).loss_count);
  }
  return is_lost ? make_error(EIO) : Result<>();
}

// A process that exits closes its descriptors before its children get another parent.
void LostLockBarrier::classify_children(pid_t process_id, bool has_old_descriptor) {
  if (!suspects_) {
    return;
  }
  for (const pid_t child_id : list_child_processes(process_id)) {
    if (has_old_descriptor) {
      suspects_->insert(child_id);
    } else if (find_inherited_verdict(child_id) == Verdict::kReopened) {
      set_verdict(child_id, Verdict::kReopened);
    }
  }
}

void LostLockBarrier::update_suspects() {
  if (suspects_) {
    std::erase_if(*suspects_, has_exited);
  } else {
    const std::vector<pid_t> process_ids = list_processes();
    suspects_.emplace(process_ids.begin(), process_ids.end());
  }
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

bool LostLockBarrier::has_unflushed_description() const {
  return std::ranges::any_of(descriptions_, [](const auto& lost) {
    return decode_file_handle(lost.second).reports_closes == 0;
  });
}

// A process that closes its descriptor during the scan has made no call since the loss.
Task<> LostLockBarrier::classify_unflushed_holders(EventLoop& loop) {
  if (has_unflushed_description()) {
    ++scan_count_;
    std::ignore = co_await run_with_timeout(loop, kScanTimeout, classify_holders());
    --scan_count_;
    scan_finished_.notify_all();
  }
}

Task<Result<>> LostLockBarrier::classify_holders() {
  const std::vector<ProcessFileUse> uses =
      co_await call_on_worker(workers_, [device = device_number_, numbers = list_lock_files()] {
        return find_file_uses(device, numbers);
      });
  for (const ProcessFileUse& use : uses) {
    if (use.process_id != ::getpid()) {  // A probe has a copy of a descriptor.
      co_await classify_caller(use.process_id, /*is_reopening=*/false);
    }
  }
  co_return {};
}

Task<Result<>> LostLockBarrier::check_request(const Request& request) {
  while (scan_count_ > 0) {
    co_await scan_finished_.wait();
  }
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
    std::ignore = co_await classify_holders();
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

// A mapping keeps a description, and so its lock, after the last close().
Task<std::optional<LostLockBarrier::LockFileUses>> LostLockBarrier::list_lock_file_uses(
    pid_t thread_id, pid_t exempt_process_id) {
  std::set<InodeId> files;
  std::set<RecordNumber> allocated_numbers;  // /proc shows no generation for a mapping.
  for (const auto& [inode, file_handle] : descriptions_) {
    const InodeId id = table_.get_inode(inode).id;
    files.insert(id);
    if (table_.find_inode(id) == inode) {
      allocated_numbers.insert(id.number);
    }
  }
  return call_on_worker(workers_, [=, device = device_number_]() -> std::optional<LockFileUses> {
    auto descriptors = list_descriptors(thread_id, device, files, exempt_process_id);
    if (!descriptors) {
      return std::nullopt;
    }
    LockFileUses uses{std::move(*descriptors)};
    for (const FileMapping& mapping :
         list_file_mappings(fmt::format("/proc/{}", thread_id), device)) {
      if (allocated_numbers.contains(mapping.inode_number)) {
        uses.mapping_addresses.push_back(mapping.begin_address);
      }
    }
    return uses;
  });
}

Task<bool> LostLockBarrier::are_descriptions_new(pid_t thread_id, LockFileUses uses) {
  const auto probed = std::make_shared<std::vector<std::optional<ProbedDescription>>>();
  const auto job = workers_.start_job([probed, thread_id, uses] {
    for (const int descriptor : uses.descriptors) {
      probed->push_back(probe_descriptor(thread_id, descriptor));
    }
    for (const uint64_t address : uses.mapping_addresses) {
      probed->push_back(probe_mapping(thread_id, address));
    }
  });
  const auto is_new = [&](const std::optional<ProbedDescription>& description) {
    return description && std::ranges::none_of(descriptions_, [&](const auto& lost) {
             return lost.first == description->inode &&
                    decode_file_handle(lost.second).loss_count >=
                        decode_file_handle(description->file_handle).loss_count;
           });
  };
  const bool is_finished = co_await wait_for_probes(*job);
  co_return is_finished&& std::ranges::all_of(*probed, is_new);
}

// A caller that /proc does not show is barred for as long as a lost description is open.
Task<LostLockBarrier::Verdict> LostLockBarrier::classify_caller(pid_t thread_id,
                                                                bool is_reopening) {
  remove_exited_processes();
  const std::optional<ProcessIds> ids = read_process_ids(thread_id);
  if (!ids) {
    co_return descriptions_.empty() ? Verdict::kAdmitted : Verdict::kBarred;
  }
  if (!descriptions_.empty() && (is_reopening || !suspects_)) {
    update_suspects();
  }
  if (!verdicts_.contains(ids->process_id)) {
    if (descriptions_.empty()) {
      co_return Verdict::kAdmitted;
    }
    // After an upgrade from 1.2.0, the children of a new holder are suspects too.
    const auto parent = verdicts_.find(ids->parent_id);
    const bool has_parent_reopened =
        parent != verdicts_.end() && parent->second == Verdict::kReopened;
    const std::optional<LockFileUses> uses =
        co_await list_lock_file_uses(thread_id, has_parent_reopened ? ids->parent_id : 0);
    if (!uses) {
      co_return Verdict::kBarred;
    }
    const bool has_file = !uses->descriptors.empty() || !uses->mapping_addresses.empty();
    const std::optional<Verdict> inherited = find_inherited_verdict(ids->process_id);
    // A child closes an inherited descriptor of release 1.1.1 without a FLUSH.
    bool is_barred = inherited == Verdict::kBarred && has_unflushed_description();
    if (!is_barred && has_file && inherited != Verdict::kReopened) {
      is_barred = !co_await are_descriptions_new(thread_id, *uses);
    }
    is_reopening |= has_file || has_parent_reopened;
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

// The nearest of the process and its ancestors that has a verdict or is a suspect decides.
std::optional<LostLockBarrier::Verdict> LostLockBarrier::find_inherited_verdict(
    pid_t process_id) const {
  for (std::optional<ProcessIds> ids = read_process_ids(process_id); ids;
       ids = read_process_ids(ids->parent_id)) {
    if (const auto found = verdicts_.find(ids->process_id); found != verdicts_.end()) {
      return found->second;
    }
    if (!suspects_ || suspects_->contains(ids->process_id)) {
      break;
    }
  }
  return std::nullopt;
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
  suspects_.reset();
  std::erase_if(verdicts_, [](const auto& entry) { return entry.second != Verdict::kBarred; });
}

bool LostLockBarrier::can_bar_processes() const {
  return !descriptions_.empty() || std::ranges::any_of(verdicts_, [](const auto& entry) {
    return entry.second == Verdict::kBarred && !has_exited(entry.first);
  });
}

bool LostLockBarrier::has_lost_lock(KernelInodeId inode) const {
  const auto first = descriptions_.lower_bound({inode, 0});
  return first != descriptions_.end() && first->first == inode;
}

void LostLockBarrier::save_state(SnapshotWriter& writer) const {
  writer.write(descriptions_, verdicts_);
  processes_.save_state(writer);
  if (can_bar_processes()) {
    writer.write_section(kBarrierSection, [&] { writer.write(true); });
  }
  if (suspects_) {
    writer.write_section(kSuspectSection, [&] { writer.write(suspects_); });
  }
}

Result<> LostLockBarrier::restore_state(SnapshotReader& reader) {
  reader.read_into(descriptions_, verdicts_);
  for (const auto& [inode, file_handle] : descriptions_) {
    reader.require(inode < table_.get_id_limit(), "the inode of a lost file lock is unknown");
  }
  reader.read_section(kSuspectSection, [&] { reader.read_into(suspects_); });
  reader.read_section(kBarrierSection, [&] { reader.read<bool>(); });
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
    if (const auto process_id = static_cast<pid_t>(entry.key); !has_exited(process_id)) {
      set_verdict(process_id, Verdict::kBarred);
    } else {
      record.erase_entry(EntryKind::kBarredProcess, 0, entry.key);
    }
  }
}

}  // namespace rollfs
