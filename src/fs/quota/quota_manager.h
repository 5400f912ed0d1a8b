// Admits operations under the quota limits, and keeps the ledger's grants and limits current.
#pragma once

#include "fs/quota/quota_ledger.h"
#include "fs/quota/quota_table.h"
#include "fs/system/system_files.h"

namespace rollfs {

// The numbers of the kQuota locks, apart from one per account. They are part of the wire protocol.
enum class QuotaLock : uint8_t {
  kLimits = 0,      // PR: the node caches the limits.
  kUsage = 1,       // PR: the node may have usage that the quota table lacks.
  kRepair = 2,      // EX: the node corrects the accounts.
  kAssignment = 3,  // EX: the node moves a tree to another project.
  kChanges = 4,     // PR: the node may have changed inodes that are not at home.
  kOrphans = 5,     // PR: the node may have unused orphans. Release 1.3.0 never takes it.
};

// Callers may hold any lock that precedes kQuota.
class QuotaManager : private LockHooks {
 public:
  QuotaManager(Volume& volume, SpaceManager& space, SystemFiles& system_files, QuotaLedger& ledger);

  // Follows the adoption of the entries of the node's own table.
  void start();
  // Merges every account and returns the grants. No usage may change afterward.
  Task<> stop();

  // Fails with EDQUOT if `charge` would exceed a limit. Returns a ready task if it has the grants.
  Task<Result<QuotaReservation>> reserve(const QuotaCharge& charge);
  // Returns nothing if reserve() might have to wait or fail.
  std::optional<QuotaReservation> try_reserve(const QuotaCharge& charge);
  // Never fails or waits. The caller frees `charge` before it next suspends.
  QuotaReservation reserve_replacement(const QuotaCharge& charge);
  // Reserves `amount` for those of `new_owners` that `old_owners` lacks.
  Task<Result<QuotaReservation>> reserve_transfer(const QuotaOwners& old_owners,
                                                  const QuotaOwners& new_owners,
                                                  QuotaAmount amount);
  // Every node runs `finish` before a call of any node fails with EDQUOT.
  void set_orphan_finisher(std::function<Task<>()> finish) { finish_orphans_ = std::move(finish); }

  // Makes the ledger's limits and get_assignment() current, until the caller next suspends.
  Task<Result<>> load_limits();
  // Its pending directories may be outdated.
  [[nodiscard]] const std::optional<ProjectAssignment>& get_assignment() const {
    return assignment_;
  }
  using LimitsChange = std::function<Result<>(QuotaLimits&)>;
  Task<Result<QuotaLimits>> read_stored_limits();
  // Only for the pending directories, which no node caches.
  Task<Result<>> change_stored_limits(LimitsChange change_limits);
  // Applies a change that affects no limit but that of `key`. Returns once every node enforces it.
  Task<Result<>> change_limit(QuotaKey key, LimitsChange change_limits);

  // Leaves collect_usage() nothing to write on this node until the next change.
  Task<> merge_own_usage();
  // Has every running node merge its usage.
  Task<Result<>> collect_usage() { return run_collection(usage_collection_); }
  // Also has them count the changes that have canceled each other, and write their inodes home.
  Task<Result<>> collect_changes() { return run_collection(change_collection_); }
  // False if an account without a limit can be missing from the table, for lack of a free record.
  Task<Result<bool>> can_store_all_accounts() { return can_add_quota_accounts(volume_, space_); }
  // Returns once no failed node's share awaits its adoption, or fails with ETIMEDOUT.
  Task<Result<>> wait_for_adoptions();
  // Takes no lock. The usage of other nodes lags, unless collect_usage() has preceded it.
  Task<Result<QuotaUsage>> read_usage(std::vector<QuotaKey> keys);
  // Adds `difference` to the usage of `key`, and cancels the grants that no slot holds.
  Task<Result<>> correct_account(QuotaKey key, QuotaAmount difference);
  // True while a call of any node recalls the grants of `key`, or waits for its orphans.
  Task<bool> is_recalled(QuotaKey key);
  Task<Result<LockGuard>> lock_exclusively(QuotaLock lock) const;

