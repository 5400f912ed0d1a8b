// The client role: the cache of this node's locks, and the task that acts on their behalf.
#pragma once

#include <array>
#include <memory>

#include "dlm/cached_lock.h"
#include "dlm/lock_inspection.h"
#include "dlm/lock_ranges.h"
#include "dlm/lock_router.h"
#include "runtime/task_scope.h"

namespace rollfs {

// The functions that LockManager also declares have the same contracts.
class LockClient {
 public:
  struct Callbacks {
    // Follows each request that is not a cancellation. `mode` is the one that its grant will have.
    std::function<void(LockName name, LockMode mode)> on_request;
    // Follows each reduction of a held mode.
    std::function<void(LockName name, LockMode previous_mode)> on_release;
  };

  LockClient(EventLoop& loop, LockRouter& router, LockManagerOptions options, Callbacks callbacks);
  LockClient(const LockClient&) = delete;
  LockClient& operator=(const LockClient&) = delete;
  ~LockClient() { stop(); }

  // Reports to the new master of each moved shard. `previous_view` is null for the first view.
  void apply_view(const View* previous_view);
  // Sets the value of every lock to zero.
  void discard_values();
  void set_hooks(uint8_t type, LockHooks& hooks) { hooks_[type] = &hooks; }
  void stop();

  Task<Result<LockGuard>> acquire(LockName name, LockMode mode, LockQueueing queueing);
  Task<Result<LockGuard>> acquire_for_update(LockName name);
  LockGuard acquire_if_cached(LockName name, LockMode mode);
  void prefetch(LockName name, LockMode mode);
  void release_when_idle(LockName name);
  void try_downconvert(LockName name, LockMode mode);
  void retain_ownership(LockName name);
  void set_cached_lock_limit(size_t count);
  Task<Result<>> release_all();
  // Releases the idle locks of one shard that `is_selected` accepts. Returns how many it visited.
  size_t release_idle_locks(ShardIndex shard_index,
                            const std::function<bool(LockName)>& is_selected);

  void save_state(StateWriter& writer) const;
  void restore_state(StateReader& reader);
  [[nodiscard]] bool has_restored_sparse_lock() const { return has_restored_sparse_lock_; }
  LockGuard restore_guard(LockName name, LockMode mode);
  // See LockManager::resume_client().
  void resume();

  // `body` is a grant, denial or callback of the current epoch of the lock's shard.
  Result<> handle_message(const LockMessageBody& body);

  // Follows every change of `lock`. Sends nothing, calls no hook and destroys no lock: it leaves
  // all three to the worker task, so it is safe in any context.
  void update_lock(CachedLock& lock);

  [[nodiscard]] LockRanges& get_ranges() { return ranges_; }
  [[nodiscard]] size_t get_held_lock_count() const { return held_lock_count_; }
  [[nodiscard]] std::vector<LockWait> list_waits() const { return {waits_.begin(), waits_.end()}; }
  [[nodiscard]] WaitLedger& get_wait_ledger() { return ledger_; }
  [[nodiscard]] WaitSnapshot take_wait_snapshot() const;
  // This and list_held_locks() omit implied locks.
  [[nodiscard]] LockMode get_held_mode(LockName name) const;
  [[nodiscard]] WatcherList find_watchers(LockName name) const;
  [[nodiscard]] std::vector<ReportedLock> list_held_locks(ShardIndex shard_index) const;

 private:
  friend class LockRanges;

  struct ListedWait : LockWait, ListHook {
    uint64_t serial = 0;
  };

  template <typename Hook>
  using LockList = boost::intrusive::list<CachedLock, boost::intrusive::base_hook<Hook>,
                                          boost::intrusive::constant_time_size<false>>;

  Result<> handle_grant(const LockGrant& grant);
  void handle_denial(const LockDenial& denial);
  void handle_callback(const LockCallback& callback);
  void record_obligation(const CachedLock& lock);

  void visit_locks(const auto& visit) const;
  [[nodiscard]] CachedLock* find_lock(LockName name) const { return locks_.find_entry(name); }
  CachedLock& open_lock(LockName name);
  void erase_lock(LockName name);
  Task<Result<LockGuard>> wait_for_guard(LockName name, LockMode mode, LockQueueing queueing,
                                         bool accepts_read_mode = false);

  Task<> run_worker();
  void set_idle(CachedLock& lock, bool is_idle);
  [[nodiscard]] bool is_eviction_due() const;
  void perform_actions(CachedLock& lock);
  Task<> run_downconversion(CachedLock& lock, CachedLock::Downconversion downconversion);
  // `result` is that of the hook.
  void end_downconversion(CachedLock& lock, Result<> result);

  EventLoop& loop_;
  LockRouter& router_;
  LockManagerOptions options_;
  Callbacks callbacks_;
  std::array<LockHooks*, 256> hooks_{};
  LockList<IdleListHook> idle_locks_;  // Least recently used first.
  LockList<WorkListHook> work_list_;   // The locks that have actions or are unused.
  LockIndex<CachedLock> locks_;
  LockMap<WatcherList> watchers_;  // Only of the locks whose last grant listed any.
  IntrusiveList<ListedWait> waits_;
  WaitLedger ledger_;
  // Of the locks with a fair conflict since their last downconversion, even a withdrawn one.
  LockMap<uint64_t> obligation_serials_;
  size_t cached_lock_limit_ = options_.max_cached_lock_count;
  size_t held_lock_count_ = 0;
  size_t idle_lock_count_ = 0;
  size_t failed_lock_count_ = 0;
  Result<> first_hook_result_;    // The first error of a hook.
  size_t release_all_count_ = 0;  // Running calls of release_all().
  bool is_stopped_ = false;
  bool has_restored_sparse_lock_ = false;
  WaitQueue work_added_;
  WaitQueue downconversion_finished_;
  LockRanges ranges_{loop_, *this, options_};
  TaskScope downconversions_;
  TaskScope worker_;
};

}  // namespace rollfs
