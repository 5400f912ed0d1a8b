// Keeps the processes that lost a file lock in a rejoin from changing the volume.
#pragma once

#include <map>
#include <set>

#include "fuse/caller/process_watcher.h"
#include "fuse/names/inode_table.h"
#include "fuse/protocol/request.h"
#include "runtime/worker_threads.h"

namespace rollfs {

enum class LostLockVerdict : uint8_t {
  kBarred,
  kAdmitted,
  // Admitted, and has since opened or inherited the file, so the descriptors that it passes on are
  // new.
  kReopened,
};
template <>
inline constexpr auto kLastEnumerator<LostLockVerdict> = LostLockVerdict::kReopened;

// Such a process believes that it excludes others, whatever file it writes. A process is barred for
// the rest of its life if it has closed a description whose lock was lost, or if it had that file
// open at its first change or open() after the loss, unless its descriptions are newer.
class LostLockBarrier {
 public:
  LostLockBarrier(dev_t device_number, InodeTable& table, WorkerThreads& workers,
                  ProcessWatcher processes)
      : device_number_(device_number),
        table_(table),
        workers_(workers),
        processes_(std::move(processes)) {}

  void record_loss(KernelInodeId inode, uint64_t file_handle);
  // Fails with EIO if the lock of the descriptor that the FLUSH `request` closes was lost.
  Result<> record_close(const Request& request);
  void record_release(KernelInodeId inode, uint64_t file_handle);
  // A description of release 1.1.1 may report no close, so this classifies its holders in advance.
  // check_request() waits meanwhile.
  Task<> classify_unflushed_holders(EventLoop& loop);

  [[nodiscard]] WorkerThreads& get_workers() const { return workers_; }
  // While this is false, check_request() succeeds.
  [[nodiscard]] bool is_active() const { return !descriptions_.empty() || !verdicts_.empty(); }
  // True while a lost description is open, or a barred process exists.
  [[nodiscard]] bool can_bar_processes() const;
  // Fails with EIO if `request` lets a barred process change the volume.
  Task<Result<>> check_request(const Request& request);

  void save_state(SnapshotWriter& writer) const;
  Result<> restore_state(SnapshotReader& reader);
  // These write and read the RecoveryRecord of the table. Only barred processes keep their verdict.
  void publish_state();
  void recover_state();

 private:
  using Verdict = LostLockVerdict;

  struct LockFileUses {
    std::vector<int> descriptors;
    std::vector<uint64_t> mapping_addresses;
  };

  Task<Result<>> classify_holders();
  Task<> signal_mapping_processes(KernelInodeId inode);
  [[nodiscard]] std::set<RecordNumber> list_lock_files() const;
  // Yields nothing if the daemon may not trace the thread.
  Task<std::optional<LockFileUses>> list_lock_file_uses(pid_t thread_id, pid_t exempt_process_id);
  // True if probes show that all of `uses` were opened after the last loss of a lock on their file.
  Task<bool> are_descriptions_new(pid_t thread_id, LockFileUses uses);
  Task<Verdict> classify_caller(pid_t thread_id, bool is_reopening);
  [[nodiscard]] std::optional<Verdict> find_inherited_verdict(pid_t process_id) const;
  [[nodiscard]] bool has_unflushed_description() const;
  void classify_children(pid_t process_id, bool has_old_descriptor);
  void update_suspects();
  void set_verdict(pid_t process_id, Verdict verdict);
  void remove_exited_processes();
  void remove_admitted_processes();
  [[nodiscard]] bool has_lost_lock(KernelInodeId inode) const;

  dev_t device_number_;
  InodeTable& table_;
  WorkerThreads& workers_;
  ProcessWatcher processes_;  // Those in `verdicts_`, whose identifiers can be reused.
  // The inode and file handle of each open description whose lock was lost.
  std::set<std::pair<KernelInodeId, uint64_t>> descriptions_;
  std::map<pid_t, Verdict> verdicts_;
  // The processes whose descriptors of a lock file count as old, whatever their ancestors have
  // opened: those from before the first classification since the loss, and the children of one that
  // has closed an old descriptor. Has no value until that classification.
  std::optional<std::set<pid_t>> suspects_;
  // The files before whose first page since the last loss all holders were classified.
  std::set<RecordNumber> faulted_files_;
  size_t scan_count_ = 0;  // The running calls of classify_unflushed_holders().
  WaitQueue scan_finished_;
};

}  // namespace rollfs
