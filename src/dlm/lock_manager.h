// The distributed lock manager, as its users see it.
#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "base/result.h"
#include "dlm/lock_inspection.h"
#include "dlm/lock_types.h"
#include "dlm/wait_ledger.h"
#include "format/view.h"
#include "rpc/transport.h"
#include "runtime/environment.h"

namespace rollfs {

class CachedLock;
class LockRanges;
class StateReader;
class StateWriter;

// Shared by the users of one grant, which may remove the nodes that have stopped watching.
using WatcherList = std::shared_ptr<std::vector<NodeId>>;

// One local use of a lock that this node caches. Guards exclude each other within a node exactly
// as between nodes. Releasing a guard sends nothing and runs no hook inline.
class [[nodiscard]] LockGuard {
 public:
  LockGuard() = default;
  LockGuard(CachedLock& lock, LockMode mode) : lock_(&lock), mode_(mode) {}
  LockGuard(LockGuard&& other) noexcept;
  LockGuard& operator=(LockGuard&& other) noexcept;
  ~LockGuard();

  explicit operator bool() const { return lock_ != nullptr; }
  [[nodiscard]] LockMode get_mode() const { return mode_; }
  // Returns the mode that the node holds, which covers get_mode(). During a downconversion this is
  // already the target mode.
  [[nodiscard]] LockMode get_granted_mode() const;
  // Returns the mode of the first kFair request of another node that this node blocks, or kNull.
  [[nodiscard]] LockMode get_conflicting_mode() const;

  // Returns the other nodes that watched the lock (dlm/lock_watch.h) at its last grant, or null.
  // That includes each node that began to watch before it gave up a conflicting mode.
  [[nodiscard]] WatcherList get_watchers() const;

  // Current while the node holds the lock in kProtectedRead or above.
  [[nodiscard]] const LockValue& get_value() const;
  // Requires kProtectedWrite or kExclusive. The master receives the value on downconversion.
  void set_value(const LockValue& value);

  // Weakens this guard in place to `mode`, which get_mode() covers. The granted mode is unchanged.
  void downgrade(LockMode mode);

 private:
  friend class LockPin;

  CachedLock* lock_ = nullptr;
  LockMode mode_ = LockMode::kNull;
};

// What the user of one lock type does for the data that it caches under those locks.
class LockHooks {
 public:
  virtual ~LockHooks() = default;

  // Another node waits for a mode that conflicts with the granted one. Called from the event loop,
  // also while guards exist. It may release guards.
  virtual void handle_conflict(LockName /*name*/, LockMode /*requested_mode*/) {}

  // Writes back and drops whatever `target_mode` does not cover. Called before every reduction of
  // the granted mode, for any reason, one at a time per lock. Only guards that `target_mode` covers
  // exist during the call. It may acquire locks that come later in the lock order, and may change
  // `value` if `granted_mode` is kProtectedWrite or kExclusive. After an error the lock stays held
  // and unusable until the node is evicted.
  virtual Task<Result<>> prepare_downconversion(LockName name, LockMode granted_mode,
                                                LockMode target_mode, LockValue& value) = 0;
};

enum class LockQueueing : uint8_t {
  // First come, first served, within the node and at the master. There, a new kProtectedRead
  // request joins those that are queued.
  kFair,
  // Fails with EAGAIN if another node holds or awaits a conflicting mode, or a local guard or fair
  // waiter conflicts. Waiting kYielding requests do not count. Causes no callback.
  kTry,
  // Notifies the holders and waits, but never delays a request that is compatible with the current
  // holders, neither within a node nor at the master: a notified holder keeps issuing guards, and
  // downconverts at the first moment without one. Sent once no local guard conflicts.
  kYielding,
};

struct LockStatistics {
  uint64_t messages_sent = 0;  // To other nodes, counted before batching.
  uint64_t cached_lock_count = 0;
  uint64_t mastered_resource_count = 0;
};

// The shards in which a node copies its lock modes to its backups before it uses them.
enum class MirrorScope : uint8_t {
  // A moved shard grants without waiting for recovery after the loss of one node.
  kMasteredShards,
  // The same after the loss of several nodes at once, except for the locks within their LockBounds,
  // which the shards of other masters use instead of an update for each grant.
  kRecentLocks,
  // The same without that exception. Not the default, since it adds a round trip and nine messages
  // to every uncached acquisition and its release. Use it where whole racks fail and a stall of 4
  // to 20 s in their shared directories is worse than that cost. See journal/lock-mirror.md.
  kAllShards,
};

struct LockManagerOptions {
  // Above this count, idle locks are released in LRU order. A quarter of this many may always stay
  // idle, so that locks with long-lived guards cannot disable caching.
  size_t max_cached_lock_count = 250'000;
  // A master keeps the values of this many locks that no node holds, and drops them in LRU order.
  size_t max_retained_value_count = 131'072;
  MirrorScope mirror_scope = MirrorScope::kRecentLocks;
  // With kRecentLocks: a bound expires one to two of these periods after its last request.
  Duration bound_period = 30s;
  // With kRecentLocks: above this count of locks with a bound, the oldest bounds expire early.
  size_t max_bounded_lock_count = 131'072;
  // With kRecentLocks: the types of which a node acquires many adjacent locks, each briefly. One
  // bound covers a range of them in any mode.
  std::vector<uint8_t> transient_types;
  // The type whose numbers are hashes, each used briefly. With kRecentLocks, one bound covers all
  // of its locks in a shard (dlm/lock_wildcard.h). Every member must use the same type.
  std::optional<uint8_t> sparse_type;
  // The type of range locks, and the types that they cover. See LockRanges.
  uint8_t range_type = 0;
  std::vector<uint8_t> range_member_types;
  // Of the messages that await a newer view. Far above the reports of a full cluster to one master.
  size_t max_deferred_size = 256 * kMiB;
  // Called for the first failed downconversion, and for each message beyond `max_deferred_size`.
  // Other nodes wait until this one is evicted, so the owner must end the incarnation, from another
  // task.
  std::function<void(const Error&)> handle_failure;
};

// The client and the master role of one member. The node keeps each lock after its last guard, and
// downconverts on request to the strongest mode that it covers and the requester is compatible
// with. Every grant serves the local waiters that requested it before a downconversion starts.
//
// A user that holds a guard never acquires a second guard on the same lock. Guards and pending
// acquisitions must be destroyed before the manager.
class LockManager {
 public:
  static std::unique_ptr<LockManager> create(Environment environment, Transport& transport,
                                             NodeId self, const LockManagerOptions& options = {});
  virtual ~LockManager() = default;

