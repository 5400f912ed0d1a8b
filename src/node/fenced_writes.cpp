#include "node/fenced_writes.h"

#include "wal/late_write_targets.h"
#include "wal/log_opening.h"
#include "wal/mirrored_ring.h"

namespace rollfs {

Task<Result<std::vector<DiskRange>>> list_late_write_targets(LogLocation log) {
  const ReplayPlan plan = CO_TRY(co_await plan_replay(log));
  co_return co_await list_late_write_targets(log, plan);
}

Task<Result<std::vector<DiskRange>>> list_reused_log_targets(LogLocation log,
                                                             const Quarantine& quarantine) {
  const Superblock& superblock = log.superblock;
  const DiskRange log_range{superblock.get_log_offset(log.slot), superblock.log_size};
  if (find_overlaps(quarantine.withheld_ranges, log_range).empty()) {
    co_return {};
  }
  const LogHeader header = CO_TRY(co_await read_closed_log_header(log));
  if (!header.is_ring_initialized || header.replays.empty()) {
    co_return {};
  }
  co_return co_await find_last_write_window(log, header.replays.back().log_id);
}

}  // namespace rollfs
