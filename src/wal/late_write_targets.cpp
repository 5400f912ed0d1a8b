#include "wal/late_write_targets.h"

#include <set>

#include "wal/metadata_device.h"

namespace rollfs {
namespace {

// Returns `count` sectors as the replay will leave them. A damaged one is unwritten.
Task<Result<std::vector<Metadata>>> read_replayed_sectors(LogLocation log, const ReplayPlan& plan,
                                                          uint64_t offset, size_t count) {
  std::vector<Metadata> sectors =
      CO_TRY(co_await MetadataDevice(log.disk, log.superblock).read_intact_sectors(offset, count));
  const uint64_t sector_size = log.superblock.sector_size;
  for (auto update = std::ranges::lower_bound(plan.updates, offset, {}, &SectorUpdate::offset);
       update != plan.updates.end() && update->offset < offset + (count * sector_size); ++update) {
    sectors[(update->offset - offset) / sector_size] = update->metadata;
  }
  co_return sectors;
}

Task<Result<std::vector<DiskRange>>> list_unused_blocks(LogLocation log, const ReplayPlan& plan) {
  const Superblock& superblock = log.superblock;
  std::vector<Metadata> sectors = CO_TRY(
      co_await read_replayed_sectors(log, plan, superblock.get_slot_header_offset(log.slot), 1));
  const SlotHeader header = decode_slot_header(sectors.front(), superblock).value_or(SlotHeader{});
  sectors = CO_TRY(co_await read_replayed_sectors(
      log, plan, superblock.get_slot_table_offset(log.slot), header.initialized_sector_count));
  std::vector<DiskRange> ranges;
  std::set<RecordNumber> extensions;
  while (!sectors.empty()) {
    const std::vector<SlotEntry> entries =
        decode_slot_sector(sectors.back(), superblock).value_or(std::vector<SlotEntry>());
    sectors.pop_back();
    for (const SlotEntry& entry : entries) {
      if (entry.kind == SlotEntryKind::kFreeBlocks || entry.kind == SlotEntryKind::kWriteTarget) {
        ranges.push_back({entry.number * kBlockSize, entry.detail * kBlockSize});
      } else if (entry.kind == SlotEntryKind::kExtension &&
                 extensions.insert(entry.number).second) {
        const std::vector<Metadata> extension = CO_TRY(co_await read_replayed_sectors(
            log, plan, superblock.get_record_offset(entry.number), 1));
        sectors.push_back(extension.front());
      }
    }
  }
  co_return ranges;
}

}  // namespace

Task<Result<std::vector<DiskRange>>> list_late_write_targets(LogLocation log,
                                                             const ReplayPlan& plan) {
  const Superblock& superblock = log.superblock;
  std::vector<DiskRange> ranges = CO_TRY(co_await list_unused_blocks(log, plan));
  ranges.push_back({superblock.get_log_offset(log.slot), superblock.log_size});
  for (const SectorUpdate& header : make_log_header_copies(superblock, log.slot, plan.header)) {
    ranges.push_back({header.offset, superblock.sector_size});
  }
  for (const uint64_t offset : plan.logged_offsets) {
    ranges.push_back({offset, superblock.sector_size});
  }
  for (const auto& [first_block, block_count] : plan.logged_blocks) {
    ranges.push_back({first_block * kBlockSize, block_count * kBlockSize});
  }
  co_return ranges;
}

}  // namespace rollfs
