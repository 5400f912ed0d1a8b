#include "fs/space/space_manager.h"

#include <algorithm>

#include "base/log.h"
#include "base/probe.h"
#include "base/scope_exit.h"
#include "fs/request_waits.h"
#include "fs/space/withheld_blocks.h"
#include "runtime/cancellation.h"
#include "runtime/combinators.h"
#include "runtime/continuation.h"

namespace rollfs {
namespace {

// A pool is refilled by one batch, and trimmed when it exceeds this many batches.
constexpr uint64_t kMaxBatchesPerPool = 4;
constexpr uint64_t kMaxBlockBatchSize = 32 * kMiB / kBlockSize;
constexpr size_t kMaxFragmentCount = 1024;
constexpr size_t kMaxFreedRangeCount = 4 * kMaxFragmentCount;
constexpr size_t kMaxWaitingReservationCount = 4;

// What an overwrite needs besides its data: the extent nodes of two steps, and room for a removal.
constexpr uint64_t kOverwriteMetadataCount = 3 * SpaceManager::kMetadataBlockCount;
constexpr uint64_t kMaxOverwriteCount =
    (Filesystem::kMaxTransferSize / kBlockSize) + 1 + kOverwriteMetadataCount;
// Other operations can hold blocks of the reserve, and so can the table of a failed node.
constexpr Duration kBorrowTimeout = 30s;
// The same while blocks that count as free may be withheld, for which no call can wait.
constexpr Duration kQuarantineBorrowTimeout = 3s;
constexpr Duration kBorrowRetryInterval = 50ms;
constexpr Duration kFullHintDuration = 1s;
constexpr Duration kShortageDuration = 60s;
constexpr Duration kIdlePoolTimeout = 250ms;
constexpr Duration kUsageCheckInterval = 10s;
// Orphans that nobody holds are freed within this time, also during a recovery.
constexpr Duration kMaxCongestionDuration = 60s;
// For this long after a grace period or an adoption, other nodes may still be freeing its space.
constexpr Duration kReclaimDuration = 2s;
constexpr Duration kAdoptionTimeout = 10s;
constexpr Duration kRecoveryRetryInterval = 200ms;
// Half of the timeout of an unmount. The adopter of the slot returns the remaining blocks.
constexpr Duration kMaxFinalReturnDuration = 30s;

// How full the slot table may be, in eighths, and how long an operation waits for that. Creation
// stops first, so that files can still be unlinked, and unlinking before the reclaim that makes
// room.
struct TableLimit {
  size_t eighths = 0;
  Duration timeout;
};

TableLimit get_table_limit(SpacePriority priority) {
  if (priority == SpacePriority::kGrowth) {
    return {4, 5s};
  }
  if (priority == SpacePriority::kSystem) {
    return {7, kMaxCongestionDuration};
  }
  return {priority >= SpacePriority::kReclaim ? 6U : 5U, kMaxCongestionDuration};
}

size_t get_max_entry_count(const SlotTable& table, SpacePriority priority) {
  return table.get_capacity() * get_table_limit(priority).eighths / 8;
}

Result<> check_stalled_entries(const SnapshotRetention& retention, size_t max_count) {
  if (retention.get_stalled_count() > max_count) {
    return make_error(ENOSPC, "no block is free to list {} extents and inodes of snapshots",
                      retention.get_stalled_count());
  }
  return {};
}

size_t to_index(UnitKind kind) { return static_cast<size_t>(kind); }

uint64_t get_total_reserve(const Superblock& superblock) {
  return get_group_reserve(superblock) * superblock.group_count;
}

uint64_t get_unreserved_block_count(const Superblock& superblock) {
  return (superblock.blocks_per_group * superblock.group_count) - get_total_reserve(superblock);
}

// Small enough that the pools of all slots together hold a small part of the volume.
uint64_t choose_batch_size(const Superblock& superblock, UnitKind kind, uint64_t minimum,
                           uint64_t maximum) {
  const uint64_t unit_count = superblock.get_units_per_group(kind) * superblock.group_count;
  return std::clamp(unit_count / superblock.slot_count / 32, minimum, maximum);
}

uint64_t choose_block_batch_size(const Superblock& superblock) {
  return choose_batch_size(superblock, UnitKind::kBlock, 128, kMaxBlockBatchSize);
}

}  // namespace

SpaceManager::SpaceManager(Volume& volume, SlotTable& table)
    : volume_(volume),
      table_(table),
      groups_(volume, table),
      records_(volume, table),
      blocks_(volume, table, retention_,
              std::min(choose_block_batch_size(volume.superblock) * kMaxBatchesPerPool,
                       kMaxBlockBatchSize)),
      block_batch_size_(choose_block_batch_size(volume.superblock)),
      record_batch_size_(choose_batch_size(volume.superblock, UnitKind::kRecord, 16, 128)),
      tasks_(volume.get_loop()) {
  volume.set_hooks(LockType::kSpace, *this);
}

void SpaceManager::start() {
  tasks_.spawn(run_maintenance());
  tasks_.spawn(run_publisher());
}

void SpaceManager::apply_view() {
  grace_period_.apply_view(volume_.view);
  volume_.log.set_redirection_budget(compute_redirection_budget(*volume_.view, volume_.superblock));
}

void SpaceManager::begin_stop() {
  return_deadline_ = volume_.get_loop().get_time() + kMaxFinalReturnDuration;
}

bool SpaceManager::is_return_overdue() {
  return volume_.get_loop().get_time() >= return_deadline_ &&
         (blocks_.has_unusable_ranges() ||
          blocks_.get_available_count() > block_batch_size_ * kMaxBatchesPerPool);
}

Task<Result<>> SpaceManager::return_surplus_blocks() {
  const uint64_t keep_count = block_batch_size_ * kMaxBatchesPerPool;
  for (bool has_returned = true;
       has_returned && !is_return_overdue() &&
       (blocks_.get_available_count() + blocks_.get_quarantined_count() > keep_count ||
        blocks_.has_unusable_ranges());) {
    const Mutex::Guard refill_guard = co_await refill_mutex_.lock();
    const LockGuard space_guard = CO_TRY(co_await lock_space(LockMode::kProtectedRead));
    if (blocks_.get_quarantined_count() > 0) {
      CO_TRY(co_await volume_.log.checkpoint());
    }
    has_returned = CO_TRY(co_await return_blocks(keep_count, kMaxFragmentCount));
  }
  co_return {};
}

Task<> SpaceManager::wait_for_maintenance() {
  while (is_return_requested_) {
    co_await return_started_.wait();
  }
  const Mutex::Guard refill_guard = co_await refill_mutex_.lock();  // Held during each step.
}

Task<Result<>> SpaceManager::stop() {
  co_await trimmer_.stop();
  // Maintenance holds the mutex while ranges are in transit between a pool and a group.
  const Mutex::Guard refill_guard = co_await refill_mutex_.lock();
  tasks_.cancel_all();
  // Another node can adopt the table next, so no downconversion may be left with units to return.
  const LockGuard space_guard = CO_TRY(co_await lock_space(LockMode::kProtectedRead));
  CO_TRY(co_await volume_.log.checkpoint());  // Ends the reservations of changed nodes and buckets.
  retention_.release_spare_records();
  co_return co_await return_all();
}

void SpaceManager::handle_conflict(LockName /*name*/, LockMode requested_mode) {
  if (requested_mode == LockMode::kExclusive) {
    grace_period_.handle_space_shortage();
  }
}

// A node that finds no free unit takes the space lock in EX, which empties every other pool.
Task<Result<>> SpaceManager::prepare_downconversion(LockName /*name*/, LockMode /*granted_mode*/,
                                                    LockMode target_mode, LockValue& /*value*/) {
  if (target_mode == LockMode::kProtectedRead) {
    co_return {};
  }
  holds_space_lock_ = false;
  CO_TRY(co_await volume_.log.wait_for_capacity());
  handle_recall();
  co_return co_await return_all();
}

void SpaceManager::handle_recall() {
  shortage_expiry_ = volume_.get_loop().get_time() + kShortageDuration;
  recall_started_.notify_all();
  recall_handler_();
}

Task<Result<LockGuard>> SpaceManager::lock_space(LockMode mode) {
  LockGuard guard = CO_TRY(co_await volume_.lock(LockType::kSpace, 0, mode));
  holds_space_lock_ = true;
  co_return guard;
}

Task<Result<Reservation>> SpaceManager::reserve(uint64_t data_block_count, SpacePriority priority) {
  if (std::optional<Reservation> reservation = try_reserve(data_block_count, priority)) {
    return std::move(*reservation);
  }
  return wait_and_reserve(data_block_count + kMetadataBlockCount, priority);
}

std::optional<Reservation> SpaceManager::try_reserve(uint64_t data_block_count,
                                                     SpacePriority priority) {
  const uint64_t count = data_block_count + kMetadataBlockCount;
  if (needs_refill(count, priority) || !can_admit(priority)) {
    return std::nullopt;
  }
  Reservation reservation = blocks_.reserve(count);
  record_demand(UnitKind::kBlock, priority == SpacePriority::kGrowth);
  return reservation;
}

Task<Result<Reservation>> SpaceManager::wait_and_reserve(uint64_t count, SpacePriority priority) {
  // SnapshotCleaner can need the last free blocks to end the backlog, so no reservation waits for
  // it.
  while (is_throttled(priority)) {
    count_probe("fs.retention_throttled");
    co_await retention_.get_backlog_queue().wait();
  }
  while (true) {
    if (needs_refill(count, priority)) {
      const uint64_t headroom = get_headroom(priority);
      awaited_block_count_ += count;
      const ScopeExit end_refill([&] { awaited_block_count_ -= count; });
      const LockGuard space_guard =
          CO_TRY(co_await refill(UnitKind::kBlock, count + headroom, priority));
      if (get_headroom(priority) > headroom) {
        continue;
      }
    }
    // The fragments of many waiting reservations would fill the slot table. A few keep theirs, so
    // that a return of the pool cannot starve all of them.
    if (!blocks_.has_fragmented_reservations() ||
        waiting_reservation_count_ < kMaxWaitingReservationCount) {
      break;
    }
    CO_TRY(co_await wait_for_admission(priority));
    if (!needs_refill(count, priority)) {
      break;
    }
  }
  Reservation reservation = blocks_.reserve(count);
  ++waiting_reservation_count_;
  const ScopeExit end_wait([this] { --waiting_reservation_count_; });
  if (!can_admit(priority)) {
    CO_TRY(co_await wait_until_admitted(priority, HeldSpace::kReservation));
  }
  record_demand(UnitKind::kBlock, priority == SpacePriority::kGrowth);
  co_return reservation;
}

uint64_t SpaceManager::get_headroom(SpacePriority priority) const {
  if (priority == SpacePriority::kPartialRemoval) {
    return kMaxOverwriteCount;
  }
  if (!holds_group_reserve_ || volume_.snapshots.epochs.empty()) {
    return 0;
  }
  if (priority == SpacePriority::kRemoval) {
    return 2 * kSnapshotHeadroom;
  }
  return priority == SpacePriority::kReclaim ? kSnapshotHeadroom : 0;
}

bool SpaceManager::needs_refill(uint64_t count, SpacePriority priority) {
  return !has_units(UnitKind::kBlock, count + get_headroom(priority)) ||
         must_return_reserve(priority);
}

void SpaceManager::record_demand(UnitKind kind, bool is_growth) {
  is_in_demand_[to_index(kind)] |= is_growth;
  if (is_low(kind)) {
    request_maintenance();
  }
}

Task<Result<Reservation>> SpaceManager::reserve_unwritten(uint64_t max_data_block_count,
                                                          UnwrittenBlocks& unwritten) {
  if (unwritten.get_range_count() > 0) {
    co_return co_await reserve(0, SpacePriority::kGrowth);
  }
  if (max_data_block_count > block_batch_size_ &&
      !has_units(UnitKind::kBlock, max_data_block_count + kMetadataBlockCount)) {
    // Before the claim, which can take all other free blocks.
    Reservation reservation = CO_TRY(co_await reserve(0, SpacePriority::kGrowth));
    CO_TRY(co_await claim_unwritten(max_data_block_count, unwritten));
    if (unwritten.get_range_count() > 0) {
      CO_TRY(co_await wait_for_admission(SpacePriority::kGrowth));
      co_return reservation;
    }
  }
  const uint64_t available_count = std::max(blocks_.get_available_count(), kMetadataBlockCount);
  co_return co_await reserve_up_to(std::min(
      max_data_block_count, std::max(block_batch_size_, available_count - kMetadataBlockCount)));
}

Task<Result<>> SpaceManager::claim_unwritten(uint64_t max_count, UnwrittenBlocks& unwritten) {
  const Mutex::Guard refill_guard = co_await refill_mutex_.lock();
  const LockGuard space_guard = CO_TRY(co_await lock_space(LockMode::kProtectedRead));
  CO_TRY(co_await claim_blocks(max_count, /*may_use_reserve=*/false, /*kept_count=*/0, &unwritten));
  co_return {};
}

// Claims few fragments, because many small free ranges would overflow the slot table.
Task<Result<Reservation>> SpaceManager::reserve_up_to(uint64_t max_data_block_count) {
  const uint64_t count = max_data_block_count + kMetadataBlockCount;
  if (!has_units(UnitKind::kBlock, count) && blocks_.get_fragment_count() < kMaxFragmentCount / 4) {
    const Mutex::Guard refill_guard = co_await refill_mutex_.lock();
    const LockGuard space_guard = CO_TRY(co_await lock_space(LockMode::kProtectedRead));
    // A commit for each group would write more than its bitmap.
    for (uint64_t missing_count = std::max(count, block_batch_size_), claimed_count = 1;
         missing_count > 0 && claimed_count > 0; missing_count -= claimed_count) {
      claimed_count = CO_TRY(co_await claim_blocks(missing_count, false));
      if (blocks_.get_returnable_entry_count() >= kMaxFragmentCount / 4) {
        break;
      }
    }
    CO_TRY(co_await volume_.log.commit());
  }
  if (must_return_reserve(SpacePriority::kGrowth)) {
    const LockGuard space_guard =
        CO_TRY(co_await refill(UnitKind::kBlock, 0, SpacePriority::kGrowth));
  }
  const uint64_t available_count = std::max(blocks_.get_available_count(), kMetadataBlockCount + 1);
  co_return co_await reserve(std::min(max_data_block_count, available_count - kMetadataBlockCount),
                             SpacePriority::kGrowth);
}

Task<Result<BorrowedBlocks>> SpaceManager::borrow_blocks(uint64_t data_block_count) {
  const uint64_t count = data_block_count + kOverwriteMetadataCount;
  if (count_missing_spare_records(SpacePriority::kRemoval) > 0) {
    CO_TRY(co_await claim_spare_records(SpacePriority::kRemoval));
  }
  BorrowedBlocks borrowed;
  borrowed.space_guard = CO_TRY(co_await refill(UnitKind::kBlock, count, SpacePriority::kRemoval));
  borrowed.reservation = blocks_.reserve(count - kMetadataBlockCount);
  CO_TRY(co_await wait_until_admitted(SpacePriority::kRemoval, HeldSpace::kSpaceGuard));
  if (count_missing_spare_records(SpacePriority::kReclaim) > 0) {
    borrowed = {};
    co_return co_await borrow_blocks(data_block_count);
  }
  co_return borrowed;
}

Task<Result<bool>> SpaceManager::is_reserve_low() {
  const int64_t free_count = CO_TRY(co_await read_free_block_count());
  co_return std::cmp_less(free_count + static_cast<int64_t>(get_total_reserve(volume_.superblock)),
                          kMaxOverwriteCount + kOverwriteMetadataCount);
}

Task<Result<bool>> SpaceManager::has_ample_space() {
  const TimePoint now = volume_.get_loop().get_time();
  if (!is_probably_full() && now >= ample_hint_expiry_) {
    const int64_t free_count = CO_TRY(co_await read_free_block_count());
    if (std::cmp_greater(free_count,
                         volume_.view->members.size() * kMaxBatchesPerPool * block_batch_size_)) {
      ample_hint_expiry_ = now + kFullHintDuration;
    }
  }
  co_return !is_probably_full() && now < ample_hint_expiry_;
}

Task<Result<>> SpaceManager::limit_fragments(bool is_repeated) {
  if (!is_repeated && blocks_.get_returnable_entry_count() <= kMaxFreedRangeCount) {
    co_return {};
  }
  const Mutex::Guard removal_guard = co_await removal_mutex_.lock();
  for (size_t max_count = kMaxFreedRangeCount;; max_count = kMaxFragmentCount / 2) {
    const Mutex::Guard refill_guard = co_await refill_mutex_.lock();
    if (blocks_.get_returnable_entry_count() <= max_count) {
      co_return {};
    }
    const LockGuard space_guard = CO_TRY(co_await lock_space(LockMode::kProtectedRead));
    if (max_count == kMaxFreedRangeCount) {
      CO_TRY(co_await volume_.log.checkpoint());  // Ends the quarantine.
    }
    const bool has_returned = CO_TRY(
        co_await return_blocks(block_batch_size_ * kMaxBatchesPerPool, kMaxFragmentCount / 2));
    if (!has_returned) {
      co_return {};
    }
  }
}

void SpaceManager::adopt_blocks(OwnedRange range) {
  blocks_.add_claimed(range);
  holds_group_reserve_ = true;
}

Task<Result<>> SpaceManager::wait_for_admission(SpacePriority priority) {
  return can_admit(priority) ? Result<>() : wait_until_admitted(priority);
}

bool SpaceManager::can_admit(SpacePriority priority) const {
  return volume_.log.has_capacity() && holds_space_lock_ && !is_table_congested(priority) &&
         !CancellationFlag::is_any_set() && !is_held(priority) && !is_throttled(priority) &&
         count_missing_spare_records(priority) == 0;
}

Task<Result<>> SpaceManager::wait_until_admitted(SpacePriority priority, HeldSpace held_space) {
  while (true) {
    if (!volume_.log.has_capacity()) {
      CO_TRY(co_await volume_.log.wait_for_capacity());
    } else if (!holds_space_lock_) {
      const LockGuard guard = CO_TRY(co_await lock_space(LockMode::kProtectedRead));
    } else if (is_table_congested(priority)) {
      CO_TRY(co_await wait_for_table_capacity(priority));
    } else if (held_space == HeldSpace::kNone && is_throttled(priority)) {
      count_probe("fs.retention_throttled");
      co_await retention_.get_backlog_queue().wait();
    } else if (held_space != HeldSpace::kSpaceGuard && count_missing_spare_records(priority) > 0) {
      CO_TRY(co_await claim_spare_records(priority));
    } else if (hold_deadline_ && is_held(priority)) {
      count_probe("fs.change_held");
      co_await changes_resumed_.wait_until(*hold_deadline_);
    } else if (priority < SpacePriority::kReclaim && co_await IsCancelled()) {
      co_return make_error(EINTR);
    } else {
      co_return {};
    }
  }
}

Task<Result<RecordClaim>> SpaceManager::claim_record() {
  const auto claim = [this] {
    record_demand(UnitKind::kRecord, /*is_growth=*/true);
    return records_.claim();
  };
  if (has_units(UnitKind::kRecord, 1)) {
    return claim();
  }
  return and_then(refill(UnitKind::kRecord, 1, SpacePriority::kGrowth),
                  [claim](LockGuard /*space_guard*/) { return claim(); });
}

Task<Result<std::vector<RecordClaim>>> SpaceManager::claim_records(size_t count) {
  if (!has_units(UnitKind::kRecord, count)) {
    const LockGuard space_guard = CO_TRY(
        co_await refill(UnitKind::kRecord, count + record_batch_size_, SpacePriority::kGrowth));
  }
  co_return co_await load_claims(records_.claim_last(count));
}

Task<Result<std::vector<RecordClaim>>> SpaceManager::claim_reserved_records(size_t max_count) {
  const Mutex::Guard refill_guard = co_await refill_mutex_.lock();
  const LockGuard space_guard = CO_TRY(co_await lock_space(LockMode::kProtectedRead));
  std::vector<RecordClaim> claims;
  const auto add_claim = [&](OwnedRange record) {
    records_.add(record);
    claims.push_back(std::move(records_.claim_last(1).front()));
  };
  CO_TRY(co_await groups_.claim({.kind = UnitKind::kRecord,
                                 .count = max_count,
                                 .may_use_reserve = true,
                                 .accept_range = add_claim}));
  if (claims.empty()) {
    co_return make_error(ENOSPC);
  }
  co_return co_await load_claims(std::move(claims));
}

Task<Result<>> SpaceManager::return_added_records(size_t count) {
  const Mutex::Guard refill_guard = co_await refill_mutex_.lock();
  const LockGuard space_guard = CO_TRY(co_await lock_space(LockMode::kProtectedRead));
  co_return co_await return_records(records_.get_count() - std::min(count, records_.get_count()));
}

Task<Result<std::vector<RecordClaim>>> SpaceManager::load_claims(std::vector<RecordClaim> claims) {
  std::vector<Task<Result<>>> loads;
  for (RecordClaim& claim : claims) {
    if (!claim.get_sector()) {
      loads.push_back(records_.load_sector(claim));
    }
  }
  CO_TRY(co_await run_all(volume_.get_loop(), std::move(loads)));
  co_return claims;
}

uint64_t SpaceManager::count_units(UnitKind kind) {
  return kind == UnitKind::kBlock ? blocks_.get_available_count() : records_.get_count();
}

bool SpaceManager::has_units(UnitKind kind, uint64_t count) { return count_units(kind) >= count; }

// Otherwise writes would consume what each removal leaves in the pool, until no removal succeeds.
bool SpaceManager::must_return_reserve(SpacePriority priority) const {
  return holds_group_reserve_ && priority == SpacePriority::kGrowth;
}

// The pool stays if the volume has more free blocks than all pools can hold. The lock is in EX so
// that no overwrite frees borrowed blocks afterward.
Task<Result<>> SpaceManager::return_reserve() {
  const int64_t free_count = CO_TRY(co_await read_unclaimed_block_count());
  if (std::cmp_less(free_count,
                    blocks_.get_available_count() + blocks_.get_quarantined_count() +
                        (volume_.view->members.size() * kMaxBatchesPerPool * block_batch_size_))) {
    const LockGuard space_guard = CO_TRY(co_await lock_space(LockMode::kExclusive));
    CO_TRY(co_await return_all());
  }
  holds_group_reserve_ = false;
  co_return {};
}

// On success, `count` units are available until the caller next suspends. Returns a guard of the
// space lock.
Task<Result<LockGuard>> SpaceManager::refill(UnitKind kind, uint64_t count,
                                             SpacePriority priority) {
  const TimePoint borrow_deadline =
      volume_.get_loop().get_time() +
      (volume_.view->quarantine.is_empty() ? kBorrowTimeout : kQuarantineBorrowTimeout);
  std::optional<TimePoint> deadline;
  while (true) {
    Result<LockGuard> guard = co_await try_refill(kind, count, priority);
    if (guard || guard.error().code != ENOSPC) {
      co_return guard;
    }
    const WaitLedger::Entry wait = add_remote_wait(volume_);
    if (priority >= SpacePriority::kRemoval && volume_.get_loop().get_time() < borrow_deadline) {
      const int64_t free_count = CO_TRY(co_await read_free_block_count());
      if (std::cmp_greater_equal(
              free_count + static_cast<int64_t>(get_total_reserve(volume_.superblock)), count)) {
        count_probe("fs.reserve_awaited");
        co_await sleep_for(volume_.get_loop(), kBorrowRetryInterval);
        continue;
      }
    }
    if (!co_await wait_for_recovered_space(deadline)) {
      co_return guard;
    }
  }
}

// The pool of a failed node is usable only after its adoption, and the space of orphans only after
// the grace period.
Task<bool> SpaceManager::wait_for_recovered_space(std::optional<TimePoint>& deadline) {
  grace_period_.handle_space_shortage();
  const TimePoint now = volume_.get_loop().get_time();
  const TimePoint end_time = now - grace_period_.get_time_since_end();
  deadline = deadline.value_or(end_time + kReclaimDuration);
  if (now < end_time + kAdoptionTimeout) {
    const Result<UsedUnits> used = co_await usage_.read_units();
    if (used && used->has_unadopted_slot) {
      deadline = now + kReclaimDuration;
    }
  }
  if (now >= *deadline) {
    co_return false;
  }
  co_await sleep_for(volume_.get_loop(), kRecoveryRetryInterval);
  co_return true;
}

Task<Result<LockGuard>> SpaceManager::try_refill(UnitKind kind, uint64_t count,
                                                 SpacePriority priority) {
  const uint64_t earlier_recall_count = recall_count_;
  const Mutex::Guard refill_guard = co_await refill_mutex_.lock();
  // One recall answers all calls that were waiting for it. Removals queue behind them.
  FailedRecall& failed_recall = failed_recalls_[to_index(kind)];
  if (priority == SpacePriority::kGrowth && failed_recall.number > earlier_recall_count &&
      count > failed_recall.available_count) {
    co_return make_error(ENOSPC);
  }
  if (must_return_reserve(priority)) {
    CO_TRY(co_await return_reserve());
  }
  const bool may_use_reserve = priority != SpacePriority::kGrowth;
  for (const LockMode mode : {LockMode::kProtectedRead, LockMode::kExclusive}) {
    LockGuard space_guard = CO_TRY(co_await lock_space(mode));
    if (mode == LockMode::kExclusive) {
      count_probe("fs.space_recalled");
      ++recall_count_;
      CO_TRY(co_await volume_.log.wait_for_capacity());
      handle_recall();
    }
    // A failure withholds the pools, so together they must leave enough for a removal.
    const uint64_t kept_count = mode == LockMode::kExclusive ? 0 : kMetadataBlockCount;
    bool is_available = CO_TRY(co_await claim_until_available(
        kind, count, may_use_reserve && holds_group_reserve_, kept_count));
    // The commit also ends the reservations of changed buckets and extent nodes.
    if (!is_available && (blocks_.get_quarantined_count() > 0 || mode == LockMode::kExclusive)) {
      CO_TRY(co_await volume_.log.checkpoint());
      while (kind == UnitKind::kBlock && !has_units(kind, count) && blocks_.has_settled_ranges()) {
        CO_TRY(co_await volume_.log.wait_for_capacity());
      }
      is_available = has_units(kind, count);
    }
    while (!is_available && kind == UnitKind::kBlock && blocks_.has_unusable_ranges()) {
      CO_TRY(co_await return_blocks(UINT64_MAX, SIZE_MAX));
      is_available = CO_TRY(co_await claim_until_available(
          kind, count, may_use_reserve && holds_group_reserve_, kept_count));
    }
    if (!is_available && may_use_reserve) {
      count_probe("fs.group_reserve_used");
      shortage_expiry_ = volume_.get_loop().get_time() + kShortageDuration;
      holds_group_reserve_ = true;
      is_available = CO_TRY(co_await claim_until_available(kind, count, true, kept_count));
    }
    if (is_available) {
      co_return space_guard;
    }
  }
  if (priority == SpacePriority::kGrowth) {
    failed_recall = {recall_count_, count_units(kind)};
  }
  if (kind == UnitKind::kBlock) {
    full_hint_expiry_ = volume_.get_loop().get_time() + kFullHintDuration;
  }
  co_return make_error(ENOSPC);
}

Task<Result<bool>> SpaceManager::claim_until_available(UnitKind kind, uint64_t count,
                                                       bool may_use_reserve, uint64_t kept_count) {
  while (!has_units(kind, count)) {
    Result<uint64_t> result;
    if (kind == UnitKind::kBlock) {
      result = co_await claim_blocks(
          may_use_reserve ? count - count_units(kind)
                          : std::max({count, block_batch_size_,
                                      std::min(awaited_block_count_, kMaxBlockBatchSize)}),
          may_use_reserve, kept_count);
      if (result.value_or(0) > 0) {
        CO_TRY(co_await volume_.log.commit());
      }
    } else {
      std::vector<OwnedRange> records;
      result = co_await groups_.claim(
          {.kind = kind,
           .count = std::max(count - records_.get_count(), record_batch_size_),
           .accept_range = [&records](OwnedRange range) { records.push_back(range); }});
      co_await records_.load_and_add(std::move(records));
    }
    const uint64_t claimed_count = CO_TRY(std::move(result));
    if (claimed_count == 0) {
      co_return has_units(kind, count);
    }
  }
  co_return true;
}

// Copy-on-write takes a block from the reserve of one group and frees one in another. Growth would
// drain the reserve through such blocks, unless it also respected the total of the volume.
Task<Result<uint64_t>> SpaceManager::claim_blocks(uint64_t count, bool may_use_reserve,
                                                  uint64_t kept_count, UnwrittenBlocks* unwritten) {
  if (!may_use_reserve && (volume_.get_loop().get_time() >= next_usage_check_ ||
                           grace_period_.get_claimed_block_count() > 0)) {
    const int64_t free_count = CO_TRY(co_await read_unclaimed_block_count());
    const auto pool_count =
        static_cast<int64_t>(blocks_.get_available_count() + blocks_.get_quarantined_count());
    count = std::min<uint64_t>(count, std::max<int64_t>(free_count - pool_count, 0));
    if (std::cmp_greater(free_count, count + get_unreserved_block_count(volume_.superblock) / 16)) {
      next_usage_check_ = volume_.get_loop().get_time() + kUsageCheckInterval;
    }
  }
  if (count == 0) {
    co_return 0;
  }
  Result<uint64_t> claimed_count = co_await groups_.claim(
      {.count = count,
       .may_use_reserve = may_use_reserve,
       .kept_count = kept_count,
       .max_range_count = unwritten != nullptr ? kMaxFragmentCount / 4 : SIZE_MAX,
       .accept_range = [&](OwnedRange range) {
         unwritten != nullptr ? unwritten->add_claimed(range) : blocks_.add_claimed(range);
       }});
  if (claimed_count.value_or(0) < count) {
    next_usage_check_ = TimePoint::min();
  }
  co_return claimed_count;
}

// The result is negative while the reserve is in use. With a damaged slot header the usage is
// unknown, and only the groups limit growth.
Task<Result<int64_t>> SpaceManager::read_free_block_count() {
  const Result<UsedUnits> used = co_await usage_.read_units();
  if (!used && used.error().code != kErrorCorrupt) {
    co_return Failure(used.error());
  }
  co_return static_cast<int64_t>(get_unreserved_block_count(volume_.superblock)) -
      used.value_or(UsedUnits()).block_count;
}

Task<Result<int64_t>> SpaceManager::read_unclaimed_block_count() {
  const int64_t free_count = CO_TRY(co_await read_free_block_count());
  uint64_t claimed_count = grace_period_.get_claimed_block_count();
  if (claimed_count > 0) {  // Withheld blocks count as free, but cannot serve a claim.
    const BlockNumber first = volume_.superblock.get_group_offset(0) / kBlockSize;
    claimed_count += count_withheld_blocks(volume_.view->quarantine, first,
                                           (volume_.superblock.volume_size / kBlockSize) - first);
  }
  co_return free_count - static_cast<int64_t>(claimed_count);
}

Task<Result<bool>> SpaceManager::return_blocks(uint64_t keep_count, size_t max_fragment_count) {
  CO_TRY(co_await volume_.log.wait_for_capacity());
  std::vector<OwnedRange> ranges = blocks_.withdraw(keep_count, max_fragment_count);
  if (ranges.empty()) {
    ranges = blocks_.withdraw_unusable();
  }
  CO_TRY(co_await groups_.release(UnitKind::kBlock, ranges,
                                  [this](OwnedRange range) { blocks_.add(range); }));
  co_return !ranges.empty();
}

Task<Result<>> SpaceManager::return_records(size_t keep_count) {
  // The next owner of a record continues from the version at home.
  std::vector<OwnedRange> records = records_.withdraw(keep_count);
  std::vector<uint64_t> offsets;
  offsets.reserve(records.size());
  for (const OwnedRange& record : records) {
    offsets.push_back(volume_.superblock.get_record_offset(record.first));
  }
  CO_TRY(co_await volume_.log.flush_sectors(std::move(offsets)));
  // Otherwise a large removal would fill the lock cache with the locks of free records.
  for (const OwnedRange& record : records) {
    for (const LockType type : {LockType::kOpen, LockType::kInode}) {
      volume_.locks.release_when_idle(make_lock_name(type, record.first));
    }
  }
  co_return co_await groups_.release(UnitKind::kRecord, records,
                                     [this](OwnedRange record) { records_.add(record); });
}

Task<Result<>> SpaceManager::return_all() {
  if (blocks_.get_quarantined_count() > 0) {
    CO_TRY(co_await volume_.log.checkpoint());
  }
  for (bool has_returned = true; has_returned && !is_return_overdue();) {
    has_returned = CO_TRY(co_await return_blocks(0, 0));
  }
  CO_TRY(co_await return_records(0));
  // Other nodes find free units through the group headers at home.
  co_return co_await volume_.log.checkpoint();
}

bool SpaceManager::is_table_congested(SpacePriority priority) const {
  return table_.get_header().entry_count > get_max_entry_count(table_, priority);
}

Result<> SpaceManager::check_retention_capacity() const {
  return check_stalled_entries(retention_, get_max_entry_count(table_, SpacePriority::kGrowth) / 2);
}

Task<Result<>> SpaceManager::wait_for_table_capacity(SpacePriority priority) {
  count_probe("fs.slot_table_congested");
  const WaitLedger::Entry wait = add_remote_wait(volume_);  // Other nodes can hold the orphans.
  const TimePoint start_time = volume_.get_loop().get_time();
  while (is_table_congested(priority)) {
    // No wait ends the congestion of a full volume, and the caller can hold locks.
    if (priority != SpacePriority::kSystem) {
      CO_TRY(
          check_stalled_entries(retention_, get_max_entry_count(table_, SpacePriority::kGrowth)));
    }
    // A congestion that a return of the pool will end is no reason for ENOSPC.
    const bool is_transient =
        table_.get_header().entry_count <=
        get_max_entry_count(table_, priority) + blocks_.get_returnable_entry_count();
    if (volume_.get_loop().get_time() - start_time >
        (is_transient ? kMaxCongestionDuration : get_table_limit(priority).timeout)) {
      co_return make_error(ENOSPC, "the table of slot {} is full: {} unlinked files are still open",
                           volume_.slot, table_.get_header().entry_count);
    }
    // A return that ran beside a refill would undo each step of it, and neither would ever end.
    is_return_requested_ = true;
    request_maintenance();
    co_await sleep_for(volume_.get_loop(), 10ms);
  }
  co_return {};
}

bool SpaceManager::is_low(UnitKind kind) {
  const uint64_t batch_size = kind == UnitKind::kBlock ? block_batch_size_ : record_batch_size_;
  return is_in_demand_[to_index(kind)] && !has_units(kind, batch_size / 2);
}

bool SpaceManager::has_surplus() {
  return blocks_.get_available_count() >
             (block_batch_size_ * kMaxBatchesPerPool) + awaited_block_count_ ||
         (blocks_.get_fragment_count() > kMaxFragmentCount && blocks_.get_available_count() > 0) ||
         blocks_.has_unusable_ranges() ||
         records_.get_count() > record_batch_size_ * kMaxBatchesPerPool;
}

// A node that runs out of space recalls only the pools of the holders of the space lock.
bool SpaceManager::has_unlocked_units() {
  return !holds_space_lock_ && (has_units(UnitKind::kBlock, 1) || has_units(UnitKind::kRecord, 1));
}

Task<Result<>> SpaceManager::balance_pools() {
  const Mutex::Guard refill_guard = co_await refill_mutex_.lock();
  const LockGuard space_guard = CO_TRY(co_await lock_space(LockMode::kProtectedRead));
  if (std::exchange(is_return_requested_, false)) {
    return_started_.notify_all();
    is_in_demand_ = {};
    co_return co_await return_all();
  }
  if (volume_.background_gate.is_closed()) {
    co_return {};
  }
  if (has_surplus()) {
    CO_TRY(
        co_await return_blocks(block_batch_size_ * kMaxBatchesPerPool / 2, kMaxFragmentCount / 2));
    CO_TRY(co_await return_records(record_batch_size_ * kMaxBatchesPerPool / 2));
  }
  for (const UnitKind kind : {UnitKind::kBlock, UnitKind::kRecord}) {
    if (is_low(kind)) {
      is_in_demand_[to_index(kind)] = false;
      const uint64_t batch_size = kind == UnitKind::kBlock ? block_batch_size_ : record_batch_size_;
      const bool is_available = CO_TRY(co_await claim_until_available(kind, batch_size / 2, false));
      if (!is_available) {
        co_return make_error(ENOSPC);
      }
    }
  }
  co_return {};
}

// During a freeze it does only what a call can wait for: a requested return, and the space lock.
Task<> SpaceManager::run_maintenance() {
  const BackgroundGate& gate = volume_.background_gate;
  while (true) {
    if ((!gate.is_closed() &&
         (is_low(UnitKind::kBlock) || is_low(UnitKind::kRecord) || has_surplus())) ||
        has_unlocked_units() || is_return_requested_) {
      if (const Result<> result = co_await balance_pools(); !result) {
        if (result.error().code != ENOSPC && result.error().code != kErrorFenced) {
          log_error("cannot balance the space pools: {}", result.error().to_string());
        }
        co_await sleep_for(volume_.get_loop(), 1s);
      }
    } else if (is_short_of_space() &&
               (has_units(UnitKind::kBlock, 1) || blocks_.get_quarantined_count() > 0)) {
      // A failure of this node would withhold what may be the last free blocks.
      const bool is_active =
          co_await maintenance_wakeup_.wait_until(volume_.get_loop().get_time() + kIdlePoolTimeout);
      is_return_requested_ |= !is_active && !gate.is_closed();
    } else if (blocks_.get_quarantined_count() > 0) {
      co_await maintenance_wakeup_.wait_until(volume_.get_loop().get_time() + 500ms);
    } else {
      co_await maintenance_wakeup_.wait();
    }
  }
}

void SpaceManager::record_idle_moment() {
  volume_.log.advance_periodic_commit(kMaxIdleAdvance);
  if (publication_time_ <= volume_.get_loop().get_time() + kMaxIdleAdvance) {
    publication_advanced_.notify_all();
  }
}

// A usage that was true within the interval is recent enough, so scratch files cause no write.
Task<> SpaceManager::run_publisher() {
  for (Result<> result; result;) {
    co_await table_.wait_for_header_change();
    publication_time_ = table_.get_usage_match_time() + kPublishInterval;
    co_await publication_advanced_.wait_until(publication_time_);
    request_maintenance();  // Whatever frees space also changes the header.
    if (table_.get_usage_match_time() + kPublishInterval <=
        volume_.get_loop().get_time() + kMaxIdleAdvance) {
      result = co_await table_.flush_header();
    }
  }
}

Task<Result<SpaceUsage>> SpaceManager::get_usage() {
  co_return make_space_usage(volume_.superblock, CO_TRY(co_await usage_.read_units()));
}

Task<Result<SpaceUsage>> SpaceManager::get_recent_usage() {
  co_return make_space_usage(volume_.superblock, CO_TRY(co_await usage_.read_recent_units()));
}

SpaceUsage SpaceManager::make_space_usage(const Superblock& superblock,
                                          const UsedUnits& used_units) {
  const auto subtract_clamped = [](uint64_t total, int64_t used) {
    return total - std::min(total, static_cast<uint64_t>(std::max<int64_t>(used, 0)));
  };
  // Every reservation includes the metadata blocks, so data cannot use them.
  const uint64_t total_blocks = get_unreserved_block_count(superblock) - kMetadataBlockCount;
  const uint64_t total_records =
      ((superblock.records_per_group - superblock.get_group_record_reserve()) *
       superblock.group_count) -
      1;
  return SpaceUsage{.block_size = kBlockSize,
                    .total_blocks = total_blocks,
                    .free_blocks = subtract_clamped(total_blocks, used_units.block_count),
                    .total_inodes = total_records,
                    .free_inodes = subtract_clamped(total_records, used_units.record_count)};
}

Task<Result<>> SpaceManager::check_free_space(uint64_t block_count) {
  SpaceUsage usage = CO_TRY(co_await get_usage());
  if (usage.free_blocks >= block_count && grace_period_.is_active(GraceKind::kFailure) &&
      grace_period_.is_active(GraceKind::kRevocable)) {
    co_return {};  // The recall would end the period.
  }
  for (std::optional<TimePoint> deadline; usage.free_blocks / 2 < block_count;) {
    {
      // The usage lags in both directions, until the recall makes every node publish it.
      const Mutex::Guard refill_guard = co_await refill_mutex_.lock();
      const LockGuard space_guard = CO_TRY(co_await lock_space(LockMode::kExclusive));
      usage = CO_TRY(co_await get_usage());
    }
    if (usage.free_blocks >= block_count) {
      break;
    }
    if (!co_await wait_for_recovered_space(deadline)) {
      co_return make_error(ENOSPC);
    }
  }
  co_return {};
}

}  // namespace rollfs
