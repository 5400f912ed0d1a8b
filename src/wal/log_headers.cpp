#include "wal/log_headers.h"

#include "format/slot.h"
#include "runtime/combinators.h"
#include "wal/metadata_device.h"

namespace rollfs {
namespace {

Task<Result<>> read_header_copy(LogLocation log, size_t copy_index, Result<LogHeader>& header) {
  const uint64_t offset = get_log_header_offset(log.superblock, log.slot, copy_index);
  const Buffer bytes =
      CO_TRY(co_await read_or_zero_fill(log.disk, offset, log.superblock.sector_size));
  const Result<Metadata> sector =
      decode_metadata(bytes.get_span(), log.superblock.volume_id, offset);
  header = sector ? decode_log_header(*sector, log.superblock)
                  : make_error(kErrorCorrupt, "{}", sector.error().message);
  co_return {};
}

}  // namespace

Task<Result<StoredLogHeader>> read_log_header(LogLocation log) {
  Result<LogHeader> first;
  Result<LogHeader> second = make_error(kErrorCorrupt, "format 1 has no second log header");
  std::vector<Task<Result<>>> reads;
  reads.push_back(read_header_copy(log, 0, first));
  if (log.superblock.has_format_2) {
    reads.push_back(read_header_copy(log, 1, second));
  }
  CO_TRY(co_await run_all(log.loop, std::move(reads)));
  if (first && second) {
    co_return StoredLogHeader{second->generation > first->generation ? *second : *first};
  }
  if (second) {
    co_return StoredLogHeader{*second, first.error()};
  }
  StoredLogHeader stored{CO_TRY(std::move(first))};
  if (stored.header.has_format_2()) {
    stored.copy_damage = second.error();
  }
  co_return stored;
}

std::vector<SectorUpdate> make_log_header_copies(const Superblock& superblock, SlotIndex slot,
                                                 const LogHeader& header) {
  std::vector<SectorUpdate> copies(header.has_format_2() ? kLogCopyCount : 1);
  for (size_t index = 0; index < copies.size(); ++index) {
    copies[index] = {get_log_header_offset(superblock, slot, index),
                     {MetadataType::kLogHeader, 0, encode_log_header(header)}};
  }
  return copies;
}

Task<Result<LogHeader>> make_closed_log_header(LogLocation log, LogHeader previous) {
  LogHeader header{.replays = std::move(previous.replays)};
  if (log.superblock.has_format_2) {
    const Metadata home =
        CO_TRY(co_await MetadataDevice(log.disk, log.superblock)
                   .read_intact_sector(log.superblock.get_slot_header_offset(log.slot)));
    header.generation = previous.generation + 1;
    header.is_ring_initialized = previous.is_ring_initialized;
    header.slot_header =
        decode_slot_header(home, log.superblock) ? home.payload : previous.slot_header;
  }
  co_return header;
}

Task<Result<>> write_log_header(LogLocation log, LogHeader header) {
  const MetadataDevice device(log.disk, log.superblock);
  std::vector<SectorUpdate> copies = make_log_header_copies(log.superblock, log.slot, header);
  // The first header of format 2 follows its copy, so that a missing copy always is damage.
  if (header.generation == 1) {
    CO_TRY(co_await device.write_sector(copies.back().offset, copies.back().metadata));
    copies.pop_back();
  }
  co_return co_await device.write_sectors(log.loop, copies);
}

Task<Result<>> close_log(LogLocation log, LogHeader previous) {
  LogHeader header = CO_TRY(co_await make_closed_log_header(log, std::move(previous)));
  co_return co_await write_log_header(log, std::move(header));
}

}  // namespace rollfs
