#include "fs/space/slot_adopter.h"

#include "base/log.h"
#include "base/probe.h"
#include "runtime/combinators.h"
#include "wal/log_headers.h"

namespace rollfs {
namespace {

constexpr size_t kEntriesPerTransaction = 256;
constexpr Duration kRetryInterval = 250ms;
// No slot has this number. A stopping member holds the lock in PR from before its last attempt to
// free its orphans until it has released its slot. The next one to stop waits for that with EX.
constexpr uint64_t kStopLockNumber = uint64_t{1} << 16U;
// A member holds this lock in PR until its stop, so only the last one to stop can get EX.
constexpr uint64_t kRunningLockNumber = kStopLockNumber + 1;
constexpr Duration kStopLockTimeout = 20s;
constexpr Duration kReleasePollInterval = 10ms;
constexpr Duration kLogCloseTimeout = 10s;
constexpr Duration kDrainIdleTimeout = 100ms;
constexpr StateSection kExcessOrphanSection{"fs.excess_orphans"};

bool holds_slot_lock(const Volume& volume, uint64_t number) {
  return volume.locks.inspect_lock(make_lock_name(LockType::kSlot, number))
      .holders.contains(volume.get_node_id());
}

Task<Result<>> wait_for_closed_log(const Volume& volume, SlotIndex slot) {
  while (true) {
    const StoredLogHeader stored =
        CO_TRY(co_await read_log_header({volume.get_loop(), volume.disk, volume.superblock, slot}));
    if (stored.header.log_id == LogHeader::kClosed) {
      co_return {};
    }
    co_await sleep_for(volume.get_loop(), kReleasePollInterval);
  }
}

}  // namespace

SlotAdopter::SlotAdopter(Volume& volume, SlotTable& table, SpaceManager& space,
                         OrphanReclaimer& orphans, PendingNames& pending_names,
                         DirectoryTerms& terms, QuotaManager& quotas)
    : volume_(volume),
      table_(table),
      space_(space),
      orphans_(orphans),
      pending_names_(pending_names),
      terms_(terms),
      quotas_(quotas),
      tasks_(volume.get_loop()) {
  volume.set_hooks(LockType::kSlot, *this);
}

Task<Result<>> SlotAdopter::prepare_downconversion(LockName name, LockMode /*granted_mode*/,
                                                   LockMode /*target_mode*/, LockValue& /*value*/) {
  if (name.number == kRunningLockNumber) {
    co_return {};
  }
  if (name.number != kStopLockNumber) {
    co_return co_await volume_.log.checkpoint();
  }
  // The next holder tries the lock of this slot only once.
  while (!own_slot_guard_ && holds_slot_lock(volume_, volume_.slot)) {
    co_await sleep_for(volume_.get_loop(), kReleasePollInterval);
  }
  co_return {};
}

Task<Result<>> SlotAdopter::start() {
  own_slot_guard_ =
      CO_TRY(co_await volume_.lock(LockType::kSlot, volume_.slot, LockMode::kExclusive));
  CO_TRY(co_await table_.load());
  for (const TablePosition position : table_.list_positions()) {
    CO_TRY(co_await volume_.log.wait_for_capacity());
    take_entry(position);
  }
  quotas_.start();
  CO_TRY(co_await terms_.adopt_tallies(table_));
  terms_.start(pending_names_.get_adoption_barrier());
  CO_TRY(co_await pending_names_.adopt_names(table_));
  extender_.start();
  tasks_.spawn(run());
  tasks_.spawn(acquire_running_lock());
  co_return {};
}

void SlotAdopter::take_entry(TablePosition position) {
  const SlotEntry entry = table_.get_entry(position);
  if (entry.kind == SlotEntryKind::kFreeBlocks || entry.kind == SlotEntryKind::kSurplusBlocks) {
    space_.adopt_blocks({entry.number, entry.detail, position});
  } else if (entry.kind == SlotEntryKind::kFreeRecord) {
    space_.get_records().add({entry.number, 1, position});
    pending_names_.claim_spare_records();
  } else if (entry.kind == SlotEntryKind::kOrphan || entry.kind == SlotEntryKind::kTruncation) {
    orphans_.adopt(position);
  } else if (entry.kind == SlotEntryKind::kQuota) {
    quotas_.get_ledger().adopt_entry(position);
  } else if (is_retention_kind(entry.kind)) {
    space_.get_retention().adopt_entry(position);
  } else if (entry.kind == SlotEntryKind::kWriteTarget) {
    table_.erase(position);
  }
}

void SlotAdopter::handle_view_change() {
  space_.apply_view();
  vacant_slots_.apply_view(*volume_.view, volume_.slot);
  is_scan_due_ = true;
  view_changed_.notify_all();
}

size_t SlotAdopter::count_excess_orphans() {
  const std::set<RecordNumber> candidates = std::exchange(excess_orphans_, {});
  for (const TablePosition position : table_.list_positions()) {
    const SlotEntry& entry = table_.get_entry(position);
    if (entry.kind == SlotEntryKind::kOrphan && candidates.contains(entry.number)) {
      excess_orphans_.insert(entry.number);
    }
  }
  return excess_orphans_.size();
}

// Each share moves in one step. A grant that was returned without its delta would be spent twice.
Task<Result<>> SlotAdopter::adopt_quota_shares(SlotTable& source) {
  std::map<QuotaKey, std::vector<TablePosition>> shares;
  for (const TablePosition position : source.list_positions()) {
    if (const std::optional<QuotaCounter> counter =
            decode_quota_counter(source.get_entry(position))) {
      shares[counter->key].push_back(position);
    }
  }
  for (const auto& [key, positions] : shares) {
    CO_TRY(co_await space_.wait_for_admission(SpacePriority::kUnversioned));
    for (const TablePosition position : positions) {
      take_entry(table_.insert(source.get_entry(position)));
      source.erase(position);
    }
    source.serialize_all();
  }
  co_return {};
}

// Moves the entries into this node's table, so that the slot is free for the next member at once.
Task<Result<>> SlotAdopter::adopt_slot(SlotIndex slot) {
  count_probe("fs.slot_checked");
  const bool was_occupied = volume_.view->find_member_in_slot(slot) != nullptr;
  const Result<SectorPtr> sector =
      co_await volume_.log.load_sector(volume_.superblock.get_slot_header_offset(slot));
  // SlotTable::load() repairs or reports a header that cannot be read.
  const Result<SlotHeader> header =
      decode_slot_header(sector ? (*sector)->get_content() : Metadata{}, volume_.superblock);
  if (header && header->entry_count == 0 && header->cached_block_count == 0) {
    co_return {};
  }
  // A new member of the slot holds the lock for as long as it stays, so this must not wait.
  const LockGuard guard = CO_TRY(
      co_await volume_.lock(LockType::kSlot, slot, LockMode::kExclusive, LockQueueing::kTry));
  volume_.locks.release_when_idle(make_lock_name(LockType::kSlot, slot));
  // A stopping member can change its table after it has released that lock.
  if (was_occupied) {
    CO_TRY(co_await run_with_timeout(volume_.get_loop(), kLogCloseTimeout,
                                     wait_for_closed_log(volume_, slot)));
  }
  SlotTable source(volume_, slot);
  Result<> result = co_await source.load();
  source.serialize_all();
  if (result) {
    result = co_await terms_.adopt_tallies(source);
  }
  if (result) {
    result = co_await pending_names_.adopt_names(source);
  }
  if (!result && result.error().code == kErrorCorrupt &&
      source.get_header().pending_name_incarnation != 0) {
    source.modify_header().pending_name_incarnation = AdoptionBarrier::kUnreadableNames;
    CO_TRY(co_await source.flush_header());
  }
  CO_TRY(result);
  CO_TRY(co_await adopt_quota_shares(source));
  // In descending order, an extension is empty when its own entry moves, so its record is free.
  std::vector<TablePosition> positions = source.list_positions();
  std::ranges::reverse(positions);
  for (size_t begin = 0; begin < positions.size(); begin += kEntriesPerTransaction) {
    CO_TRY(co_await space_.wait_for_admission(SpacePriority::kUnversioned));
    // Adopted orphans must stay below the half of the table at which this node's own calls fail.
    // Close to it, a batch therefore waits for the reclaim of the previous one.
    const bool is_excess = table_.get_header().entry_count > table_.get_capacity() * 7 / 16;
    if (is_excess && count_excess_orphans() >= kEntriesPerTransaction) {
      count_probe("fs.adoption_deferred");
      co_return make_error(ENOSPC, "the table of slot {} has no room for {} entries of slot {}",
                           volume_.slot, positions.size() - begin, slot);
    }
    const size_t end = std::min(begin + kEntriesPerTransaction, positions.size());
    for (size_t index = begin; index < end; ++index) {
      SlotEntry entry = source.get_entry(positions[index]);
      if (entry.kind == SlotEntryKind::kExtension) {
        entry.kind = SlotEntryKind::kFreeRecord;
      }
      if (is_excess && entry.kind == SlotEntryKind::kOrphan) {
        excess_orphans_.insert(entry.number);
      }
      take_entry(table_.insert(entry));
      source.erase(positions[index]);
    }
    source.serialize_all();
  }
  log_info("adopted {} entries from the table of slot {}", positions.size(), slot);
  co_return {};
}

// The slot lock arbitrates between the adopters of different views.
Task<Result<>> SlotAdopter::adopt_assigned_slots() {
  Result<> first_error;
  for (const SlotIndex slot : vacant_slots_.take_due_slots()) {
    const Result<> result = co_await adopt_slot(slot);
    if (!result) {
      vacant_slots_.repeat_check(slot);
    }
    if (!result && result.error().code == kErrorCorrupt) {
      log_error("cannot adopt slot {}; run fsck: {}", slot, result.error().to_string());
    } else if (first_error) {
      first_error = result;
    }
  }
  co_return first_error;
}

// A node notices a restored disk by the entries of its own log. This one stands for the changes in
// the log of a member that has left.
void SlotAdopter::log_departure() {
  if (volume_.background_gate.is_closed()) {
    return;
  }
  const View& view = *volume_.view;
  const std::vector<NodeId> previous_ids = std::exchange(member_ids_, view.get_member_ids());
  if (view.coordinator.slot == volume_.slot && !std::ranges::includes(member_ids_, previous_ids)) {
    volume_.log.rewrite_retained_sector(volume_.superblock.get_slot_header_offset(volume_.slot));
  }
}

Task<> SlotAdopter::run() {
  while (true) {
    while (!std::exchange(is_scan_due_, false)) {
      co_await view_changed_.wait();
    }
    Mutex::Guard guard = co_await scan_mutex_.lock();
    log_departure();
    if (const Result<> result = co_await adopt_assigned_slots(); !result) {
      guard.reset();
      is_scan_due_ = true;
      co_await view_changed_.wait_until(volume_.get_loop().get_time() + kRetryInterval);
    }
  }
}

// Without the lock, this member only causes further scans.
Task<> SlotAdopter::acquire_running_lock() {
  if (Result<LockGuard> guard =
          co_await volume_.lock(LockType::kSlot, kRunningLockNumber, LockMode::kProtectedRead)) {
    running_guard_ = std::move(*guard);
  }
}

// Fails with EAGAIN if another member will scan all slots after this call has begun. The master
// gets each release before the request of its sender, so it grants the last request.
Task<Result<>> SlotAdopter::check_last_to_stop() {
  const LockName name = make_lock_name(LockType::kSlot, kRunningLockNumber);
  running_guard_ = {};
  volume_.locks.release_when_idle(name);
  while (holds_slot_lock(volume_, kRunningLockNumber)) {
    co_await sleep_for(volume_.get_loop(), 1ms);
  }
  const LockGuard guard = CO_TRY(co_await volume_.lock(LockType::kSlot, kRunningLockNumber,
                                                       LockMode::kExclusive, LockQueueing::kTry));
  volume_.locks.release_when_idle(name);
  co_return {};
}

Task<Result<>> SlotAdopter::adopt_unlocked_slots() {
  const auto acquire_stop_lock = [this](LockMode mode) {
    return run_with_timeout(volume_.get_loop(), kStopLockTimeout,
                            volume_.lock(LockType::kSlot, kStopLockNumber, mode));
  };
  Result<> first_error;
  if (const Result<LockGuard> guard = co_await acquire_stop_lock(LockMode::kExclusive); !guard) {
    first_error = Failure(guard.error());
  }
  const Result<> is_last =
      co_await run_with_timeout(volume_.get_loop(), kStopLockTimeout, check_last_to_stop());
  // A failed member keeps the lock, and scans nothing.
  const bool needs_scan =
      is_last || is_last.error().code != EAGAIN || volume_.view->has_unreachable_node();
  for (SlotIndex slot = 0; needs_scan && slot < volume_.view->used_slot_count; ++slot) {
    const bool is_recovering = std::ranges::any_of(
        volume_.view->recoveries,
        [slot](const PendingRecovery& recovery) { return recovery.id.slot == slot; });
    if (slot == volume_.slot || is_recovering) {
      continue;
    }
    const Result<> result = co_await adopt_slot(slot);
    if (first_error && !result && result.error().code != EAGAIN) {
      first_error = result;
    }
  }
  if (orphans_.get_orphan_count() > 0) {
    stop_guard_ = CO_TRY(co_await acquire_stop_lock(LockMode::kProtectedRead));
  }
  co_return first_error;
}

void SlotAdopter::release_own_slot() {
  own_slot_guard_ = {};
  stop_guard_ = {};
}

void SlotAdopter::save_state(StateWriter& writer) const {
  if (!excess_orphans_.empty()) {
    writer.write_section(kExcessOrphanSection, [&] { writer.write(excess_orphans_); });
  }
}

void SlotAdopter::restore_state(StateReader& reader) {
  reader.read_section(kExcessOrphanSection, [&] { reader.read_into(excess_orphans_); });
}

Task<> SlotAdopter::stop() {
  space_.begin_stop();
  // This can take long, and the other members rely on the scan for as long as this one is in the
  // view.
  co_await orphans_.drain_orphans(kDrainIdleTimeout);
  std::ignore = co_await space_.return_surplus_blocks();  // SpaceManager::stop() repeats it.
  co_await extender_.stop();
  const Mutex::Guard guard = co_await scan_mutex_.lock();
  tasks_.cancel_all();
  if (const Result<> result = co_await adopt_unlocked_slots(); !result) {
    log_info("leaving a slot table to the next member: {}", result.error().to_string());
  }
}

}  // namespace rollfs
