// The flock and fcntl locks of one member, which exclude those of all other members.
#pragma once

#include "dlm/lock_manager.h"
#include "file_locks/range_table.h"
#include "format/file_types.h"

namespace rollfs {

// Types of distributed locks, in the order of acquisition. They are part of the wire protocol.
// EX: only this node may add locks to the table. Its value is a HolderSummary.
inline constexpr uint8_t kTokenLockType = 64;
// PR: the node may hold locks in the table. EX: no other node does.
inline constexpr uint8_t kPresenceLockType = 65;

// As on a local filesystem, locks of different kinds never conflict.
enum class FileLockKind : uint8_t { kFcntl = 0, kFlock = 1 };

// The caller keeps the inode referenced while it holds or awaits a lock on it.
struct FileLockTarget {
  RecordNumber inode_number = 0;
  FileLockKind kind = FileLockKind::kFcntl;
};

// `table_number` is the number of a lock of kTokenLockType or kPresenceLockType.
inline FileLockTarget get_file_lock_target(uint64_t table_number) {
  return {table_number / 2, static_cast<FileLockKind>(table_number % 2)};
}

// A lock that a process of this node holds or waits for.
struct FileLockUse {
  FileLockTarget target;
  FileLock lock;
  std::optional<TimePoint> wait_start_time;  // Without a value if the lock is held.
};

enum class FileLockWait : bool { kNonBlocking, kBlocking };

// Lives as long as one incarnation. Other members respect its locks until the view lists it neither
// as a member nor as a pending recovery. The caller checks the lease.
//
// Calls may be cancelled, and must be before the manager is stopped or destroyed. Even a
// non-blocking one waits for the recovery of a dead member that may hold a conflicting lock.
class FileLockManager {
 public:
  // Stop `locks` before destroying the result.
  static std::unique_ptr<FileLockManager> create(EventLoop& loop, Transport& transport,
                                                 LockManager& locks, NodeId self);
  virtual ~FileLockManager() = default;

  // Call with the admitting view before anything else, then with each newer view, in the step in
  // which the transport learns its members.
  virtual void apply_view(std::shared_ptr<const View> view) = 0;
  // The kernel reports the last close of a descriptor asynchronously. `barrier` returns once the
  // locks of the closes that preceded its call are released. Queries of other nodes wait for it.
  virtual void set_close_barrier(std::function<Task<>(FileLockTarget)> barrier) = 0;
  // While `is_paused` is true, the queries of other nodes about locked files wait.
  virtual void set_queries_paused(bool is_paused) = 0;
  // Releases every lock, before LockManager::release_all().
  virtual void release_all() = 0;

  // Replaces what the owner of `lock` holds in its range. A conflict fails a non-blocking call with
  // EAGAIN. A failed or cancelled call changes nothing, except that an exclusive kFlock request
  // first releases the shared lock of its owner. kUnlocked never suspends.
  virtual Task<Result<>> set_lock(FileLockTarget target, FileLock lock, FileLockWait wait) = 0;
  // As a blocking set_lock(), but fails with EDEADLK if it closes a cycle of such calls. That
  // applies only if `is_process_lock` yields true, which is called once the request has to wait.
  virtual Task<Result<>> wait_for_lock(FileLockTarget target, FileLock lock,
                                       std::function<Task<bool>()> is_process_lock) = 0;
  // Returns a lock that prevents `request`, whose mode is not kUnlocked.
  virtual Task<Result<std::optional<FileLock>>> find_conflict(FileLockTarget target,
                                                              FileLock request) = 0;
  virtual void release_owner(FileLockTarget target, uint64_t owner) = 0;

  // Returns the locks of this node. Valid until the caller next suspends or changes a lock.
  [[nodiscard]] virtual std::span<const FileLock> get_locks(FileLockTarget target) const = 0;
  [[nodiscard]] virtual std::vector<FileLockUse> list_uses() const = 0;
  // Returns the number of messages sent, apart from those of the LockManager.
  [[nodiscard]] virtual uint64_t get_message_count() const = 0;

  // No call may be pending.
  virtual void save_state(StateWriter& writer) const = 0;
  // Follows LockManager::restore_state() in the same step.
  virtual void restore_state(StateReader& reader) = 0;
};

}  // namespace rollfs
