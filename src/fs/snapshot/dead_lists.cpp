#include "fs/snapshot/dead_lists.h"

#include "base/log.h"
#include "base/probe.h"
#include "fs/inode/block_reader.h"

namespace rollfs {

Task<Result<>> DeadLists::initialize(Epoch current_epoch) {
  return system_files_.update_file(SystemFile::kDeadLists, [current_epoch](ByteSpan bytes) {
    return bytes.empty() ? encode_dead_list_index({current_epoch})
                         : Bytes(bytes.begin(), bytes.end());
  });
}

Task<Result<DeadListIndex>> DeadLists::read_index() {
  const Bytes bytes = CO_TRY(co_await system_files_.read_file(SystemFile::kDeadLists));
  if (bytes.empty()) {
    co_return DeadListIndex{volume_.snapshots.current_epoch};
  }
  co_return decode_dead_list_index(bytes, volume_.superblock);
}

Task<Result<DeadListPage>> DeadLists::read_page(BlockPointer pointer) const {
  const Metadata block = CO_TRY(co_await read_metadata_block(volume_, pointer));
  co_return decode_dead_list_page(block, volume_.superblock);
}

Task<Result<std::vector<RecordNumber>>> DeadLists::list_changed_records(Epoch old_snapshot,
                                                                        Epoch new_snapshot) {
  const LockGuard guard =
      CO_TRY(co_await volume_.lock(LockType::kSnapshots, kDeadListLock, LockMode::kProtectedRead));
  const DeadListIndex index = CO_TRY(co_await read_index());
  if (old_snapshot < index.first_complete_epoch) {
    co_return make_error(kErrorCorrupt, "damage has lost the list of changes since snapshot {}",
                         old_snapshot);
  }
  std::set<RecordNumber> records;
  for (auto list = index.lists.lower_bound(old_snapshot);
       list != index.lists.end() && list->first < new_snapshot; ++list) {
    for (BlockPointer pointer = list->second.first_page; pointer.block != 0;) {
      const DeadListPage page = CO_TRY(co_await read_page(pointer));
      for (const SlotEntry& entry : page.entries) {
        if (entry.kind == SlotEntryKind::kPruneRequest && entry.epochs.contains(old_snapshot)) {
          records.insert(entry.number);
        }
      }
      pointer = page.next;
    }
  }
  co_return std::vector(records.begin(), records.end());
}

Task<Result<>> DeadLists::store_index(const DeadListIndex& index, uint64_t block_count,
                                      std::function<void(Reservation&)> change_index) {
  co_return co_await system_files_.replace_file(SystemFile::kDeadLists,
                                                get_dead_list_index_size(index.lists.size() + 1),
                                                block_count, [&](Reservation& reservation) {
                                                  change_index(reservation);
                                                  return encode_dead_list_index(index);
                                                });
}

Task<Result<>> DeadLists::record_lost_changes() {
  DeadListIndex index = CO_TRY(co_await read_index());
  index.first_complete_epoch =
      std::max(index.first_complete_epoch, volume_.snapshots.current_epoch);
  co_return co_await store_index(index, 0, [](Reservation& /*reservation*/) {});
}

// Only the first page of a list can be partly filled.
Task<Result<>> DeadLists::add_entries(Epoch snapshot, std::span<const TablePosition> positions,
                                      uint64_t headroom) {
  DeadListIndex index = CO_TRY(co_await read_index());
  DeadList& list = index.lists[snapshot];
  std::vector<SlotEntry> entries;
  BlockNumber replaced_block = 0;
  if (list.first_page.block != 0) {
    // A page that cannot be read stays in the list, for take_entries() to report.
    if (Result<DeadListPage> page = co_await read_page(list.first_page);
        page && page->entries.size() < kEntriesPerPage) {
      entries = std::move(page->entries);
      replaced_block = std::exchange(list.first_page, page->next).block;
    }
  }
  const uint64_t page_count =
      divide_rounding_up(entries.size() + positions.size(), kEntriesPerPage);
  co_return co_await store_index(index, page_count + headroom, [&](Reservation& reservation) {
    BlockPool& blocks = space_.get_blocks();
    for (const TablePosition position : positions) {
      entries.push_back(table_.get_entry(position));
      list.add_usage(entries.back());
      space_.get_retention().erase_entry(position);
    }
    for (std::span<const SlotEntry> rest = entries; !rest.empty();) {
      const std::span<const SlotEntry> part = rest.first(std::min(rest.size(), kEntriesPerPage));
      list.first_page = blocks.write_metadata_block(
          reservation, volume_.get_device(),
          encode_dead_list_page({list.first_page, {part.begin(), part.end()}}),
          /*has_checksum=*/true);
      rest = rest.subspan(part.size());
    }
    if (replaced_block != 0) {
      blocks.free({replaced_block, 1}, {});
    }
  });
}

Task<Result<std::vector<TablePosition>>> DeadLists::take_entries(Epoch snapshot,
                                                                 size_t max_page_count) {
  DeadListIndex index = CO_TRY(co_await read_index());
  DeadList& list = index.lists[snapshot];
  std::vector<SlotEntry> entries;
  std::vector<BlockNumber> blocks;
  while (list.first_page.block != 0 && blocks.size() < max_page_count) {
    const Result<DeadListPage> page = co_await read_page(list.first_page);
    if (page) {
      std::ranges::copy(page->entries, std::back_inserter(entries));
      blocks.push_back(std::exchange(list.first_page, page->next).block);
    } else if (page.error().code == kErrorCorrupt || page.error().code == kErrorMedium) {
      count_probe("fs.dead_list_dropped");
      log_error(
          "space of the destroyed snapshot {} stays allocated until `rollfs fsck --repair`: {}",
          snapshot, page.error().to_string());
      list.first_page = {};
      index.first_complete_epoch = std::max(index.first_complete_epoch, snapshot + 1);
    } else {
      co_return Failure(page.error());
    }
  }
  std::vector<TablePosition> positions;
  CO_TRY(co_await store_index(index, 0, [&](Reservation& /*reservation*/) {
    for (const SlotEntry& entry : entries) {
      list.remove_usage(entry);
      positions.push_back(space_.get_retention().add_entry(entry));
    }
    for (const BlockNumber block : blocks) {
      space_.get_blocks().free({block, 1}, {});
    }
    if (list.first_page.block == 0) {
      index.lists.erase(snapshot);
    }
  }));
  co_return positions;
}

}  // namespace rollfs
