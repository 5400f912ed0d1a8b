#include "fs/quota/quota_manager.h"

#include "base/log.h"
#include "base/probe.h"
#include "base/scope_exit.h"
#include "fs/request_waits.h"
#include "fs/space/slot_repair.h"
#include "runtime/cancellation.h"
#include "runtime/continuation.h"

namespace rollfs {
namespace {

constexpr uint64_t kFirstAccountLock = uint64_t{1} << 40U;
// The merges of all members take turns under one lock.
constexpr Duration kMinMergePeriod = 1s;
constexpr Duration kMergePeriodPerMember = 40ms;
constexpr Duration kAdoptionTimeout = 20s;
constexpr Duration kGrantTimeout = 2s;
// After this long, a call accepts the collections that other calls have started since its own
// start, so that a queue of refused calls drains.
constexpr Duration kCollectionTimeout = 5s;
// After this many waits, a call keeps its account locks, so that recalls cannot starve it.
constexpr int kMaxUnreservedWaitCount = 8;
// Exceeds the time for which a call waits for reclaimed space.
constexpr Duration kReservationTimeout = 5s;
constexpr Duration kReservationWaitInterval = 25s;
constexpr Duration kRetryInterval = 100ms;
constexpr Duration kGrantPollInterval = 5ms;

LockName make_quota_lock_name(QuotaLock lock) {
  return make_lock_name(LockType::kQuota, static_cast<uint64_t>(lock));
}

LockName make_account_lock_name(QuotaKey key) {
  return make_lock_name(LockType::kQuota, kFirstAccountLock + key.to_integer());
}

// A node that uses several limited trees probably uses all, and one merge fetches many grants.
// Returns those that it has not fetched yet. Also keeps the locks of its grants from being evicted.
std::vector<QuotaKey> choose_prefetched_grants(LockManager& locks, const QuotaLedger& ledger,
                                               std::set<QuotaKey>& fetched_keys) {
  constexpr size_t kMinUsedCount = 4;
  constexpr size_t kMaxPrefetchedCount = 512;
  std::erase_if(fetched_keys, [&](QuotaKey key) { return !ledger.get_limits().contains(key); });
  std::vector<QuotaKey> keys;
  for (const auto& [key, limit] : ledger.get_limits()) {
    const LockGuard guard =
        locks.acquire_if_cached(make_account_lock_name(key), LockMode::kProtectedRead);
    if (key.type == QuotaType::kProject && guard) {
      fetched_keys.insert(key);
    } else if (key.type == QuotaType::kProject && !fetched_keys.contains(key)) {
      keys.push_back(key);
    }
  }
  if (fetched_keys.size() < kMinUsedCount ||
      fetched_keys.size() + keys.size() > kMaxPrefetchedCount) {
    return {};
  }
  fetched_keys.insert(keys.begin(), keys.end());
  return keys;
}

QuotaKey to_account_key(LockName name) {
  const uint64_t integer = name.number - kFirstAccountLock;
  return {static_cast<QuotaType>(integer >> 32U), static_cast<uint32_t>(integer)};
}

// handle_conflict() has already been called for a conflict that came with the grant.
LockGuard release_if_contended(LockGuard guard) {
  return guard.get_conflicting_mode() == LockMode::kExclusive ? LockGuard() : std::move(guard);
}

}  // namespace

QuotaManager::QuotaManager(Volume& volume, SpaceManager& space, SystemFiles& system_files,
                           QuotaLedger& ledger)
    : volume_(volume),
      space_(space),
      system_files_(system_files),
      ledger_(ledger),
      merger_task_(volume.get_loop()),
      tasks_(volume.get_loop()) {
  volume.set_hooks(LockType::kQuota, *this);
}

void QuotaManager::start() {
  is_started_ = true;
  started_.notify_all();
  merger_task_.spawn(run_merger());
  tasks_.spawn(run_maintenance());
}

// What cannot be merged stays in the slot table, for its adopter.
Task<> QuotaManager::stop() {
  tasks_.cancel_all();
  std::vector<QuotaKey> keys = ledger_.list_accounts();
  for (const QuotaKey key : keys) {
    ledger_.set_lock_state(key, /*is_held=*/false);
  }
  std::erase_if(keys, [this](QuotaKey key) { return !ledger_.needs_merge(key); });
  std::ignore = co_await merge_accounts(keys);
  is_stopped_ = true;
  limits_guard_ = {};
  usage_collection_.release_guard();
  change_collection_.release_guard();
  orphan_collection_.release_guard();
}

void QuotaManager::handle_conflict(LockName name, LockMode requested_mode) {
  if (requested_mode != LockMode::kExclusive) {
    return;
  }
  if (name == make_quota_lock_name(QuotaLock::kLimits)) {
    limits_guard_ = {};
  } else if (Collection* collection = find_collection(name)) {
    collection->release_guard();
  }
}

Task<Result<>> QuotaManager::prepare_downconversion(LockName name, LockMode granted_mode,
                                                    LockMode target_mode, LockValue& /*value*/) {
  if (target_mode == LockMode::kProtectedRead || is_stopped_) {
    co_return {};
  }
  while (!is_started_) {  // After a live upgrade, the locks precede the ledger.
    co_await started_.wait();
  }
  if (name == make_quota_lock_name(QuotaLock::kLimits)) {
    has_limits_ = false;
  } else if (const Collection* collection = find_collection(name)) {
    if (collection != &orphan_collection_ || granted_mode != LockMode::kExclusive) {
      CO_TRY(co_await answer_collection(*collection));  // A collector has just done that.
    }
  } else if (name.number >= kFirstAccountLock) {
    const QuotaKey key = to_account_key(name);
    ledger_.set_lock_state(key, /*is_held=*/false);
    // An empty batch too, since a running merge of `key` has yet to reach its home.
    co_await merge_until_successful(std::vector(ledger_.needs_merge(key) ? 1 : 0, key));
  }
  co_return {};
}

std::optional<QuotaReservation> QuotaManager::try_reserve(const QuotaCharge& charge) {
  if (charge.amount.is_zero()) {
    return QuotaReservation();
  }
  QuotaReservation reservation(ledger_, charge.amount);
  const auto try_add_owner = [&](QuotaKey key) { return reservation.try_add_owner(key); };
  if (!has_limits_ || !std::ranges::all_of(charge.owners, try_add_owner)) {
    return std::nullopt;
  }
  return reservation;
}

Task<Result<QuotaReservation>> QuotaManager::reserve(const QuotaCharge& charge) {
  if (std::optional<QuotaReservation> reservation = try_reserve(charge)) {
    return std::move(*reservation);
  }
  return wait_and_reserve(charge);
}

QuotaReservation QuotaManager::reserve_replacement(const QuotaCharge& charge) {
  QuotaReservation reservation(ledger_, charge.amount);
  for (const QuotaKey key : charge.owners) {
    reservation.add_owner(key);
  }
  return reservation;
}

Task<Result<QuotaReservation>> QuotaManager::reserve_transfer(const QuotaOwners& old_owners,
                                                              const QuotaOwners& new_owners,
                                                              QuotaAmount amount) {
  QuotaCharge charge;
  for (const QuotaKey key : new_owners) {
    if (std::ranges::count(old_owners, key) == 0) {
      charge.owners.add_key(key);
      charge.amount = amount;
    }
  }
  return reserve(charge);
}

// One account at a time, and without keeping its lock, so that two calls cannot deadlock. Other
// calls would take a reservation for usage, so none is kept during a wait that can end in a
// refusal.
Task<Result<QuotaReservation>> QuotaManager::wait_and_reserve(QuotaCharge charge) {
  QuotaReservation reservation(ledger_, charge.amount);
  std::vector<QuotaKey> missing_keys(charge.owners.begin(), charge.owners.end());
  for (int wait_count = 0; !missing_keys.empty();) {
    CO_TRY(co_await load_limits());
    const QuotaKey key = missing_keys.back();
    if (!reservation.try_add_owner(key)) {
      reservation = QuotaReservation(ledger_, charge.amount);
      missing_keys.assign(charge.owners.begin(), charge.owners.end());
      if (++wait_count > kMaxUnreservedWaitCount) {
        co_return co_await reserve_under_locks(charge);
      }
      std::ignore = CO_TRY(co_await reserve_for_owner(reservation, key, charge.amount));
    }
    std::erase(missing_keys, key);
  }
  co_return reservation;
}

// Keeps the lock of each reserved account, so that no collection counts the incomplete reservation
// or waits for it. The order of the keys prevents a deadlock.
Task<Result<QuotaReservation>> QuotaManager::reserve_under_locks(QuotaCharge charge) {
  count_probe("fs.quota_reserved_under_locks");
  const std::set<QuotaKey> keys(charge.owners.begin(), charge.owners.end());
  std::vector<LockGuard> guards;
  QuotaReservation reservation(ledger_, charge.amount);
  for (const QuotaKey key : keys) {
    CO_TRY(co_await load_limits());
    if (ledger_.get_limits().contains(key)) {
      guards.push_back(CO_TRY(co_await reserve_for_owner(reservation, key, charge.amount)));
    } else {
      reservation.add_owner(key);
    }
  }
  co_return reservation;
}

Task<Result<LockGuard>> QuotaManager::reserve_for_owner(QuotaReservation& reservation, QuotaKey key,
                                                        QuotaAmount amount) {
  ledger_.add_demand(key, amount);
  const ScopeExit end_demand([&] { ledger_.add_demand(key, -amount); });
  std::optional<TimePoint> recall_time;  // The first recall can wait for a whole recovery.
  QuotaAmount previous_remainder;
  int collection_count = 0;  // Under the current guard.
  const TimePoint start_time = volume_.get_loop().get_time();
  LockGuard guard;
  for (LockMode mode = LockMode::kProtectedRead;;) {
    if (!guard) {
      guard = CO_TRY(co_await lock_account(key, mode));
      collection_count = 0;
    }
    const QuotaAccount stored = CO_TRY(co_await read_accounts({key})).at(key);
    const QuotaAmount remainder = ledger_.get_remainder(key, stored);
    const bool is_available = remainder.covers(amount);
    if (is_available) {
      count_probe("fs.quota_grant_awaited");
      ledger_.set_lock_state(key, /*is_held=*/true);
      CO_TRY(co_await merge_accounts({key}));
    }
    if (reservation.try_add_owner(key)) {
      co_return guard;
    }
    if (co_await IsCancelled()) {
      co_return make_error(EINTR);
    }
    if (std::exchange(mode, LockMode::kExclusive) != LockMode::kExclusive) {
      count_probe("fs.quota_recalled");
      guard = {};
      continue;
    }
    // Every running node has returned its grant, so any other belongs to a failed one.
    const TimePoint now = volume_.get_loop().get_time();
    recall_time = recall_time.value_or(now);
    const Duration elapsed = now - *recall_time;
    const bool awaits_failed_node =
        elapsed < kAdoptionTimeout &&
        (!ledger_.get_foreign_grants(key, stored).is_zero() ||
         space_.get_grace_period().is_active(GraceKind::kClaimDelivery));
    if (awaits_failed_node || (is_available && (elapsed < kGrantTimeout || collection_count > 0))) {
      guard = {};
      const WaitLedger::Entry wait = add_remote_wait(volume_);
      co_await sleep_for(volume_.get_loop(),
                         awaits_failed_node ? kRetryInterval : kGrantPollInterval);
      continue;
    }
    // The calls of an account collect in turn, and each can wait for an orphan that is in use.
    const TimePoint delivery_end_time =
        space_.get_grace_period().get_last_failure_time() + GracePeriod::kClaimDeliveryDuration;
    const bool is_overdue = now >= std::max(start_time, delivery_end_time) + kCollectionTimeout;
    // A large orphan outlasts the collections. Other calls get their turn before the next ones.
    if (collection_count == kOrphanCollectionCount && !is_overdue &&
        remainder.block_count > previous_remainder.block_count &&
        amount.block_count > remainder.block_count) {
      guard = {};
      continue;
    }
    previous_remainder = remainder;
    if (collection_count++ == kOrphanCollectionCount ||
        (is_overdue && orphan_collection_times_[key].front() >= start_time)) {
      const bool lacks_record = is_available && !CO_TRY(co_await can_store_all_accounts());
      co_return make_error(lacks_record ? ENOSPC : EDQUOT);
    }
    count_probe("fs.quota_orphans_collected");
    ledger_.set_lock_state(key, /*is_held=*/false);  // No other call may take what is freed.
    CO_TRY(co_await run_collection(orphan_collection_));
    auto& times = orphan_collection_times_[key];
    times = {times.back(), now};
  }
}

// A merge during the read would make the result disagree with the ledger.
Task<Result<QuotaAccounts>> QuotaManager::read_accounts(std::vector<QuotaKey> keys) {
  const Mutex::Guard guard = co_await merge_mutex_.lock();
  co_return co_await read_quota_accounts(volume_, std::move(keys));
}

Task<Result<QuotaUsage>> QuotaManager::read_usage(std::vector<QuotaKey> keys) {
  const QuotaAccounts accounts = CO_TRY(co_await read_accounts(std::move(keys)));
  QuotaUsage usage;
  for (const auto& [key, account] : accounts) {
    usage[key] = account.used + ledger_.get_unmerged_usage(key);
  }
  co_return usage;
}

// The limit of `key` cannot change while the guard exists.
Task<Result<LockGuard>> QuotaManager::lock_account(QuotaKey key, LockMode mode) {
  LockGuard guard = CO_TRY(co_await volume_.locks.acquire(make_account_lock_name(key), mode));
  CO_TRY(co_await load_limits());
  ledger_.set_lock_state(key, /*is_held=*/true);
  co_return guard;
}

Task<> QuotaManager::lock_account_in_background(QuotaKey key) {
  if (co_await lock_account(key, LockMode::kProtectedRead)) {
    request_merge({key});
  }
  locking_keys_.erase(key);
}

Task<Result<LockGuard>> QuotaManager::recall_grants(QuotaKey key) {
  LockGuard guard = CO_TRY(co_await lock_account(key, LockMode::kExclusive));
  ledger_.set_lock_state(key, /*is_held=*/false);
  CO_TRY(co_await merge_accounts({key}));
  co_return guard;
}

Task<> QuotaManager::recall_grants_in_background(QuotaKey key) {
  std::ignore = co_await recall_grants(key);
}

Task<bool> QuotaManager::is_recalled(QuotaKey key) {
  co_return !co_await volume_.locks.acquire(make_account_lock_name(key), LockMode::kProtectedRead,
                                            LockQueueing::kTry);
}

Task<Result<LockGuard>> QuotaManager::lock_exclusively(QuotaLock lock) const {
  return volume_.locks.acquire(make_quota_lock_name(lock), LockMode::kExclusive);
}

Task<Result<>> QuotaManager::load_limits() {
  return has_limits_ ? Result<>() : lock_and_load_limits();
}

Task<Result<>> QuotaManager::lock_and_load_limits() {
  const Mutex::Guard mutex_guard = co_await limits_mutex_.lock();
  if (has_limits_) {
    co_return {};
  }
  LockGuard guard = CO_TRY(co_await volume_.locks.acquire(make_quota_lock_name(QuotaLock::kLimits),
                                                          LockMode::kProtectedRead));
  QuotaLimits stored = CO_TRY(co_await read_stored_limits());
  ledger_.apply_limits(std::move(stored.limits));
  assignment_ = std::move(stored.assignment);
  has_limits_ = true;
  limits_guard_ = release_if_contended(std::move(guard));
  // Release 1.3.0 stores limits without the flag. After a failure, the next load tries again.
  if (!ledger_.get_limits().empty() && !volume_.superblock.has_quota_limits) {
    tasks_.spawn(then(volume_.enable_quota_limits(), [](const Result<>&) { return Task<>(); }));
  }
  co_return {};
}

Task<Result<QuotaLimits>> QuotaManager::read_stored_limits() {
  const Bytes bytes = CO_TRY(co_await system_files_.read_file(SystemFile::kQuotaLimits));
  volume_.locks.release_when_idle(make_lock_name(LockType::kSystemFiles));
  co_return decode_quota_limits(bytes, volume_.superblock);
}

Task<Result<>> QuotaManager::change_stored_limits(LimitsChange change_limits) {
  return system_files_.update_file(
      SystemFile::kQuotaLimits,
      [this, change = std::move(change_limits)](ByteSpan bytes) -> Result<Bytes> {
        QuotaLimits limits = TRY(decode_quota_limits(bytes, volume_.superblock));
        TRY(change(limits));
        return encode_quota_limits(limits);
      });
}

// Calls that charge `key` wait until the table has all of its usage. Others wait only for the write
// of the limits.
Task<Result<>> QuotaManager::change_limit(QuotaKey key, LimitsChange change_limits) {
  std::ignore = co_await wait_for_adoptions();  // A later adopter merges the share by itself.
  const LockGuard account_guard = CO_TRY(co_await recall_grants(key));
  // The recall has merged an account that had a limit, and a new project has no usage.
  const bool is_merged = ledger_.get_limits().contains(key) || key.type == QuotaType::kProject;
  {
    const Mutex::Guard mutex_guard = co_await limits_mutex_.lock();
    limits_guard_ = {};
    const LockGuard limits_guard = CO_TRY(co_await lock_exclusively(QuotaLock::kLimits));
    has_limits_ = false;
    CO_TRY(co_await change_stored_limits(std::move(change_limits)));
  }
  CO_TRY(co_await load_limits());
  if (ledger_.get_limits().contains(key)) {
    CO_TRY(co_await volume_.enable_quota_limits());
    CO_TRY(co_await merge_accounts({key}));  // Adds the account, even if no record is free.
  }
  co_return is_merged ? Result<>() : co_await collect_usage();
}

Task<Result<>> QuotaManager::correct_account(QuotaKey key, QuotaAmount difference) {
  const LockGuard guard = CO_TRY(co_await recall_grants(key));
  CO_TRY(co_await wait_for_adoptions());
  CO_TRY(co_await collect_usage());  // An adopter returns its grants.
  co_return co_await update_quota_accounts(volume_, space_, {key},
                                           [difference](QuotaKey, QuotaAccount& account) {
                                             account.used += difference;
                                             account.granted = {};
                                           });
}

QuotaManager::Collection* QuotaManager::find_collection(LockName name) {
  for (Collection* collection : {&usage_collection_, &change_collection_, &orphan_collection_}) {
    if (name == make_quota_lock_name(collection->lock)) {
      return collection;
    }
  }
  return nullptr;
}

Task<Result<>> QuotaManager::run_collection(Collection& collection) {
  const uint64_t earlier_count = collection.started_count;
  const Mutex::Guard mutex_guard = co_await collection.mutex.lock();
  if (collection.finished_count > earlier_count) {
    co_return {};
  }
  ++collection.started_count;
  collection.release_guard();
  TaskScope own_wait(volume_.get_loop());  // Overlaps the waits of the other nodes.
  if (collection.lock == QuotaLock::kOrphans) {
    own_wait.spawn(settle_usage());
  }
  const LockGuard guard = CO_TRY(co_await lock_exclusively(collection.lock));
  co_await own_wait.join();
  // The next call must queue behind the requests with which the other nodes take the lock back.
  volume_.locks.release_when_idle(make_quota_lock_name(collection.lock));
  CO_TRY(co_await answer_collection(collection));
  collection.finished_count = collection.started_count;
  co_return {};
}

Task<Result<>> QuotaManager::answer_collection(const Collection& collection) {
  if (collection.lock == QuotaLock::kOrphans) {
    std::ignore = co_await load_limits();
    co_await settle_usage();
    co_await merge_until_successful(ledger_.list_unlocked_accounts());
    co_return {};
  }
  if (collection.lock == QuotaLock::kUsage) {
    co_await merge_own_usage();
    co_return {};
  }
  co_await merge_until_successful(ledger_.list_accounts());
  co_return co_await volume_.log.checkpoint();
}

Task<> QuotaManager::merge_own_usage() {
  std::vector<QuotaKey> keys = ledger_.list_accounts();
  std::erase_if(keys, [this](QuotaKey key) { return !ledger_.needs_merge(key); });
  return merge_until_successful(std::move(keys));
}

// A call with a reservation can be waiting for a lock of the refused one, so the wait is limited.
// After a timeout it is omitted for a while, so that a queue of refused calls drains.
Task<> QuotaManager::settle_usage() {
  EventLoop& loop = volume_.get_loop();
  const TimePoint deadline = loop.get_time() + kReservationTimeout;
  co_await finish_orphans_();
  while (loop.get_time() >= next_reservation_wait_time_ && ledger_.has_recalled_reservation()) {
    count_probe("fs.quota_reservation_awaited");
    co_await sleep_for(loop, kGrantPollInterval);
    if (loop.get_time() >= deadline) {
      next_reservation_wait_time_ = loop.get_time() + kReservationWaitInterval;
    }
  }
}

Task<> QuotaManager::keep_collection_lock(Collection& collection) {
  while (true) {
    Mutex::Guard mutex_guard = co_await collection.mutex.lock();
    Result<LockGuard> guard = co_await volume_.locks.acquire(make_quota_lock_name(collection.lock),
                                                             LockMode::kProtectedRead);
    if (!guard) {
      co_return;
    }
    collection.guard = release_if_contended(std::move(*guard));
    mutex_guard.reset();
    while (collection.guard) {
      co_await collection.guard_released.wait();
    }
  }
}

Task<Result<>> QuotaManager::wait_for_adoptions() {
  const TimePoint deadline = volume_.get_loop().get_time() + kAdoptionTimeout;
  while (volume_.get_loop().get_time() < deadline) {
    const std::vector<Result<SlotHeader>> headers =
        CO_TRY(co_await read_slot_headers(volume_, 0, volume_.view->used_slot_count));
    bool is_complete = volume_.view->recoveries.empty();
    for (size_t slot = 0; slot < headers.size(); ++slot) {
      is_complete &= !headers[slot] || headers[slot]->entry_count == 0 ||
                     volume_.view->find_member_in_slot(slot) != nullptr;
    }
    if (is_complete) {
      co_return {};
    }
    co_await sleep_for(volume_.get_loop(), kRetryInterval);
  }
  co_return make_error(ETIMEDOUT, "the slot of a failed node has not been adopted yet");
}

// The merger runs in its own task, so that callers share one update and may be cancelled.
Task<Result<>> QuotaManager::merge_accounts(std::vector<QuotaKey> keys) {
  const std::shared_ptr<MergeBatch> batch = request_merge(keys);
  while (!batch->result) {
    co_await merge_finished_.wait();
  }
  co_return *batch->result;
}

std::shared_ptr<QuotaManager::MergeBatch> QuotaManager::request_merge(
    const std::vector<QuotaKey>& keys) {
  if (!next_batch_) {
    next_batch_ = std::make_shared<MergeBatch>();
  }
  next_batch_->keys.insert(keys.begin(), keys.end());
  merge_requested_.notify_all();
  return next_batch_;
}

// A failed read need not end the incarnation, as a failed downconversion would. A failed write
// does.
Task<> QuotaManager::merge_until_successful(std::vector<QuotaKey> keys) {
  while (!co_await merge_accounts(keys)) {
    co_await sleep_for(volume_.get_loop(), kRetryInterval);
  }
}

Task<> QuotaManager::run_merger() {
  while (true) {
    while (!next_batch_) {
      co_await merge_requested_.wait();
    }
    const Mutex::Guard guard = co_await merge_mutex_.lock();
    const std::shared_ptr<MergeBatch> batch = std::exchange(next_batch_, nullptr);
    Result<> result;
    while (result && !batch->keys.empty()) {
      std::vector<QuotaKey> keys;
      while (!batch->keys.empty() && keys.size() < kMaxUpdatedAccountCount) {
        keys.push_back(batch->keys.extract(batch->keys.begin()).value());
      }
      const auto try_evict = [this](QuotaKey new_key, QuotaKey key, const QuotaAccount& stored) {
        return has_limits_ && ledger_.get_limits().contains(new_key) &&
               ledger_.try_take_account(key, stored);
      };
      result = co_await update_quota_accounts(
          volume_, space_, std::move(keys), std::bind_front(&QuotaLedger::merge_account, &ledger_),
          try_evict);
    }
    batch->result = result;
    merge_finished_.notify_all();
  }
}

Task<> QuotaManager::run_maintenance() {
  EventLoop& loop = volume_.get_loop();
  tasks_.spawn(keep_collection_lock(usage_collection_));
  tasks_.spawn(keep_collection_lock(change_collection_));
  tasks_.spawn(keep_collection_lock(orphan_collection_));
  std::set<QuotaKey> fetched_keys;
  for (TimePoint period_end = loop.get_time();;) {
    const bool ends_period = loop.get_time() >= period_end;
    if (ends_period) {
      period_end =
          loop.get_time() +
          std::max(kMinMergePeriod, kMergePeriodPerMember * std::ssize(volume_.view->members));
    }
    QuotaLedger::Work work = ledger_.collect_work(ends_period);
    if (ends_period && !volume_.background_gate.is_closed()) {
      std::ranges::copy(choose_prefetched_grants(volume_.locks, ledger_, fetched_keys),
                        std::back_inserter(work.keys_to_lock));
    }
    for (const QuotaKey key : work.keys_to_lock) {
      if (locking_keys_.insert(key).second) {
        tasks_.spawn(lock_account_in_background(key));
      }
    }
    for (const QuotaKey key : work.keys_to_recall) {
      count_probe("fs.quota_excess_recalled");
      tasks_.spawn(recall_grants_in_background(key));
    }
    if (!work.keys_to_merge.empty()) {
      request_merge(work.keys_to_merge);
    }
    co_await ledger_.get_work_queue().wait_until(period_end);
  }
}

}  // namespace rollfs
