#include "fs/quota/quota_ledger.h"

namespace rollfs {
namespace {

constexpr QuotaAmount kMaxGrant{kGiB / kBlockSize, 4096};

// Above this, the ledger merges all accounts to make room in the slot table.
size_t get_max_entry_count(const SlotTable& table) { return table.get_capacity() / 16; }

}  // namespace

bool QuotaReservation::try_add_owner(QuotaKey key) {
  const bool is_reserved = ledger_->try_reserve(key, amount_);
  if (is_reserved) {
    owners_.add_key(key);
  }
  return is_reserved;
}

void QuotaReservation::add_owner(QuotaKey key) {
  QuotaLedger::Account& account = ledger_->get_account(key);
  account.reserved += amount_;
  account.tentative += amount_;
  owners_.add_key(key);
}

void QuotaReservation::release_part(QuotaAmount amount) {
  if (ledger_ != nullptr) {
    for (const QuotaKey key : owners_) {
      QuotaLedger::Account& account = ledger_->get_account(key);
      account.tentative += -amount;
      ledger_->add_to_account(key, account, {}, -amount);
    }
    amount_ += -amount;
  }
}

void InodeCharge::update(const QuotaCharge& logged, uint64_t reserved_block_count) {
  const QuotaAmount reserved{.block_count = static_cast<int64_t>(reserved_block_count)};
  if (logged.owners != logged_.owners) {
    ledger_.add_usage(logged_.owners, -logged_.amount, -reserved_);
    ledger_.add_usage(logged.owners, logged.amount, reserved);
  } else if (logged.amount != logged_.amount || reserved != reserved_) {
    ledger_.add_usage(logged.owners, logged.amount - logged_.amount, reserved - reserved_);
  }
  logged_ = logged;
  reserved_ = reserved;
}

bool QuotaLedger::Account::is_grant_low() const {
  return !get_available().covers({share.grant.block_count / 2, share.grant.inode_count / 2});
}

QuotaLedger::Account& QuotaLedger::get_account(QuotaKey key) {
  const auto [found, is_new] = accounts_.try_emplace(key);
  if (is_new) {
    found->second.has_limit = limits_.contains(key);
  }
  return found->second;
}

void QuotaLedger::request_merge(Account& account) {
  account.requests_merge = true;
  work_added_.notify_all();
}

bool QuotaLedger::try_reserve(QuotaKey key, QuotaAmount amount) {
  Account& account = get_account(key);
  if (account.has_limit && !account.get_available().covers(amount)) {
    return false;
  }
  const bool was_low = !account.has_limit || account.is_grant_low();
  account.reserved += amount;
  account.tentative += amount;
  if (!was_low && account.is_grant_low()) {
    request_merge(account);
  }
  return true;
}

void QuotaLedger::add_usage(const QuotaOwners& owners, QuotaAmount logged, QuotaAmount reserved) {
  for (const QuotaKey key : owners) {
    add_to_account(key, get_account(key), logged, reserved);
  }
}

void QuotaLedger::add_to_account(QuotaKey key, Account& account, QuotaAmount logged,
                                 QuotaAmount reserved) {
  account.was_merged |= account.get_unmerged().is_zero();
  account.reserved += reserved;
  account.has_changed = true;
  if (!logged.is_zero()) {
    store_share(key, account, {account.share.delta + logged, account.share.grant});
  }
  if (account.has_limit && !account.holds_lock) {
    work_added_.notify_all();
  }
}

bool QuotaLedger::has_recalled_reservation() const {
  return std::ranges::any_of(accounts_, [](const auto& item) {
    const Account& account = item.second;
    return account.has_limit && !account.holds_lock && !account.tentative.is_zero();
  });
}

// A counter has an entry only while it is not zero, so a scratch file leaves no change behind.
void QuotaLedger::store_share(QuotaKey key, Account& account, QuotaShare share) {
  for (size_t index = 0; index < QuotaShare::kCounterCount; ++index) {
    const int64_t value = share.get_counter(index);
    const int64_t old_value = std::exchange(account.share.get_counter(index), value);
    TablePosition& position = account.positions.at(index);
    if (value == old_value) {
      continue;
    }
    if (value == 0) {
      table_.erase(position);
      --entry_count_;
    } else if (old_value != 0) {
      table_.replace(position, encode_quota_counter({key, index, value}));
    } else {
      position = table_.insert(encode_quota_counter({key, index, value}));
      if (++entry_count_ > get_max_entry_count(table_)) {
        work_added_.notify_all();
      }
    }
  }
}

void QuotaLedger::adopt_entry(TablePosition position) {
  const std::optional<QuotaCounter> counter = decode_quota_counter(table_.get_entry(position));
  CHECK(counter.has_value());
  table_.erase(position);
  Account& account = get_account(counter->key);
  QuotaShare share = account.share;
  share.get_counter(counter->index) += counter->value;
  store_share(counter->key, account, share);
  account.has_valid_grant = false;  // Its former holder has missed any change of the limit.
  account.has_changed = true;
  if (account.has_limit || !share.grant.is_zero()) {
    request_merge(account);
  }
}

void QuotaLedger::apply_limits(std::map<QuotaKey, QuotaLimit> limits) {
  for (auto& [key, account] : accounts_) {
    const bool had_limit = std::exchange(account.has_limit, limits.contains(key));
    if (had_limit != account.has_limit || (had_limit && limits.at(key) != limits_.at(key))) {
      account.has_valid_grant = false;
      request_merge(account);
    }
  }
  limits_ = std::move(limits);
  work_added_.notify_all();
}

void QuotaLedger::set_lock_state(QuotaKey key, bool is_held) {
  Account& account = get_account(key);
  account.holds_lock = is_held;
  account.has_valid_grant &= is_held;
}

// Reservations count as used, and leave a negative delta. A recall thus takes nothing that a
// write-back needs, and the adoption of the delta after a crash releases them.
void QuotaLedger::merge_account(QuotaKey key, QuotaAccount& stored) {
  const QuotaAmount remainder = get_remainder(key, stored);
  Account& account = get_account(key);
  account.has_valid_grant = account.has_limit && account.holds_lock;
  QuotaAmount grant;
  for (const auto component : kQuotaComponents) {
    const int64_t available = std::max<int64_t>(remainder.*component, 0);
    const int64_t share =
        std::min(available / (2 * std::ssize(volume_.view->members)), kMaxGrant.*component);
    grant.*component =
        account.has_valid_grant ? std::min(account.demand.*component + share, available) : 0;
    account.excess.*component = available - remainder.*component;
  }
  // Restored cached data needs no grant, and its share may have been granted to another node.
  if (account.has_limit && account.excess.block_count > 0 &&
      account.get_unmerged().block_count > account.share.grant.block_count &&
      get_foreign_grants(key, stored).block_count > 0) {
    account.requests_recall = true;
    work_added_.notify_all();
  }
  stored.used += account.get_unmerged();
  stored.granted += grant - account.share.grant;
  stored.change_count += account.has_changed ? 1 : 0;
  store_share(key, account, {-account.reserved, grant});
  account.has_changed = !account.reserved.is_zero();  // No scan of the inodes finds that part.
  account.requests_merge = false;
}

// The identifier of a new project is chosen from the accounts of the table.
bool QuotaLedger::try_take_account(QuotaKey key, const QuotaAccount& stored) {
  if (key.type == QuotaType::kProject || limits_.contains(key) || !stored.granted.is_zero()) {
    return false;
  }
  QuotaOwners owners;
  owners.add_key(key);
  add_usage(owners, stored.used, {});
  return true;
}

QuotaAmount QuotaLedger::get_unmerged_usage(QuotaKey key) const {
  const auto found = accounts_.find(key);
  return found == accounts_.end() ? QuotaAmount{} : found->second.get_unmerged();
}

QuotaAmount QuotaLedger::get_foreign_grants(QuotaKey key, const QuotaAccount& stored) const {
  const auto found = accounts_.find(key);
  const QuotaAmount grants =
      stored.granted - (found == accounts_.end() ? QuotaAmount{} : found->second.share.grant);
  return {std::max<int64_t>(grants.block_count, 0), std::max<int64_t>(grants.inode_count, 0)};
}

QuotaAmount QuotaLedger::get_remainder(QuotaKey key, const QuotaAccount& stored) const {
  const QuotaLimit limit = limits_.contains(key) ? limits_.at(key) : QuotaLimit{};
  return limit.amount - stored.used - get_unmerged_usage(key) - get_foreign_grants(key, stored);
}

bool QuotaLedger::needs_merge(QuotaKey key) const {
  const auto found = accounts_.find(key);
  if (found == accounts_.end()) {
    return false;
  }
  const Account& account = found->second;
  return !account.get_unmerged().is_zero() ||
         (!account.has_valid_grant && !account.share.grant.is_zero());
}

std::vector<QuotaKey> QuotaLedger::list_accounts() const {
  std::vector<QuotaKey> keys;
  for (const auto& [key, account] : accounts_) {
    if (account.has_changed || !account.share.grant.is_zero()) {
      keys.push_back(key);
    }
  }
  return keys;
}

std::vector<QuotaKey> QuotaLedger::list_unlocked_accounts() const {
  std::vector<QuotaKey> keys;
  for (const auto& [key, account] : accounts_) {
    if (account.has_limit && !account.holds_lock && !account.get_unmerged().is_zero()) {
      keys.push_back(key);
    }
  }
  return keys;
}

// Accounts without a limit are merged only on request, since nothing waits for their usage.
QuotaLedger::Work QuotaLedger::collect_work(bool ends_period) {
  Work work;
  const bool is_congested =
      entry_count_ > get_max_entry_count(table_) || accounts_.size() > table_.get_capacity();
  for (auto& [key, account] : accounts_) {
    const bool is_lagging = account.has_limit && !account.get_unmerged().is_zero();
    if (is_congested && account.demand.is_zero()) {
      account.holds_lock = account.has_valid_grant = false;
    } else if (is_lagging && !account.holds_lock) {
      work.keys_to_lock.push_back(key);
    }
    const bool is_due = ends_period && !std::exchange(account.was_merged, false) && is_lagging;
    if (is_congested || is_due || account.requests_merge) {
      work.keys_to_merge.push_back(key);
    }
    if (std::exchange(account.requests_recall, false)) {
      work.keys_to_recall.push_back(key);
    }
  }
  boost::unordered::erase_if(accounts_, [](const auto& item) {
    const Account& account = item.second;
    return !account.has_changed && !account.holds_lock && account.share.grant.is_zero() &&
           account.reserved.is_zero() && account.demand.is_zero();
  });
  return work;
}

}  // namespace rollfs
