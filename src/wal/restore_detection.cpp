#include "wal/restore_detection.h"

#include "wal/metadata_device.h"

namespace rollfs {

Task<Result<>> check_not_restored(LogLocation log, LogHeader written) {
  const Superblock& superblock = log.superblock;
  if (!written.has_format_2() || written.tail_position == 0) {
    co_return {};
  }
  // A failed read proves nothing, and is no reason to fail the log.
  const Result<Metadata> sector = co_await MetadataDevice(log.disk, superblock)
                                      .read_sector(superblock.get_log_offset(log.slot));
  const Result<LogHeader> stored = decode_log_header(sector.value_or(Metadata{}), superblock);
  // A later generation is that of the replay after a fence.
  if (!stored || *stored == written || stored->generation > written.generation) {
    co_return {};
  }
  const uint64_t position = written.tail_position - superblock.sector_size;
  const uint64_t ring_offset = position % get_mirrored_ring_size(superblock);
  for (size_t copy_index = 0; copy_index < kLogCopyCount; ++copy_index) {
    const Result<Buffer> bytes = co_await log.disk.read(
        get_mirrored_ring_offset(superblock, log.slot, copy_index) + ring_offset,
        superblock.sector_size);
    if (!bytes) {
      co_return {};
    }
    const std::optional<LogSector> copy =
        decode_log_sector(bytes->get_span(), ring_offset, superblock, log.slot);
    if (copy && copy->log_id == written.log_id && copy->position >= position) {
      co_return {};
    }
  }
  co_return make_error(kErrorRestored,
                       "the disk has been restored to an earlier state while mounted: the log of "
                       "slot {} lacks entry {}",
                       log.slot, written.tail_sequence - 1);
}

}  // namespace rollfs
