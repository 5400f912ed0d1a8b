#include "fs/space/slot_adopter.h"

#include "base/log.h"
#include "base/probe.h"

namespace rollfs {
namespace {

constexpr size_t kEntriesPerTransaction = 256;
constexpr Duration kRetryInterval = 250ms;

}  // namespace

SlotAdopter::SlotAdopter(Volume& volume, SlotTable& table, SpaceManager& space,
                         OrphanReclaimer& orphans, PendingNames& pending_names)
    : volume_(volume),
      table_(table),
      space_(space),
      orphans_(orphans),
      pending_names_(pending_names),
      tasks_(volume.get_loop()) {
  volume.set_hooks(LockType::kSlot, *this);
}

Task<Result<>> SlotAdopter::prepare_downconversion(LockName /*name*/, LockMode /*granted_mode*/,
                                                   LockMode /*target_mode*/, LockValue& /*value*/) {
  return volume_.log.checkpoint();
}

Task<Result<>> SlotAdopter::start() {
  own_slot_guard_ =
      CO_TRY(co_await volume_.lock(LockType::kSlot, volume_.slot, LockMode::kExclusive));
  CO_TRY(co_await table_.load());
  for (const TablePosition position : table_.list_positions()) {
    CO_TRY(co_await volume_.log.wait_for_capacity());
    take_entry(position);
  }
  CO_TRY(co_await pending_names_.adopt_names(table_));
  extender_.start();
  tasks_.spawn(run());
  co_return {};
}

void SlotAdopter::take_entry(TablePosition position) {
  const SlotEntry entry = table_.get_entry(position);
  if (entry.kind == SlotEntryKind::kFreeBlocks) {
    space_.adopt_blocks({entry.number, entry.detail, position});
  } else if (entry.kind == SlotEntryKind::kFreeRecord) {
    space_.get_records().add({entry.number, 1, position});
  } else if (entry.kind == SlotEntryKind::kOrphan || entry.kind == SlotEntryKind::kTruncation) {
    orphans_.adopt(position);
  }
}

void SlotAdopter::handle_view_change() {
  space_.get_grace_period().apply_view(volume_.view);
  is_scan_due_ = true;
  view_changed_.notify_all();
}

// Every vacant slot has one adopter in each view. The slot lock arbitrates between views.
std::vector<SlotIndex> SlotAdopter::list_assigned_slots() const {
  const View& view = *volume_.view;
  std::vector<bool> is_occupied(volume_.superblock.slot_count);
  for (const Member& member : view.members) {
    is_occupied[member.id.slot] = true;
  }
  for (const PendingRecovery& recovery : view.recoveries) {
    is_occupied[recovery.id.slot] = true;
  }
  std::vector<SlotIndex> slots;
  for (SlotIndex slot = 0; slot < view.used_slot_count && !view.members.empty(); ++slot) {
    if (!is_occupied[slot] && view.members[slot % view.members.size()].id.slot == volume_.slot) {
      slots.push_back(slot);
    }
  }
  return slots;
}

// Moves the entries into this node's table, so that the slot is free for the next member at once.
Task<Result<>> SlotAdopter::adopt_slot(SlotIndex slot) {
  const SectorPtr sector =
      CO_TRY(co_await volume_.log.load_sector(volume_.superblock.get_slot_header_offset(slot)));
  const SlotHeader header = CO_TRY(decode_slot_header(sector->get_content(), volume_.superblock));
  if (header.entry_count == 0 && header.cached_block_count == 0) {
    co_return {};
  }
  // A new member of the slot holds the lock for as long as it stays, so this must not wait.
  const LockGuard guard = CO_TRY(
      co_await volume_.lock(LockType::kSlot, slot, LockMode::kExclusive, LockQueueing::kTry));
  volume_.locks.release_when_idle(make_lock_name(LockType::kSlot, slot));
  SlotTable source(volume_, slot);
  const Result<> loaded = co_await source.load();
  if (!loaded && loaded.error().code == kErrorCorrupt &&
      source.get_header().pending_name_incarnation != 0) {
    // Only a repair can restore the names. Until then, no node may wait for them.
    source.modify_header().pending_name_incarnation = 0;
  }
  source.serialize_all();
  CO_TRY(loaded);
  CO_TRY(co_await pending_names_.adopt_names(source));
  // In descending order, an extension is empty when its own entry moves, so its record is free.
  std::vector<TablePosition> positions = source.list_positions();
  std::ranges::reverse(positions);
  for (size_t begin = 0; begin < positions.size(); begin += kEntriesPerTransaction) {
    CO_TRY(co_await space_.wait_for_admission(SpacePriority::kReclaim));
    // Adopted orphans must stay below the half of the table at which this node's own calls fail.
    if (table_.get_header().entry_count > table_.get_capacity() * 7 / 16) {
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
      take_entry(table_.insert(entry));
      source.erase(positions[index]);
    }
    source.serialize_all();
  }
  log_info("adopted {} entries from the table of slot {}", positions.size(), slot);
  co_return {};
}

Task<Result<>> SlotAdopter::adopt_assigned_slots() {
  Result<> first_error;
  for (const SlotIndex slot : list_assigned_slots()) {
    const Result<> result = co_await adopt_slot(slot);
    if (!result && result.error().code == kErrorCorrupt) {
      log_error("cannot adopt slot {}; run fsck: {}", slot, result.error().to_string());
    } else if (first_error) {
      first_error = result;
    }
  }
  co_return first_error;
}

Task<> SlotAdopter::run() {
  while (true) {
    while (!std::exchange(is_scan_due_, false)) {
      co_await view_changed_.wait();
    }
    Mutex::Guard guard = co_await scan_mutex_.lock();
    if (const Result<> result = co_await adopt_assigned_slots(); !result) {
      guard.reset();
      is_scan_due_ = true;
      co_await view_changed_.wait_until(volume_.get_loop().get_time() + kRetryInterval);
    }
  }
}

Task<Result<>> SlotAdopter::check_no_extensions() {
  const Mutex::Guard guard = co_await scan_mutex_.lock();
  const Result<> adoption = co_await adopt_assigned_slots();
  if (table_.has_extensions() || (!adoption && adoption.error().code == ENOSPC)) {
    co_return make_error(EPERM,
                         "its slot table has been extended for {} unlinked files that are still "
                         "open; close them first",
                         orphans_.get_orphan_count());
  }
  if (!adoption || !volume_.view->recoveries.empty()) {
    co_return make_error(EBUSY, "the slot table of a departed member is not adopted yet");
  }
  co_return {};
}

Task<> SlotAdopter::stop() {
  co_await extender_.stop();
  const Mutex::Guard guard = co_await scan_mutex_.lock();
  tasks_.cancel_all();
  if (const Result<> result = co_await adopt_assigned_slots(); !result) {
    log_info("leaving a slot table to the next member: {}", result.error().to_string());
  }
}

}  // namespace rollfs