  // Call with the admitting view before any acquisition, then with each newer view.
  virtual void apply_view(std::shared_ptr<const View> view) = 0;
  // A type without hooks is downconverted as soon as its guards permit.
  virtual void set_hooks(uint8_t type, LockHooks& hooks) = 0;
  // Cancels the running hooks and calls no further one. The node then releases no lock, and
  // pending and later acquisitions fail with ESHUTDOWN. A hook must not call this.
  virtual void stop() = 0;

  // Returns a ready task if the lock is cached. May be cancelled.
  virtual Task<Result<LockGuard>> acquire(LockName name, LockMode mode,
                                          LockQueueing queueing = LockQueueing::kFair) = 0;
  // Returns an empty guard unless the lock is cached and acquire() would not suspend.
  virtual LockGuard acquire_if_cached(LockName name, LockMode mode) = 0;
  // As a fair acquire() in kExclusive, but may return a kProtectedRead guard if the lock has an
  // owner, which then stays one. For a reader that probably writes next.
  virtual Task<Result<LockGuard>> acquire_for_update(LockName name) = 0;
  // Starts to acquire the lock into the cache unless it is there, without creating a guard.
  virtual void prefetch(LockName name, LockMode mode) = 0;
  // Gives up the cached lock, unasked, at the first moment without a guard or a local waiter.
  virtual void release_when_idle(LockName name) = 0;
  // Starts to lower the cached lock to `mode`, unasked. Does nothing if that would affect a guard
  // or a pending acquisition, or if a downconversion is running.
  virtual void try_downconvert(LockName name, LockMode mode) = 0;
  // Only for LockHooks::prepare_downconversion() from kExclusive, with a nonzero value that stands
  // for the state under the lock. The downconversion then ends in kProtectedWrite, whatever its
  // target. Other nodes get kProtectedRead with that value meanwhile, so this node, the owner,
  // must take no guard above kProtectedRead but kExclusive. Any other request of another node,
  // or the loss of the value, causes the next downconversion.
  virtual void retain_ownership(LockName name) = 0;
  // Replaces LockManagerOptions::max_cached_lock_count with `count`, if that is less.
  virtual void set_cached_lock_limit(size_t count) = 0;
  // Gives up every lock, before a clean leave. Waits for the remaining guards, but not for grants:
  // a prefetch or a cancelled acquisition can still add an unused lock, which the leave frees.
  virtual Task<Result<>> release_all() = 0;

  // True if a master may have granted a lock that a node has held which the current view still
  // lists.
  [[nodiscard]] virtual bool awaits_view() const = 0;
  [[nodiscard]] virtual LockRanges& get_ranges() = 0;
  [[nodiscard]] virtual LockStatistics get_statistics() const = 0;
  // Returns the suspended acquisitions that are not kYielding, oldest first.
  [[nodiscard]] virtual std::vector<LockWait> list_waits() const = 0;
  [[nodiscard]] virtual std::vector<LockName> list_held_names(size_t max_count) const = 0;
  [[nodiscard]] virtual LockInspection inspect_lock(LockName name) const = 0;
  [[nodiscard]] virtual WaitLedger& get_wait_ledger() = 0;
  // Returns the entries of that ledger, the locks that a fair request of another node awaits, and
  // the acquisitions that await a grant.
  [[nodiscard]] virtual WaitSnapshot take_wait_snapshot() const = 0;

  // Shortens save_state() and restore_state() if the state is large: releases the idle locks that
  // `is_disposable` selects, and drops retained values. Works in short steps, and may be cancelled.
  virtual Task<> shrink_state(std::function<bool(LockName)> is_disposable) = 0;
  // Saves both roles, without guards and waiters, and without the values that this node may write.
  virtual void save_state(StateWriter& writer) const = 0;
  // Replaces the first apply_view(); `view` is that of the saving manager. Until resume_client(),
  // the node acts as a master but calls no hook and releases no lock.
  virtual void restore_state(std::shared_ptr<const View> view, StateReader& reader) = 0;
  // Replaces a guard of the saving manager, in the step of restore_state(). Returns an empty guard
  // unless the node holds the lock in `mode`.
  virtual LockGuard restore_guard(LockName name, LockMode mode) = 0;
  virtual void resume_client() = 0;
};

}  // namespace rollfs
