#include "fsck/repair_logs.h"

#include "wal/late_write_targets.h"
#include "wal/replay.h"

namespace rollfs {
namespace {

Task<Result<>> salvage_log(RepairContext& context, ExclusiveAccess& access, SlotIndex slot,
                           bool& has_damaged_log) {
  const LogLocation log{context.loop, context.disk, context.superblock, slot};
  Result<ReplayPlan> result = co_await plan_replay(log);
  const bool may_be_open = !result || result->header.log_id != LogHeader::kClosed;
  if (!result && result.error().code == kErrorCorrupt) {
    has_damaged_log = true;
    context.add_action(
        "log of slot {}: replayed its intact entries; recent changes may be lost: {}", slot,
        result.error().to_string());
    result = co_await plan_salvage(log);
  }
  ReplayPlan plan = CO_TRY(std::move(result));
  if (may_be_open) {
    std::vector<DiskRange> ranges = CO_TRY(co_await list_late_write_targets(log, plan));
    CO_TRY(co_await access.quarantine_ranges(std::move(ranges), context.result));
  }
  CO_TRY(context.result.output_status);
  co_return co_await apply_replay_plan(log, std::move(plan));
}

Task<Result<>> list_slot_unless_closed(RepairContext& context, SlotIndex slot,
                                       std::set<SlotIndex>& slots) {
  const std::optional<StoredLogHeader> stored = CO_TRY(ignore_damage(
      co_await read_log_header({context.loop, context.disk, context.superblock, slot})));
  if (stored && stored->copy_damage) {
    context.add_action("log of slot {}: used the other copy: {}", slot,
                       stored->copy_damage->to_string());
  }
  if (!stored || stored->copy_damage || stored->header.log_id != LogHeader::kClosed) {
    slots.insert(slot);
  }
  co_return {};
}

}  // namespace

Task<Result<bool>> salvage_logs(RepairContext& context, ExclusiveAccess& access) {
  constexpr size_t kMaxConcurrentHeaderCount = 128;
  std::set<SlotIndex> slots;
  std::vector<Task<Result<>>> reads;
  reads.reserve(context.superblock.slot_count);
  for (SlotIndex slot = 0; slot < context.superblock.slot_count; ++slot) {
    reads.push_back(list_slot_unless_closed(context, slot, slots));
  }
  CO_TRY(co_await context.run_phase("reading logs", std::move(reads), kMaxConcurrentHeaderCount));
  bool has_damaged_log = false;
  std::vector<Task<Result<>>> replays;
  replays.reserve(slots.size());
  for (const SlotIndex slot : slots) {
    replays.push_back(salvage_log(context, access, slot, has_damaged_log));
  }
  // One at a time: if the home of a sector is stale, several logs can have a newer version.
  CO_TRY(co_await context.run_phase("replaying logs", std::move(replays), 1));
  co_return has_damaged_log;
}

}  // namespace rollfs
