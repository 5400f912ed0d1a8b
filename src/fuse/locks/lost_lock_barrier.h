// Keeps the processes that lost a file lock in a rejoin from changing the volume.
#pragma once

#include <map>
#include <set>

#include "fuse/host/fork_monitor.h"
#include "fuse/host/process_watcher.h"
#include "fuse/locks/lock_markers.h"
#include "fuse/protocol/request.h"
#include "fuse/state/inode_table.h"
#include "fuse/state/process_lineage.h"
#include "runtime/worker_threads.h"

namespace rollfs {

// Such a process believes that it excludes others, whatever file it writes. So each process that
// has the file open or mapped at the loss is *denied* until it exits, and so are its descendants.
// The barrier follows all forks from the first lock on, to know the orphans among those.
//
// The locks of an earlier mount of the volume or at the same path, which has ended, count as lost
// too.
//
// At the loss, all processes become *unscanned*. None opens a file before its scan, so every
// description that a scan finds is from before the loss. A request waits only for the scans of its
// process and of the ancestors, because that of a blocked process can take any time.
class LostLockBarrier {
 public:
  LostLockBarrier(dev_t device_number, pid_t supervisor_id, InodeTable& table,
                  WorkerThreads& workers, ProcessWatcher processes, LockMarkers& markers)
      : device_number_(device_number),
        supervisor_id_(supervisor_id),
        table_(table),
        workers_(workers),
        processes_(std::move(processes)),
        markers_(markers) {}

  // Precedes the reply that grants a lock.
  void start_monitoring();
  // Call when `inode` gets its first granted lock, before that reply, or loses its last one.
  void set_locked(KernelInodeId inode, bool is_locked);
  void record_loss(KernelInodeId inode, uint64_t file_handle);
  // Fails with EIO if the lock of the descriptor that the FLUSH `request` closes was lost.
  Result<> record_close(const Request& request);
  void record_release(KernelInodeId inode, uint64_t file_handle);
  // Call when the connection has ended, before other nodes can get the locks.
  void record_unmount() { markers_.record_unmount(); }

  // While this is false, check_request() succeeds.
  [[nodiscard]] bool is_active() const {
    return has_lost_locks() || !has_read_markers_ || markers_.has_earlier_mounts();
  }
  // Fails with EIO if `request` lets a denied process change the volume.
  Task<Result<>> check_request(const Request& request);

  // Call before save_state() too, since a successor can lack the unread events.
  void apply_process_events();
  void save_state(StateWriter& writer) const;
  Result<> restore_state(StateReader& reader);
  // These write and read the RecoveryRecord of the table.
  void publish_state();
  void recover_state();

 private:
  [[nodiscard]] bool has_processes() const {
    return !denied_processes_.empty() || !unscanned_processes_.empty();
  }
  Task<Result<>> check_caller(const Request& request);
  Task<Result<>> signal_mapping_processes(std::set<RecordNumber> numbers);

  [[nodiscard]] bool has_lost_locks() const { return !descriptions_.empty() || has_processes(); }
  void update_marker(KernelInodeId inode);
  void read_markers();
  void start_full_scan();
  void add_unscanned_process(pid_t process_id);
  void resume_classification();
  Task<> scan_all_processes();
  Task<> wait_for_scan(pid_t process_id, TimePoint deadline = TimePoint::max());
  Task<> scan_process(pid_t process_id);
  void deny_process_tree(pid_t process_id);
  void deny_holder(pid_t process_id);
  void deny_descendants();  // Of all denied processes.
  void deny_possible_orphans();
  void publish_denied_process(pid_t process_id);
  void erase_denied_process(pid_t process_id);

  Result<> subscribe_to_forks();
  Task<> monitor_forks();
  Task<> monitor_exits();
  void apply_fork(pid_t child_id, pid_t parent_id);
  // For the processes that `has_missed_fork` selects.
  void record_unknown_origins(const std::function<bool(pid_t)>& has_missed_fork);
  void record_missed_forks();
  // Gives the process an unknown origin if `lineage_` lacks it. Its fork must precede the last read
  // of the events.
  void detect_missed_fork(pid_t process_id);
  void deny_after_missed_forks();

  dev_t device_number_;
  pid_t supervisor_id_;  // 0 once `forks_` has the socket of the supervisor, or cannot get it.
  InodeTable& table_;
  WorkerThreads& workers_;
  EventLoop& loop_ = workers_.get_reactor().get_environment().loop;
  // The inode and file handle of each open description whose lock was lost.
  std::set<std::pair<KernelInodeId, uint64_t>> descriptions_;

  std::set<pid_t> denied_processes_;
  ProcessWatcher processes_;             // Watches those, since identifiers are reused,
  std::set<pid_t> unwatched_processes_;  // except these.
  // These have exited while no daemon ran, and their identifiers are in use again. They stay denied
  // until their forks have been read.
  std::set<pid_t> replaced_processes_;
  std::optional<ForkMonitor> forks_;
  ProcessLineage lineage_{table_.get_record()};
  bool has_missed_fork_ = false;  // Until deny_after_missed_forks().

  LockMarkers& markers_;
  bool has_read_markers_ = !markers_.is_enabled();
  std::set<KernelInodeId> locked_inodes_;
  LockMarkers::FilesByDevice ended_lock_files_;  // Of earlier mounts, until the scans end.

  std::set<pid_t> unscanned_processes_;
  std::set<pid_t> running_scans_;         // A subset.
  std::set<InodeId> lock_files_;          // What the scans look for.
  std::set<RecordNumber> faulted_files_;  // They got writable pages before the last scan ended.
  bool is_scan_queued_ = false;
  WaitQueue scan_finished_;

  TaskScope monitors_{loop_};
  TaskScope full_scans_{loop_};
  TaskScope tasks_{loop_};
};

}  // namespace rollfs
