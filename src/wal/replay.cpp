#include "wal/replay.h"

#include "base/log.h"
#include "wal/metadata_device.h"

namespace rollfs {

Task<Result<>> replay_log(Environment environment, BlockDevice& disk, const Superblock& superblock,
                          SlotIndex slot, LogScan scan) {
  const Result<ReplayPlan> plan =
      co_await plan_replay(environment.loop, disk, superblock, slot, scan);
  if (!plan) {
    co_return add_context(plan.error(), fmt::format("cannot read the log of slot {}", slot));
  }
  // A release that ignores the copies must apply the same entries if it repeats this replay.
  CO_TRY(co_await write_to_ring(environment.loop, disk, superblock, slot, plan->restored_entries));
  const MetadataDevice device(disk, superblock);
  CO_TRY(co_await device.write_sectors(environment.loop, plan->updates));
  CO_TRY(co_await device.write_sector(superblock.get_log_offset(slot),
                                      {MetadataType::kLogHeader, 0, encode_log_header({})}));
  log_info("replayed the log of slot {}: {} sectors", slot, plan->updates.size());
  co_return {};
}

}  // namespace rollfs
