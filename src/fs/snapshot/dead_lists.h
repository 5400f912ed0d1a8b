// Stores the entries of SnapshotRetention until the snapshots that need them are destroyed.
#pragma once

#include "format/dead_list.h"
#include "fs/system/system_files.h"

namespace rollfs {

class DeadLists {
 public:
  static constexpr size_t kEntriesPerPage = kEntriesPerDeadListPage;

  DeadLists(Volume& volume, SlotTable& table, SpaceManager& space, SystemFiles& system_files)
      : volume_(volume), table_(table), space_(space), system_files_(system_files) {}

  // Precedes the creation of a snapshot in `current_epoch`. Writes the index if there is none, so
  // that a missing one proves a loss.
  Task<Result<>> initialize(Epoch current_epoch);
  // Only kDeadListLock keeps the pages of the result valid.
  Task<Result<DeadListIndex>> read_index();
  // Returns the records of `old_snapshot` that have changed before `new_snapshot`, in ascending
  // order. Every member must have flushed its entries since that was created. Fails with
  // kErrorCorrupt if entries may be lost.
  Task<Result<std::vector<RecordNumber>>> list_changed_records(Epoch old_snapshot,
                                                               Epoch new_snapshot);

  // The next methods require kDeadListLock in EX. Each is one transaction.

  // Makes list_changed_records() fail for all present snapshots.
  Task<Result<>> record_lost_changes();
  // Moves entries from the slot table to the list of `snapshot`. Fails with ENOSPC unless that
  // leaves `headroom` blocks.
  Task<Result<>> add_entries(Epoch snapshot, std::span<const TablePosition> positions,
                             uint64_t headroom);
  // Moves up to `max_page_count` pages of that list to the slot table, and returns their positions.
  // Drops the list from a damaged page on, which leaks what it owns.
  Task<Result<std::vector<TablePosition>>> take_entries(Epoch snapshot, size_t max_page_count);

 private:
  Task<Result<DeadListPage>> read_page(BlockPointer pointer) const;
  // `change_index` adds at most one list to `index`, and may allocate `block_count` blocks.
  Task<Result<>> store_index(const DeadListIndex& index, uint64_t block_count,
                             std::function<void(Reservation&)> change_index);

  Volume& volume_;
  SlotTable& table_;
  SpaceManager& space_;
  SystemFiles& system_files_;
};

}  // namespace rollfs
