#include "wal/restore_detection.h"

#include "wal/metadata_device.h"

namespace rollfs {
namespace {

// Another log of format 1, or a later generation, can be that of the replay after a fence.
bool is_earlier_header(const LogHeader& stored, const LogHeader& written) {
  if (!written.has_format_2()) {
    return stored.log_id == written.log_id && stored.tail_sequence < written.tail_sequence;
  }
  return stored != written && stored.generation <= written.generation;
}

Task<Result<bool>> has_mirrored_sector(LogLocation log, LogHeader written, size_t copy_index) {
  const Superblock& superblock = log.superblock;
  const uint64_t position = written.tail_position - superblock.sector_size;
  const uint64_t ring_offset = position % get_mirrored_ring_size(superblock);
  const Buffer bytes = CO_TRY(co_await log.disk.read(
      get_mirrored_ring_offset(superblock, log.slot, copy_index) + ring_offset,
      superblock.sector_size));
  const std::optional<LogSector> copy =
      decode_log_sector(bytes.get_span(), ring_offset, superblock, log.slot);
  co_return copy && copy->log_id == written.log_id && copy->position >= position;
}

Task<Result<bool>> has_plain_entry(LogLocation log, LogHeader written, uint64_t position) {
  const Superblock& superblock = log.superblock;
  const Buffer bytes = CO_TRY(co_await log.disk.read(
      get_log_ring_offset(superblock, log.slot) + (position % get_log_ring_size(superblock)),
      superblock.sector_size));
  co_return peek_log_id(bytes.get_span()) ==
      written.log_id&& peek_log_sequence(bytes.get_span()) + 1 >= written.tail_sequence;
}

}  // namespace

// A failed read proves nothing, and is no reason to fail the log.
Task<Result<>> check_not_restored(LogLocation log, LogHeader written,
                                  std::optional<uint64_t> entry_position) {
  const Superblock& superblock = log.superblock;
  if (written.tail_position == 0 || (!written.has_format_2() && !entry_position)) {
    co_return {};
  }
  const Result<Metadata> sector = co_await MetadataDevice(log.disk, superblock)
                                      .read_sector(superblock.get_log_offset(log.slot));
  const Result<LogHeader> stored = decode_log_header(sector.value_or(Metadata{}), superblock);
  if (!stored || !is_earlier_header(*stored, written)) {
    co_return {};
  }
  for (size_t copy_index = 0; copy_index < kLogCopyCount; ++copy_index) {
    const uint64_t position =
        entry_position.value_or(0) + (copy_index * get_log_copy_distance(superblock));
    const Result<bool> has_copy =
        co_await (written.has_format_2() ? has_mirrored_sector(log, written, copy_index)
                                         : has_plain_entry(log, written, position));
    if (has_copy.value_or(true)) {
      co_return {};
    }
  }
  co_return make_error(kErrorRestored,
                       "the disk has been restored to an earlier state while mounted: the log of "
                       "slot {} lacks entry {}",
                       log.slot, written.tail_sequence - 1);
}

}  // namespace rollfs
