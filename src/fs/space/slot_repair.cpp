#include "fs/space/slot_repair.h"

#include <set>

#include "base/log.h"
#include "base/probe.h"
#include "runtime/combinators.h"
#include "wal/log_reader.h"

namespace rollfs {
namespace {

Task<Result<SlotHeader>> read_header_copy(const Volume& volume, SlotIndex slot) {
  count_probe("fs.slot_header_copy_read");
  return read_slot_header_copy({volume.get_loop(), volume.disk, volume.superblock, slot});
}

Task<Result<SlotHeader>> repair_header(const Volume& volume, SlotIndex slot) {
  const uint64_t offset = volume.superblock.get_slot_header_offset(slot);
  const Metadata sector = CO_TRY(co_await volume.get_device().read_intact_sector(offset));
  if (const Result<SlotHeader> header = decode_slot_header(sector, volume.superblock)) {
    co_return header;
  }
  const SlotHeader header = CO_TRY(co_await read_header_copy(volume, slot));
  log_warning("restoring the damaged header of slot {} from its copy", slot);
  CO_TRY(co_await volume.log.replace_damaged_sector(offset, MetadataType::kSlotHeader,
                                                    encode_slot_header(header)));
  co_return header;
}

// A member locks its slot before it opens the log, and converts that itself.
Task<Result<>> convert_if_unused(const Volume& volume, SlotIndex slot) {
  if (slot == volume.slot) {
    co_return {};
  }
  const Result<LockGuard> guard =
      co_await volume.lock(LockType::kSlot, slot, LockMode::kExclusive, LockQueueing::kTry);
  if (!guard) {
    // An adopter holds the lock only briefly.
    co_return volume.view->find_member_in_slot(slot) != nullptr ? Result<>()
                                                                : Failure(guard.error());
  }
  volume.locks.release_when_idle(make_lock_name(LockType::kSlot, slot));
  const LogLocation log{volume.get_loop(), volume.disk, volume.superblock, slot};
  const Result<StoredLogHeader> stored = co_await read_log_header(log);
  if (!stored && stored.error().code != kErrorCorrupt) {
    co_return Failure(stored.error());
  }
  if (stored && !stored->header.has_format_2() && stored->header.log_id == LogHeader::kClosed) {
    CO_TRY(co_await close_log(log, stored->header));
  }
  co_return {};
}

}  // namespace

Task<Result<std::vector<Result<SlotHeader>>>> read_slot_headers(const Volume& volume,
                                                                SlotIndex first_slot,
                                                                size_t count) {
  const Superblock& superblock = volume.superblock;
  const std::vector<Metadata> sectors = CO_TRY(co_await volume.get_device().read_intact_sectors(
      superblock.get_slot_header_offset(first_slot), count));
  std::vector<Result<SlotHeader>> headers;
  headers.reserve(count);
  for (SlotIndex slot = first_slot; headers.size() < count; ++slot) {
    Result<SlotHeader> header = decode_slot_header(sectors[headers.size()], superblock);
    if (!header) {
      volume.log.rewrite_retained_sector(superblock.get_slot_header_offset(slot));
      header = co_await read_header_copy(volume, slot);
    }
    if (!header && header.error().code != kErrorCorrupt) {
      co_return Failure(header.error());
    }
    headers.push_back(std::move(header));
  }
  co_return headers;
}

Task<Result<>> repair_slot(const Volume& volume, SlotIndex slot) {
  const Superblock& superblock = volume.superblock;
  const MetadataDevice device = volume.get_device();
  CO_TRY(co_await volume.log.checkpoint());  // This node may have adopted a part of the table.
  const SlotHeader header = CO_TRY(co_await repair_header(volume, slot));
  std::vector<Metadata> sectors = CO_TRY(co_await device.read_intact_sectors(
      superblock.get_slot_table_offset(slot), header.initialized_sector_count));
  std::vector<uint64_t> offsets;
  while (offsets.size() < sectors.size()) {
    offsets.push_back(superblock.get_slot_table_offset(slot) +
                      (offsets.size() * superblock.sector_size));
  }
  std::set<RecordNumber> extensions;
  for (size_t index = 0; index < sectors.size(); ++index) {
    // A record with another type may be in use.
    if (sectors[index].type != MetadataType::kUnwritten) {
      const std::vector<SlotEntry> entries = CO_TRY(decode_slot_sector(sectors[index], superblock));
      for (const SlotEntry& entry : entries) {
        if (entry.kind == SlotEntryKind::kExtension && extensions.insert(entry.number).second) {
          offsets.push_back(superblock.get_record_offset(entry.number));
          Metadata extension = CO_TRY(co_await device.read_intact_sector(offsets.back()));
          sectors.push_back(std::move(extension));
        }
      }
    } else if (header.pending_name_incarnation != 0) {
      co_return make_error(
          kErrorCorrupt, "the table of slot {} has pending names, and is damaged at disk offset {}",
          slot, offsets[index]);
    } else {
      count_probe("fs.slot_sector_emptied");
      log_error(
          "the table of slot {} is damaged at disk offset {}; the space that it listed there "
          "stays allocated until `rollfs fsck --repair`",
          slot, offsets[index]);
      if (header.entry_count > 0) {
        volume.report_damage(make_quota_damage_report());
      }
      CO_TRY(
          co_await volume.log.replace_damaged_sector(offsets[index], MetadataType::kSlotTable, {}));
    }
  }
  co_return {};
}

Task<Result<>> convert_unused_slots(const Volume& volume) {
  constexpr size_t kMaxConcurrentSlotCount = 16;
  std::vector<Task<Result<>>> conversions;
  conversions.reserve(volume.superblock.slot_count);
  for (SlotIndex slot = 0; slot < volume.superblock.slot_count; ++slot) {
    conversions.push_back(convert_if_unused(volume, slot));
  }
  return run_all(volume.get_loop(), std::move(conversions), kMaxConcurrentSlotCount);
}

}  // namespace rollfs
