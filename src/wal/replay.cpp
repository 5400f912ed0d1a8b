#include "wal/replay.h"

#include "base/log.h"
#include "format/record_copy.h"
#include "wal/metadata_device.h"

namespace rollfs {

Task<Result<>> apply_replay_plan(LogLocation log, ReplayPlan plan) {
  std::vector<DiskWrite> writes = std::move(plan.ring_restorations);
  std::ranges::move(plan.block_restorations, std::back_inserter(writes));
  CO_TRY(co_await write_all(log.loop, log.disk, std::move(writes)));
  // See WriteAheadLog::write_record_copy().
  const auto is_copy = [](const SectorUpdate& update) {
    return is_record_copy(update.metadata.type);
  };
  std::vector<SectorUpdate> copies;
  std::ranges::copy_if(plan.updates, std::back_inserter(copies), is_copy);
  std::erase_if(plan.updates, is_copy);
  const MetadataDevice device(log.disk, log.superblock);
  CO_TRY(co_await device.write_sectors(log.loop, copies));
  CO_TRY(co_await device.write_sectors(log.loop, plan.updates));
  co_return co_await close_log(log, std::move(plan.header));
}

Task<Result<>> replay_log(Environment environment, BlockDevice& disk, const Superblock& superblock,
                          SlotIndex slot, LogScan scan) {
  const LogLocation log{environment.loop, disk, superblock, slot};
  Result<ReplayPlan> plan = co_await plan_replay(log, scan);
  if (!plan) {
    co_return add_context(plan.error(), fmt::format("cannot read the log of slot {}", slot));
  }
  const size_t update_count = plan->updates.size();
  CO_TRY(co_await apply_replay_plan(log, std::move(*plan)));
  log_info("replayed the log of slot {}: {} sectors", slot, update_count);
  co_return {};
}

Task<Result<std::optional<uint64_t>>> read_last_replayed_sequence(LogLocation log,
                                                                  uint64_t log_id) {
  const std::vector<ReplayedLog> replays = CO_TRY(co_await read_log_header(log)).header.replays;
  const auto found = std::ranges::find(replays, log_id, &ReplayedLog::log_id);
  co_return found == replays.end() ? std::nullopt : std::optional(found->last_sequence);
}

}  // namespace rollfs