  QuotaLedger& get_ledger() { return ledger_; }

 private:
  // The second collection reaches the nodes that were still answering that of another node.
  static constexpr int kOrphanCollectionCount = 2;

  // Accounts that are merged together, and the result that their callers wait for.
  struct MergeBatch {
    std::set<QuotaKey> keys;
    std::optional<Result<>> result;
  };

  // A lock that every node keeps in PR, so that a request for EX makes all of them merge.
  struct Collection {
    QuotaLock lock;
    LockGuard guard;
    Mutex mutex;  // Keeps `guard` from being taken again while a local call waits for EX.
    WaitQueue guard_released;
    // Local calls that wait for `mutex` together share one collection.
    uint64_t started_count = 0;
    uint64_t finished_count = 0;  // `started_count` at the end of the last successful one.

    void release_guard() {
      guard = {};
      guard_released.notify_all();
    }
  };

  void handle_conflict(LockName name, LockMode requested_mode) override;
  Task<Result<>> prepare_downconversion(LockName name, LockMode granted_mode, LockMode target_mode,
                                        LockValue& value) override;

  Task<Result<QuotaReservation>> wait_and_reserve(QuotaCharge charge);
  Task<Result<QuotaReservation>> reserve_under_locks(QuotaCharge charge);
  // Returns the lock of `key`.
  Task<Result<LockGuard>> reserve_for_owner(QuotaReservation& reservation, QuotaKey key,
                                            QuotaAmount amount);
  Task<Result<QuotaAccounts>> read_accounts(std::vector<QuotaKey> keys);
  Task<Result<LockGuard>> lock_account(QuotaKey key, LockMode mode);
  // No node has a grant of `key` while the result exists.
  Task<Result<LockGuard>> recall_grants(QuotaKey key);
  Task<> lock_account_in_background(QuotaKey key);
  Task<> recall_grants_in_background(QuotaKey key);
  Task<Result<>> lock_and_load_limits();

  Task<Result<>> merge_accounts(std::vector<QuotaKey> keys);
  std::shared_ptr<MergeBatch> request_merge(const std::vector<QuotaKey>& keys);
  Task<> merge_until_successful(std::vector<QuotaKey> keys);
  Task<> run_merger();
  Task<> run_maintenance();

  Collection* find_collection(LockName name);
  Task<Result<>> run_collection(Collection& collection);
  Task<Result<>> answer_collection(const Collection& collection);
  // Waits for the usage that is about to end: unused orphans, and the reservations of running
  // calls.
  Task<> settle_usage();
  Task<> keep_collection_lock(Collection& collection);

  Volume& volume_;
  SpaceManager& space_;
  SystemFiles& system_files_;
  QuotaLedger& ledger_;
  std::function<Task<>()> finish_orphans_;
  bool is_started_ = false;
  bool is_stopped_ = false;
  WaitQueue started_;
  bool has_limits_ = false;  // Those of the ledger are current.
  std::optional<ProjectAssignment> assignment_;
  Mutex limits_mutex_;
  LockGuard limits_guard_;  // Keeps the lock from being evicted, until another node asks for it.
  Collection usage_collection_{QuotaLock::kUsage};
  Collection change_collection_{QuotaLock::kChanges};
  Collection orphan_collection_{QuotaLock::kOrphans};
  // When the last collections for each account started, the oldest first.
  std::map<QuotaKey, std::array<TimePoint, kOrphanCollectionCount>> orphan_collection_times_;
  TimePoint next_reservation_wait_time_;
  std::set<QuotaKey> locking_keys_;

  std::shared_ptr<MergeBatch> next_batch_;
  Mutex merge_mutex_;
  WaitQueue merge_requested_;
  WaitQueue merge_finished_;
  TaskScope merger_task_;
  TaskScope tasks_;
};

}  // namespace rollfs
