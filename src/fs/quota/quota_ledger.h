// This node's share of each quota account: a state machine without I/O. See docs/design/quotas.md.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "format/quota.h"
#include "fs/space/slot_table.h"

namespace rollfs {

class QuotaLedger;

// The right to charge an amount to some accounts. Destroy it in the step that makes the charge.
class QuotaReservation {
 public:
  QuotaReservation() = default;
  QuotaReservation(QuotaLedger& ledger, QuotaAmount amount) : ledger_(&ledger), amount_(amount) {}
  QuotaReservation(QuotaReservation&& other) noexcept { *this = std::move(other); }
  QuotaReservation& operator=(QuotaReservation&& other) noexcept {
    std::swap(ledger_, other.ledger_);
    std::swap(owners_, other.owners_);
    std::swap(amount_, other.amount_);
    return *this;
  }
  ~QuotaReservation() { release_part(amount_); }

  // Returns false if the grant of `key` does not suffice.
  [[nodiscard]] bool try_add_owner(QuotaKey key);
  // The same whatever the limit, for an amount that the caller frees before it next suspends.
  void add_owner(QuotaKey key);
  void release_part(QuotaAmount amount);

 private:
  QuotaLedger* ledger_ = nullptr;
  QuotaOwners owners_;
  QuotaAmount amount_;
};

class QuotaLedger {
 public:
  QuotaLedger(Volume& volume, SlotTable& table) : volume_(volume), table_(table) {}

  // Changes the usage, whatever the limits. `logged` joins the running transaction. `reserved`
  // exists only in memory, as cached data does.
  void add_usage(const QuotaOwners& owners, QuotaAmount logged, QuotaAmount reserved);
  // Takes over a kQuota entry of the table that another incarnation has written.
  void adopt_entry(TablePosition position);
  void apply_limits(std::map<QuotaKey, QuotaLimit> limits);
  // A grant is usable only from a merge under the lock of its account until the loss of that lock.
  void set_lock_state(QuotaKey key, bool is_held);
  // Calls wait for `amount` more, so a merge grants at least that much if the limit allows.
  void add_demand(QuotaKey key, QuotaAmount amount) { get_account(key).demand += amount; }
  // Moves the usage of this node to `stored`, and replaces its grant.
  void merge_account(QuotaKey key, QuotaAccount& stored);
  // Takes over the usage of an account that the caller erases from the quota table in this step.
  // Returns false if the table must keep the account.
  bool try_take_account(QuotaKey key, const QuotaAccount& stored);

  [[nodiscard]] const std::map<QuotaKey, QuotaLimit>& get_limits() const { return limits_; }
  // Returns the usage of this node that the quota table lacks.
  [[nodiscard]] QuotaAmount get_unmerged_usage(QuotaKey key) const;
  // Returns the part of `stored.granted` that other slots hold.
  [[nodiscard]] QuotaAmount get_foreign_grants(QuotaKey key, const QuotaAccount& stored) const;
  // Returns the largest grant that a merge with `stored` could give.
  [[nodiscard]] QuotaAmount get_remainder(QuotaKey key, const QuotaAccount& stored) const;
  // True if a merge would change the account.
  [[nodiscard]] bool needs_merge(QuotaKey key) const;
  [[nodiscard]] std::vector<QuotaKey> list_accounts() const;
  // Returns the limited accounts with unmerged usage that no recall would reach.
  [[nodiscard]] std::vector<QuotaKey> list_unlocked_accounts() const;

  // True if a running call has reserved a part of a limited account whose lock this node has lost.
  [[nodiscard]] bool has_recalled_reservation() const;

  // What the owner must do in the background.
  struct Work {
    std::vector<QuotaKey> keys_to_lock;  // So that a recall reaches their unmerged usage.
    std::vector<QuotaKey> keys_to_merge;
    std::vector<QuotaKey> keys_to_recall;  // The grants of other nodes now exceed their limits.
  };
  // `ends_period` is true once per merge interval.
  Work collect_work(bool ends_period);
  // Notified when collect_work() has work that should not wait for the end of the period.
  WaitQueue& get_work_queue() { return work_added_; }

 private:
  friend class QuotaReservation;

  struct Account {
    QuotaShare share;
    std::array<TablePosition, QuotaShare::kCounterCount> positions{};  // Of nonzero counters.
    QuotaAmount reserved;
    QuotaAmount tentative;  // The part of `reserved` that QuotaReservations hold.
    QuotaAmount demand;
    QuotaAmount excess;  // Over the limit at the last merge. Frees must make up for it first.
    bool has_limit = false;
    bool holds_lock = false;
    bool has_valid_grant = false;
    bool has_changed = false;     // Since the last merge, even if the changes cancel.
    bool was_merged = true;       // The unmerged usage has been zero within this period.
    bool requests_merge = false;  // At once.
    bool requests_recall = false;

    [[nodiscard]] QuotaAmount get_unmerged() const { return share.delta + reserved; }
    [[nodiscard]] QuotaAmount get_available() const {
      return has_valid_grant ? share.grant - get_unmerged() - excess : QuotaAmount{};
    }
    [[nodiscard]] bool is_grant_low() const;
  };

  Account& get_account(QuotaKey key);
  void add_to_account(QuotaKey key, Account& account, QuotaAmount logged, QuotaAmount reserved);
  bool try_reserve(QuotaKey key, QuotaAmount amount);
  void store_share(QuotaKey key, Account& account, QuotaShare share);
  void request_merge(Account& account);

  Volume& volume_;
  SlotTable& table_;
  std::map<QuotaKey, QuotaLimit> limits_;
  boost::unordered_flat_map<QuotaKey, Account> accounts_;
  size_t entry_count_ = 0;
  WaitQueue work_added_;
};

// What one cached inode has added to the ledger.
class InodeCharge {
 public:
  // The ledger, or another node, has already counted `stored`.
  InodeCharge(QuotaLedger& ledger, const QuotaCharge& stored) : ledger_(ledger), logged_(stored) {}

  // `reserved_block_count` is for the cached blocks and the mapped holes.
  void update(const QuotaCharge& logged, uint64_t reserved_block_count);
  [[nodiscard]] QuotaAmount get_amount() const { return logged_.amount + reserved_; }

 private:
  QuotaLedger& ledger_;
  QuotaCharge logged_;
  QuotaAmount reserved_;
};

}  // namespace rollfs
