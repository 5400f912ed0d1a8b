// Serves the kernel's flock and fcntl lock requests.
#pragma once

#include <map>
#include <set>

#include "file_locks/file_lock_manager.h"
#include "fuse/data/wal_index_use.h"
#include "fuse/locks/close_barrier.h"
#include "fuse/locks/lost_lock_barrier.h"
#include "fuse/protocol/request.h"
#include "fuse/state/inode_table.h"
#include "node/frontend/request_scheduler.h"
#include "runtime/task_scope.h"

namespace rollfs {

// Lock requests can wait without limit and can be interrupted, so they bypass the request queue of
// the session, and this class replies to them itself.
class FileLockHandler {
 public:
  struct MappingHooks {
    // Precedes an unlock, which programs take for the end of a transaction in a shared mapping.
    std::function<Task<Result<>>(KernelInodeId)> commit_stores;
    std::function<bool(KernelInodeId)> may_be_mapped;
    std::function<bool(KernelInodeId, uint64_t file_handle)> may_have_lost_stores;
    std::function<void(KernelInodeId)> update_transaction_state;
  };

  // The timeout of `scheduler` does not apply to blocking requests.
  FileLockHandler(EventLoop& loop, FuseChannel channel, InodeTable& table,
                  LostLockBarrier& lost_locks, CloseBarrier& close_barrier,
                  RequestScheduler& scheduler, MappingHooks mappings);

  // Starts the pending requests.
  void attach_manager(FileLockManager& manager);
  // The pending requests wait for the next manager. The descriptors of each file on which this node
  // holds a lock fail from now on, as do all changes by their processes.
  void detach_manager();
  // Fails pending and later requests with ENOTCONN.
  void stop();

  // Withdraws the pending requests from the manager, and makes no call to it until the next
  // attach_manager(). The locks stay held, so no owner may be released meanwhile.
  void suspend();
  // The handler is suspended before save_state() and after restore_state().
  void save_state(StateWriter& writer) const;
  Result<> restore_state(StateReader& reader);
  // Writes the held locks to the RecoveryRecord of the table. The handler is suspended or new.
  void publish_state();
  // Treats the locks in that record as lost.
  void recover_state();

  // Handles FUSE_GETLK, FUSE_SETLK and FUSE_SETLKW.
  void start_request(const Request& request);
  // Does nothing unless `request_id` is that of a pending FUSE_SETLKW.
  void interrupt_request(uint64_t request_id);
  // Releases the POSIX locks that the sender of the FLUSH `request` has on its file.
  void record_close(const Request& request);
  // The last descriptor of the open file description `file_handle` was closed.
  void release_description_locks(KernelInodeId inode, uint64_t file_handle);
  // Returns once the locks on `target` of the descriptions that were closed before the call are
  // released.
  Task<> wait_for_closes(FileLockTarget target);
  // True if a process holds a lock on a bounded range of `inode`.
  [[nodiscard]] bool has_range_lock(KernelInodeId inode) const;
  [[nodiscard]] WalIndexUse get_wal_index_use(KernelInodeId inode) const;

 private:
  struct OwnerKey {
    KernelInodeId inode = 0;
    FileLockKind kind = FileLockKind::kFcntl;
    uint64_t owner = 0;

    auto operator<=>(const OwnerKey&) const = default;
  };
  // The file handle through which each owner last set a lock. Its release proves that the owner has
  // since closed a descriptor of the file, which ends all of its locks.
  using OwnerTable = std::map<OwnerKey, uint64_t>;

  struct LockCall : ListHook {
    fuse_in_header header{};
    fuse_lk_in input{};
    TaskScope execution;  // Empty while no manager is attached.
    bool has_changed_locks = false;
    bool is_descriptor_closed = false;  // By another thread, during the call.
    bool is_interrupted = false;
    bool is_committing_stores = false;  // Programs expect no EINTR from an unlock.
    bool is_answered = false;
    WaitQueue answered;  // Also notified by an interrupt.
  };

  Task<> supervise_call(fuse_in_header header, fuse_lk_in input);
  Task<> execute_call(LockCall& call);
  Task<Result<std::optional<FileLock>>> perform_operation(LockCall& call);
  Task<> check_earlier_close(LockCall& call);
  void check_descriptor(LockCall& call) const;
  void send_error(const LockCall& call, int error_code) const;
  void fail_call(LockCall& call, int error_code);
  static void finish_call(LockCall& call);

  Task<bool> can_deadlock(const LockCall& call);

  void release_process_locks(KernelInodeId inode, uint64_t owner);
  void release_owner(OwnerTable::iterator entry);
  void record_loss(KernelInodeId inode, uint64_t file_handle);
  void publish_owner(OwnerKey key, uint64_t file_handle);
  void withdraw_owner(OwnerKey key);

  [[nodiscard]] bool has_owner(KernelInodeId inode, uint64_t file_handle) const;
  [[nodiscard]] bool lowers_lock(OwnerKey key, const FileLock& request) const;
  [[nodiscard]] bool holds_lock(OwnerKey key) const;
  [[nodiscard]] FileLockTarget get_target(OwnerKey key) const;

  EventLoop& loop_;
  FuseChannel channel_;
  InodeTable& table_;
  LostLockBarrier& lost_locks_;
  CloseBarrier& close_barrier_;
  RequestScheduler& scheduler_;
  MappingHooks mappings_;
  FileLockManager* manager_ = nullptr;
  bool is_stopped_ = false;

  OwnerTable owners_;
  std::set<OwnerKey> confirmed_owners_;  // Those that a reply has told of a lock.
  // The descriptions that have had a FLUSH but no RELEASE, by inode and file handle.
  std::set<std::pair<KernelInodeId, uint64_t>> flushed_descriptions_;
  IntrusiveList<LockCall> calls_;  // Those that are not answered.
  TaskScope tasks_;
};

}  // namespace rollfs
