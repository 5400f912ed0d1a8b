#include "fuse/locks/lost_lock_barrier.h"

#include <fcntl.h>

#include <csignal>

#include "base/log.h"
#include "base/probe.h"
#include "fuse/host/process_files.h"
#include "fuse/host/process_scan.h"
#include "fuse/host/process_status.h"
#include "node/mount_table.h"
#include "runtime/combinators.h"
#include "runtime/worker_call.h"

namespace rollfs {

// Part of the handover format. Only release 1.2.1 writes the last two, for scanned processes.
enum class ProcessClassification : uint8_t { kDenied, kAdmitted, kReopened };
template <>
inline constexpr auto kLastEnumerator<ProcessClassification> = ProcessClassification::kReopened;

namespace {

constexpr StateSection kUnscannedSection{"fuse.lost_lock_suspects"};
constexpr StateSection kLineageSection{"fuse.process_lineage"};

// Reading the mappings of a process can wait for its mmap(), and that for a page READ. So the READ
// fails after this time, and the kernel repeats it.
constexpr Duration kPageReadTimeout = 2s;
// How long the scan of a blocked process delays that of the next one.
constexpr Duration kMaxScanDelay = 250ms;
// No fork wakes the daemon. Each decision first reads the queued events.
constexpr Duration kForkPollInterval = 250ms;

bool has_exited(pid_t process_id) { return ::kill(process_id, 0) != 0 && errno == ESRCH; }

bool is_kernel_thread(ProcessIds ids) {
  constexpr pid_t kThreadCreatorId = 2;  // kthreadd
  return ids.parent_id == kThreadCreatorId && sees_all_processes();
}

// Another filesystem can have reused the device number of a mount that nobody uses.
bool uses_ended_mount(pid_t process_id, const LockMarkers::FilesByDevice& files) {
  return std::ranges::any_of(files, [&](const auto& entry) {
    return has_open_description(process_id, entry.first, entry.second) &&
           read_filesystem_type(process_id, entry.first).value_or(kFilesystemType) ==
               kFilesystemType;
  });
}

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

void LostLockBarrier::set_locked(KernelInodeId inode, bool is_locked) {
  if (is_locked ? locked_inodes_.insert(inode).second : locked_inodes_.erase(inode) > 0) {
    update_marker(inode);
  }
}

void LostLockBarrier::update_marker(KernelInodeId inode) {
  const auto description = descriptions_.lower_bound({inode, 0});
  markers_.set_marker(table_.get_inode(inode).id,
                      locked_inodes_.contains(inode) ||
                          (description != descriptions_.end() && description->first == inode));
}

// A detached mount can end at any time, so this precedes each request while there is one.
void LostLockBarrier::read_markers() {
  if (!std::exchange(has_read_markers_, true)) {
    markers_.find_earlier_mounts();
  }
  if (LockMarkers::FilesByDevice files = markers_.take_ended_mounts(); !files.empty()) {
    ended_lock_files_.merge(files);
    start_full_scan();
  }
}

void LostLockBarrier::start_full_scan() {
  if (!std::exchange(is_scan_queued_, true)) {
    start_monitoring();
    for (const pid_t process_id : list_processes()) {
      add_unscanned_process(process_id);
    }
    full_scans_.spawn(scan_all_processes());
  }
}

void LostLockBarrier::record_loss(KernelInodeId inode, uint64_t file_handle) {
  start_full_scan();
  lock_files_.insert(table_.get_inode(inode).id);
  descriptions_.emplace(inode, file_handle);
  table_.get_record().set_entry(EntryKind::kLostLock, inode, file_handle);
  update_marker(inode);
}

// The descriptor can be gone before the scan, or have been passed over a socket since. A process
// that exits closes its descriptors before its children get another parent.
Result<> LostLockBarrier::record_close(const Request& request) {
  if (!descriptions_.contains({request.header.nodeid, request.get_argument<fuse_flush_in>().fh})) {
    return {};
  }
  if (const auto ids = read_process_ids(static_cast<pid_t>(request.header.pid))) {
    start_monitoring();
    deny_holder(ids->process_id);
  }
  return make_error(EIO);
}

void LostLockBarrier::record_release(KernelInodeId inode, uint64_t file_handle) {
  if (descriptions_.erase({inode, file_handle}) > 0) {
    table_.get_record().erase_entry(EntryKind::kLostLock, inode, file_handle);
    update_marker(inode);
    if (const auto other = descriptions_.lower_bound({inode, 0});
        other == descriptions_.end() || other->first != inode) {
      markers_.renew_marker(table_.get_inode(inode).id);
    }
  }
}

Task<Result<>> LostLockBarrier::check_request(const Request& request) {
  read_markers();
  if (!has_lost_locks()) {
    co_return {};
  }
  if (!request.is_page_read()) {
    co_return co_await check_caller(request);
  }
  Result<> result = co_await run_with_timeout(loop_, kPageReadTimeout, check_caller(request));
  if (result && table_.get_inode(request.header.nodeid).read_write_count > 0) {
    co_await full_scans_.join();
    const RecordNumber number = table_.get_inode(request.header.nodeid).id.number;
    if (!unscanned_processes_.empty()) {
      faulted_files_.insert(number);
    }
    result = co_await run_with_timeout(loop_, kPageReadTimeout, signal_mapping_processes({number}));
  }
  co_return result ? Result<>() : make_error(EIO);
}

// The ancestors decide too, because ForkMonitor can be unavailable or drop events.
Task<Result<>> LostLockBarrier::check_caller(const Request& request) {
  const bool is_open = request.header.opcode == FUSE_OPEN;
  if (request.worker_job ||
      (is_open ? unscanned_processes_.empty() : !can_change_volume(request))) {
    co_return {};
  }
  apply_process_events();
  const auto thread_id = static_cast<pid_t>(request.header.pid);
  const std::optional<ProcessIds> caller = read_process_ids(thread_id);
  if (is_open) {
    co_await wait_for_scan(caller.value_or(ProcessIds()).process_id);
    co_return {};
  }
  // A thread of nfsd acts for any of its clients.
  bool is_denied = !descriptions_.empty() && (!caller || !can_list_descriptors(thread_id) ||
                                              (table_.is_exported() && is_kernel_thread(*caller)));
  for (std::optional<ProcessIds> ids = caller; ids; ids = read_process_ids(ids->parent_id)) {
    detect_missed_fork(ids->process_id);
  }
  deny_after_missed_forks();
  std::vector<pid_t> process_ids =
      lineage_.list_ancestors(caller.value_or(ProcessIds()).process_id);
  if (!is_denied && std::ranges::count(process_ids, ProcessLineage::kUnknownParent) > 0) {
    co_await full_scans_.join();  // Any process can be its former parent.
  }
  for (std::optional<ProcessIds> ids = caller; ids; ids = read_process_ids(ids->parent_id)) {
    process_ids.push_back(ids->process_id);
  }
  for (auto id = process_ids.begin(); id != process_ids.end() && !is_denied; ++id) {
    co_await wait_for_scan(*id);
    if (denied_processes_.contains(*id)) {
      deny_process_tree(caller->process_id);
      is_denied = true;
    }
  }
  if (is_denied) {
    count_probe("fuse.change_after_lost_lock_refused");
    co_return make_error(EIO);
  }
  co_return {};
}

// A denied process could store to the page that another one reads, without a request. It gets the
// signal now that its own fault would raise.
Task<Result<>> LostLockBarrier::signal_mapping_processes(std::set<RecordNumber> numbers) {
  apply_process_events();
  const auto job = workers_.start_job(
      [process_ids = denied_processes_, device = device_number_, numbers = std::move(numbers)] {
        for (const pid_t process_id : process_ids) {
          for (const RecordNumber number : numbers) {
            signal_if_mapped(process_id, device, number);
          }
        }
      });
  co_await job->wait();
  co_return {};
}

void LostLockBarrier::add_unscanned_process(pid_t process_id) {
  if (process_id != ::getpid() && unscanned_processes_.insert(process_id).second) {
    table_.get_record().set_entry(EntryKind::kUnscannedProcess, 0, process_id);
  }
}

// Continues the work of the previous daemon, and finds the children that it has not seen.
void LostLockBarrier::resume_classification() {
  if (!has_processes() && lineage_.get_process_count() == 0) {
    return;
  }
  start_monitoring();
  deny_descendants();
  if (!unscanned_processes_.empty()) {
    for (const auto& [inode, file_handle] : descriptions_) {
      lock_files_.insert(table_.get_inode(inode).id);
    }
    full_scans_.spawn(scan_all_processes());
  }
}

Task<> LostLockBarrier::scan_all_processes() {
  is_scan_queued_ = false;
  const auto is_running = [this](pid_t process_id) { return running_scans_.contains(process_id); };
  while (running_scans_.size() < unscanned_processes_.size()) {
    co_await wait_for_scan(*std::ranges::find_if_not(unscanned_processes_, is_running),
                           loop_.get_time() + kMaxScanDelay);
  }
}

Task<> LostLockBarrier::wait_for_scan(pid_t process_id, TimePoint deadline) {
  while (unscanned_processes_.contains(process_id) && loop_.get_time() < deadline) {
    if (running_scans_.insert(process_id).second) {
      tasks_.spawn(scan_process(process_id));
    }
    co_await scan_finished_.wait_until(deadline);
  }
}

Task<> LostLockBarrier::scan_process(pid_t process_id) {
  bool is_holder = false;
  for (LockMarkers::FilesByDevice files; !is_holder && files != ended_lock_files_;) {
    files = ended_lock_files_;
    is_holder =
        co_await call_on_worker(workers_, std::bind_front(uses_ended_mount, process_id, files));
  }
  for (std::set<InodeId> files; !is_holder && files != lock_files_;) {  // A new loss adds files.
    files = lock_files_;
    is_holder = co_await call_on_worker(workers_, [process_id, device = device_number_, files] {
      return has_open_description(process_id, device, files);
    });
  }
  if (is_holder) {
    deny_holder(process_id);
  }
  apply_process_events();  // A child from before the scan can have files that its parent has not.
  running_scans_.erase(process_id);
  unscanned_processes_.erase(process_id);
  table_.get_record().erase_entry(EntryKind::kUnscannedProcess, 0, process_id);
  scan_finished_.notify_all();
  std::set<RecordNumber> faulted_files = faulted_files_;
  if (unscanned_processes_.empty()) {
    lock_files_.clear();
    if (const auto files = std::exchange(ended_lock_files_, {});
        denied_processes_.empty() && sees_all_processes()) {
      markers_.remove_markers(files);
    }
    faulted_files_.clear();
  }
  if (is_holder && !faulted_files.empty()) {
    std::ignore = co_await signal_mapping_processes(std::move(faulted_files));
  }
}

void LostLockBarrier::deny_process_tree(pid_t process_id) {
  for (std::vector<pid_t> stack{process_id}; !stack.empty();) {
    const pid_t id = stack.back();
    stack.pop_back();
    if (denied_processes_.insert(id).second) {
      publish_denied_process(id);
      log_warning("process {} may no longer change the volume: its node lost a file lock", id);
    }
    if (!processes_.watch_process(id)) {
      unwatched_processes_.insert(id);
    }
    for (const auto& child_ids : {list_child_processes(id), lineage_.list_children(id)}) {
      std::ranges::copy_if(child_ids, std::back_inserter(stack), [this](pid_t child_id) {
        return !denied_processes_.contains(child_id);
      });
    }
  }
}

void LostLockBarrier::deny_holder(pid_t process_id) {
  deny_process_tree(process_id);
  deny_possible_orphans();
}

void LostLockBarrier::deny_descendants() {
  for (const pid_t process_id : std::set(denied_processes_)) {
    if (!replaced_processes_.contains(process_id)) {
      deny_process_tree(process_id);
    }
  }
}

// An orphan of a denied process is the child of one of its ancestors. The children of an exited
// process with an unknown origin have one too.
void LostLockBarrier::deny_possible_orphans() {
  std::vector<pid_t> orphan_ids = lineage_.list_children(ProcessLineage::kUnknownParent);
  for (size_t index = 0; index < orphan_ids.size(); ++index) {
    if (const pid_t process_id = orphan_ids[index]; has_exited(process_id)) {
      std::ranges::copy(lineage_.list_children(process_id), std::back_inserter(orphan_ids));
    }
  }
  if (orphan_ids.empty()) {
    return;
  }
  std::set<pid_t> reaper_ids;
  for (const pid_t process_id : denied_processes_) {
    std::ranges::copy(lineage_.list_ancestors(process_id),
                      std::inserter(reaper_ids, reaper_ids.end()));
    for (auto ids = read_process_ids(process_id); ids; ids = read_process_ids(ids->parent_id)) {
      reaper_ids.insert(ids->parent_id);
    }
  }
  for (const pid_t process_id : orphan_ids) {
    if (const auto ids = read_process_ids(process_id);
        ids && reaper_ids.contains(ids->parent_id) && !reaper_ids.contains(process_id)) {
      deny_process_tree(process_id);
    }
  }
}

void LostLockBarrier::publish_denied_process(pid_t process_id) {
  table_.get_record().set_entry(EntryKind::kDeniedProcess, 0, process_id,
                                read_start_time(process_id).value_or(0s).count());
}

void LostLockBarrier::erase_denied_process(pid_t process_id) {
  denied_processes_.erase(process_id);
  unwatched_processes_.erase(process_id);
  replaced_processes_.erase(process_id);
  table_.get_record().erase_entry(EntryKind::kDeniedProcess, 0, process_id);
}

// Reads no event, because the successor in a live upgrade calls it before the commit.
void LostLockBarrier::start_monitoring() {
  if (monitors_.get_task_count() > 0) {
    return;
  }
  monitors_.spawn(monitor_exits());
  if (const Result<> result = subscribe_to_forks(); !result) {
    Result<PerfForkReader> reader = PerfForkReader::create();
    if (!reader) {
      log_warning("cannot find the orphans of processes that lose a file lock: {}; {}",
                  result.error().to_string(), reader.error().to_string());
      return;
    }
    supervisor_id_ = 0;
    forks_.emplace(std::move(*reader));
    record_missed_forks();
  }
  monitors_.spawn(monitor_forks());
  if (lineage_.get_process_count() == 0) {
    for (const pid_t process_id : list_processes()) {
      lineage_.add_process(process_id,
                           read_process_ids(process_id).value_or(ProcessIds()).parent_id);
    }
  }
}

// A supervisor of release 1.2.1 gets its socket only after the upgrade of its daemon.
Result<> LostLockBarrier::subscribe_to_forks() {
  Result<FileDescriptor> socket = duplicate_fork_socket(supervisor_id_);
  if (socket || socket.error().code != ENOENT) {
    supervisor_id_ = 0;
  }
  if (!socket && !forks_) {
    socket = create_fork_socket();
  }
  FileDescriptor descriptor = TRY(std::move(socket));
  ForkMonitor forks = TRY(ForkMonitor::create(std::move(descriptor)));
  if (forks_) {
    apply_process_events();
  }
  forks_ = std::move(forks);
  return {};
}

Task<> LostLockBarrier::monitor_forks() {
  for (size_t live_count = 0;; co_await sleep_for(loop_, kForkPollInterval)) {
    if (supervisor_id_ != 0) {
      std::ignore = subscribe_to_forks();
    }
    const bool should_prune = lineage_.get_process_count() > 2 * live_count;
    std::vector<pid_t> exited_ids = should_prune ? lineage_.list_processes() : std::vector<pid_t>();
    std::erase_if(exited_ids, std::not_fn(has_exited));
    apply_process_events();  // Includes all forks of those processes.
    for (const pid_t process_id : exited_ids) {
      if (has_exited(process_id)) {  // Otherwise a new process has the identifier.
        lineage_.remove_process(process_id);
      }
    }
    live_count = should_prune ? lineage_.get_process_count() : live_count;
  }
}

Task<> LostLockBarrier::monitor_exits() {
  while (true) {
    apply_process_events();
    co_await processes_.wait_for_exit();
  }
}

// The exits are read first, so a process is removed only after all of its forks.
void LostLockBarrier::apply_process_events() {
  std::vector<pid_t> exited_ids;
  std::ranges::copy_if(unwatched_processes_, std::back_inserter(exited_ids), has_exited);
  while (const std::optional<pid_t> process_id = processes_.take_exited_process()) {
    exited_ids.push_back(*process_id);
  }
  if (const std::optional<Duration> drop_time =
          forks_ ? forks_->read_forks(std::bind_front(&LostLockBarrier::apply_fork, this))
                 : std::nullopt) {
    record_unknown_origins([&](pid_t id) { return read_start_time(id) >= drop_time; });
  }
  deny_after_missed_forks();
  std::ranges::copy(replaced_processes_, std::back_inserter(exited_ids));
  for (const pid_t process_id : exited_ids) {
    erase_denied_process(process_id);
  }
}

void LostLockBarrier::record_unknown_origins(const std::function<bool(pid_t)>& has_missed_fork) {
  for (const pid_t process_id : list_processes()) {
    if (process_id != ::getpid() && has_missed_fork(process_id)) {
      lineage_.add_process(process_id, ProcessLineage::kUnknownParent);
    }
  }
  has_missed_fork_ = true;
  deny_after_missed_forks();
}

// The connector drops an event without ENOBUFS if it cannot allocate its message, and a CPU that
// comes online has no perf ring.
void LostLockBarrier::detect_missed_fork(pid_t process_id) {
  if (forks_ && process_id != 0 && process_id != ::getpid() && !lineage_.contains(process_id)) {
    count_probe("fuse.fork_event_missed");
    lineage_.add_process(process_id, ProcessLineage::kUnknownParent);
    has_missed_fork_ = true;
  }
}

void LostLockBarrier::deny_after_missed_forks() {
  if (!std::exchange(has_missed_fork_, false)) {
    return;
  }
  deny_descendants();
  deny_possible_orphans();
}

// The events that the previous daemon had not read are lost.
void LostLockBarrier::record_missed_forks() {
  if (const std::vector<pid_t> known_ids = lineage_.list_processes(); !known_ids.empty()) {
    record_unknown_origins([&](pid_t id) { return !std::ranges::binary_search(known_ids, id); });
  }
}

void LostLockBarrier::apply_fork(pid_t child_id, pid_t parent_id) {
  if (replaced_processes_.contains(child_id)) {
    erase_denied_process(child_id);
  }
  detect_missed_fork(parent_id);
  lineage_.add_process(child_id, parent_id);
  if (denied_processes_.contains(parent_id)) {
    deny_process_tree(child_id);
  } else if (unscanned_processes_.contains(parent_id)) {
    add_unscanned_process(child_id);
    if (full_scans_.get_task_count() == 0) {
      full_scans_.spawn(scan_all_processes());
    }
  }
}

void LostLockBarrier::save_state(StateWriter& writer) const {
  std::map<pid_t, ProcessClassification> classifications;
  for (const pid_t process_id : denied_processes_) {
    classifications[process_id] = ProcessClassification::kDenied;
  }
  writer.write(descriptions_, classifications);
  processes_.save_state(writer);
  if (lineage_.get_process_count() > 0) {
    writer.save_component(kLineageSection, lineage_);
  }
  if (!descriptions_.empty()) {
    writer.write_section(kUnscannedSection,
                         [&] { writer.write(std::optional(unscanned_processes_)); });
  }
}

Result<> LostLockBarrier::restore_state(StateReader& reader) {
  std::map<pid_t, ProcessClassification> classifications;
  reader.read_into(descriptions_, classifications);
  for (const auto& [inode, file_handle] : descriptions_) {
    reader.require(inode < table_.get_id_limit(), "the inode of a lost file lock is unknown");
  }
  std::optional<std::set<pid_t>> unscanned_ids;
  reader.read_section(kUnscannedSection, [&] { reader.read_into(unscanned_ids); });
  reader.restore_component(kLineageSection, lineage_);
  TRY(processes_.restore_state(reader));
  TRY(reader.get_status());
  for (const pid_t process_id : unscanned_ids.value_or(std::set<pid_t>())) {
    if (!classifications.contains(process_id)) {
      add_unscanned_process(process_id);
    }
  }
  for (const auto& [process_id, classification] : classifications) {
    if (classification == ProcessClassification::kDenied) {
      denied_processes_.insert(process_id);
    }
  }
  resume_classification();
  return {};
}

void LostLockBarrier::publish_state() {
  lineage_.publish_state();
  RecoveryRecord& record = table_.get_record();
  for (const auto& [inode, file_handle] : descriptions_) {
    record.set_entry(EntryKind::kLostLock, inode, file_handle);
    update_marker(inode);
  }
  for (const pid_t process_id : denied_processes_) {
    publish_denied_process(process_id);
  }
  for (const pid_t process_id : unscanned_processes_) {
    record.set_entry(EntryKind::kUnscannedProcess, 0, process_id);
  }
}

void LostLockBarrier::recover_state() {
  lineage_.recover_state();
  RecoveryRecord& record = table_.get_record();
  for (const RecordedEntry& entry : record.list_entries(EntryKind::kLostLock)) {
    descriptions_.emplace(entry.inode, entry.key);
  }
  for (const RecordedEntry& entry : record.list_entries(EntryKind::kDeniedProcess)) {
    const auto process_id = static_cast<pid_t>(entry.key);
    const Duration start_time(entry.value);  // Release 1.3.0 stores 0.
    denied_processes_.insert(process_id);
    if (start_time != 0s && read_start_time(process_id).value_or(start_time) != start_time) {
      replaced_processes_.insert(process_id);
    }
  }
  for (const RecordedEntry& entry : record.list_entries(EntryKind::kUnscannedProcess)) {
    unscanned_processes_.insert(static_cast<pid_t>(entry.key));
  }
  const Result<FileDescriptor> socket = duplicate_fork_socket(supervisor_id_);
  // The crashed daemon had a socket of its own.
  if (socket && !is_fork_socket_subscribed(socket->get())) {
    record_missed_forks();
  }
  resume_classification();
}

}  // namespace rollfs
