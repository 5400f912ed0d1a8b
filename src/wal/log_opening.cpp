#include "wal/log_opening.h"

#include "base/log.h"
#include "wal/log_reader.h"
#include "wal/metadata_device.h"

namespace rollfs {
namespace {

// For a log without a valid header. A repair resets the versions of the slot tables, after which
// applied updates appear newer than their homes. Only the initialized sectors of the table of
// `slot` are certain to have comparable versions.
Task<Result<size_t>> count_unapplied_updates(LogLocation log) {
  const Superblock& superblock = log.superblock;
  const std::vector<SectorUpdate> updates = CO_TRY(co_await plan_salvage(log)).updates;
  if (updates.empty()) {
    co_return 0;
  }
  const MetadataDevice device(log.disk, superblock);
  const Metadata sector =
      CO_TRY(co_await device.read_sector(superblock.get_slot_header_offset(log.slot)));
  const SlotHeader header = CO_TRY(decode_slot_header(sector, superblock));
  co_return std::ranges::count_if(updates, [&](const SectorUpdate& update) {
    const uint64_t table_offset = superblock.get_slot_table_offset(log.slot);
    const bool is_in_table = update.offset >= superblock.get_log_offset(0) &&
                             update.offset < superblock.get_group_offset(0);
    return !is_in_table || (update.offset >= table_offset &&
                            (update.offset - table_offset) / superblock.sector_size <
                                header.initialized_sector_count);
  });
}

}  // namespace

Task<Result<LogHeader>> read_closed_log_header(LogLocation log) {
  const Result<StoredLogHeader> stored = co_await read_log_header(log);
  if (stored && stored->header.log_id != LogHeader::kClosed) {
    co_return make_error(kErrorCorrupt, "the log of slot {} was neither closed nor replayed",
                         log.slot);
  }
  if (stored || stored.error().code != kErrorCorrupt) {
    co_return CO_TRY(stored).header;
  }
  const size_t update_count = CO_TRY(co_await count_unapplied_updates(log));
  if (update_count > 0) {
    co_return make_error(kErrorCorrupt,
                         "the log of slot {} has a damaged header and {} unapplied updates; run "
                         "`rollfs fsck --repair`",
                         log.slot, update_count);
  }
  log_warning("overwriting the log header of slot {}: {}", log.slot, stored.error().to_string());
  co_return LogHeader{};
}

Task<Result<LogHeader>> start_new_log(LogLocation log, LogHeader previous, uint64_t first_sequence,
                                      Random& random) {
  LogHeader header = CO_TRY(co_await make_closed_log_header(log, std::move(previous)));
  header.tail_sequence = first_sequence;
  // The generation orders the logs in a ring. It can repeat after the restore of a disk copy.
  const uint64_t random_bits = random.generate_integer() | 1;
  header.log_id = header.has_format_2() ? header.generation << 32 | (random_bits & UINT32_MAX)
                                        : random_bits * kBlockSize;
  if (header.has_format_2() && !std::exchange(header.is_ring_initialized, true)) {
    std::vector<DiskWrite> writes;
    add_mirrored_ring_writes(writes, log, 0,
                             Buffer::copy_from(encode_empty_ring(log.superblock, log.slot)));
    // One at a time, so that a failure leaves a late write for only one of the copies.
    for (DiskWrite& write : writes) {
      CO_TRY(co_await log.disk.write(write.offset, std::move(write.data), Durability::kDurable));
    }
  }
  CO_TRY(co_await write_log_header(log, header));
  co_return header;
}

}  // namespace rollfs
