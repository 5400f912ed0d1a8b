#include "wal/replay.h"

#include "base/log.h"
#include "wal/metadata_device.h"

namespace rollfs {

Task<Result<>> replay_log(Environment environment, BlockDevice& disk, const Superblock& superblock,
                          SlotIndex slot, LogScan scan) {
  const Result<std::vector<SectorUpdate>> updates =
      co_await read_unapplied_updates(environment.loop, disk, superblock, slot, scan);
  if (!updates) {
    co_return add_context(updates.error(), fmt::format("cannot read the log of slot {}", slot));
  }
  const MetadataDevice device(disk, superblock);
  CO_TRY(co_await device.write_sectors(environment.loop, *updates));
  CO_TRY(co_await device.write_sector(superblock.get_log_offset(slot),
                                      {MetadataType::kLogHeader, 0, encode_log_header({})}));
  log_info("replayed the log of slot {}: {} sectors", slot, updates->size());
  co_return {};
}

}  // namespace rollfs
